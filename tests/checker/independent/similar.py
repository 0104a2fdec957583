"""Memory images that share few whole pages, though nearly every page has a near twin in each."""

from random import Random

PAGE, PAGES, IMAGES = 4096, 5120, 6
POINTERS = 24  # in each page, as in code that was loaded at another address


def write_images(folder, seed):
    common = Random(seed)
    originals = [common.randbytes(PAGE // 2) + bytes(PAGE // 2) for _ in range(PAGES // 2)]
    for number in range(IMAGES):
        random = Random(f"{seed}/{number}")
        with open(folder / f"similar-{number}.raw", "wb") as image:
            for index in range(PAGES):
                page = bytearray(originals[(index + 64 * number) % len(originals)])
                for pointer in range(POINTERS if random.random() < 0.9 else 0):
                    page[80 * pointer : 80 * pointer + 3] = random.randbytes(3)
                image.write(page)
