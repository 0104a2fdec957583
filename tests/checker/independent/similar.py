"""Memory images that share few whole pages, though many of their pages are nearly equal."""

import sys
from random import Random

PAGE, PAGES, IMAGES = 4096, 5120, 13
CODE, DATA = 512, 256  # original pages of each sort
POINTERS = 8  # in each page, as in code that was loaded at another address


def write_images(folder, seed):
    common = Random(seed)
    originals = [common.randbytes(PAGE // 2) + bytes(PAGE // 2) for _ in range(DATA)]
    with open(sys.executable, "rb") as program:  # real machine code, after the program's tables
        program.seek(64 * PAGE)
        originals += [program.read(PAGE).ljust(PAGE, b"\0") for _ in range(CODE)]
    for number in range(IMAGES):
        random = Random(f"{seed}/{number}")
        with open(folder / f"similar-{number}.raw", "wb") as image:
            # Image 0 has no two pages that are nearly equal.
            for original in random.choices(originals, k=PAGES) if number else originals:
                page = bytearray(original)
                for pointer in range(POINTERS if random.random() < 0.9 else 0):
                    page[256 * pointer : 256 * pointer + 3] = random.randbytes(3)
                image.write(page)
