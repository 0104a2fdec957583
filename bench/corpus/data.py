"""The files on each guest's own disk.

No two guests get the same text, and no guest gets any text twice, since either would flatter a
codec that looks for repeats. Every guest gets RANDOM_BYTES that do not compress, in addition to the
pictures and archives that come with its real files.
"""

import gzip
import json
import os
import random
import shutil
import tarfile
import time
import uuid

MIB = 1 << 20
RANDOM_BYTES = 64 * MIB
MAX_SOURCE_BYTES = 450 * MIB

DICTIONARIES = """dict-gcide dict-wn dict-foldoc dict-freedict-deu-eng dict-freedict-eng-deu
    dict-freedict-eng-fin dict-freedict-jpn-eng""".split()
DATABASES = ["postgres", "redis", "jvm"]  # their six guests divide the dictionaries
FILES = {
    ("web", 1): ["linux-doc-6.1", "python3.11-doc", "postgresql-doc-15", "debian-handbook"],
    ("web", 2): ["openjdk-17-doc", "libreoffice-help-en-us", "gimp-help-en", "libboost1.81-doc"],
    ("idle", 1): ["locales-all", "unicode-data"],
    ("idle", 2): ["golang-1.19-src", "ieee-data", "iso-codes"],
}
SOURCES = {1: "linux-source-6.1", 2: "gcc-12-source"}
PACKAGES = [*DICTIONARIES, *SOURCES.values(), *(p for some in FILES.values() for p in some)]


def blobs(rng):
    """Stand-ins for uploads, thumbnails and encrypted fields."""
    left = RANDOM_BYTES
    while left > 0:
        blob = rng.randbytes(min(left, int(2 ** rng.uniform(9, 17))))
        left -= len(blob)
        yield blob


def articles(packages, kind, number):
    """This guest's sixth of each dictionary, in pieces of 5 to 40 lines."""
    share = DATABASES.index(kind) * 2 + number - 1
    rng = random.Random(share)
    for package in DICTIONARIES:
        with gzip.open(next((packages / package).rglob("*.dict.dz"))) as file:
            lines = file.read().decode(errors="ignore").replace("\0", "").splitlines()
        at, end = len(lines) * share // 6, len(lines) * (share + 1) // 6
        while at < end:
            count = rng.randint(5, 40)
            yield "\n".join(lines[at : min(at + count, end)])
            at += count


def orders(rng, texts, count):
    """Rows of a shop. Their words are as frequent as in the guest's real text."""
    words = [word for text in texts[::8] for word in text.split() if word.isalpha()]
    customers = [
        (str(uuid.UUID(int=rng.getrandbits(128))), "{}.{}@{}.org".format(*rng.choices(words, k=3)))
        for _ in range(count // 8)
    ]
    moment = rng.randrange(1_600_000_000, 1_700_000_000)
    for number in range(count):
        moment += rng.randrange(30)
        customer, address = rng.choice(customers)
        yield {
            "id": number,
            "customer": customer,
            "address": address,
            "placed": time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(moment)),
            "cents": int(rng.lognormvariate(8, 1.2)),
            "state": rng.choices(["delivered", "paid", "open", "returned"], [80, 10, 6, 4])[0],
            "note": " ".join(rng.choices(words, k=rng.randrange(12))),
        }


def sql(rng, texts, order_count, text_type, blob_type, blob_format):
    def quoted(value):
        return "'" + str(value).replace("'", "''") + "'"

    def inserts(table, rows, batch):
        rows = [f"({','.join(map(str, row))})" for row in rows]
        for at in range(0, len(rows), batch):
            yield f"insert into {table} values {','.join(rows[at : at + batch])};\n"

    yield f"""create table articles(id int primary key, body {text_type});
        create table uploads(id int primary key, body {blob_type});
        create table orders(id int primary key, customer uuid, address {text_type},
            placed timestamp, cents int, state {text_type}, note {text_type});\n"""
    yield from inserts("articles", enumerate(map(quoted, texts)), 100)
    yield from inserts("uploads", enumerate(blob_format.format(b.hex()) for b in blobs(rng)), 4)
    yield from inserts(
        "orders", (map(quoted, o.values()) for o in orders(rng, texts, order_count)), 200
    )
    yield "create index by_customer on orders(customer); create index by_time on orders(placed);\n"
    for _ in range(order_count // 100):
        yield f"update orders set state = 'returned' where id = {rng.randrange(order_count)};\n"
    yield "select state, sum(cents) from orders group by state;\n"
    yield "select count(*) from articles where body like '%water%';\n"


def redis_commands(rng, texts):
    commands = [("SET", f"article:{n}", text) for n, text in enumerate(texts)]
    commands += [("SET", f"upload:{n}", blob) for n, blob in enumerate(blobs(rng))]
    for order in orders(rng, texts, 1_500_000):
        key = f"order:{order['id']}"
        if order["id"] % 2:
            commands.append(("SET", key, json.dumps(order), "EX", rng.randrange(10**5, 10**6)))
        else:
            commands.append(("HSET", key, *(part for item in order.items() for part in item)))
            commands.append(("ZINCRBY", "spent", order["cents"], order["customer"]))
    rng.shuffle(commands)
    for command in commands:
        parts = [part if isinstance(part, bytes) else str(part).encode() for part in command]
        yield b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%b\r\n" % (len(p), p) for p in parts)


def unpack_sources(package, into):
    """Leaves out AMD's register lists: a third of Linux, and unlike any other source."""
    left = MAX_SOURCE_BYTES
    with tarfile.open(max(package.rglob("*.tar.*"), key=os.path.getsize), "r|*") as archive:
        for member in archive:
            if member.isfile() and "asic_reg" not in member.name:
                archive.extract(member, into, set_attrs=False)
                if (left := left - member.size - 2048) < 0:  # half a page is wasted for each
                    return


def write_files(kind, number, packages, into):
    rng = random.Random(f"{kind}-{number}")
    if kind in DATABASES:
        texts = list(articles(packages, kind, number))
        if kind == "redis":
            requests = redis_commands(rng, texts)
        elif kind == "postgres":
            requests = map(str.encode, sql(rng, texts, 1_000_000, "text", "bytea", "'\\x{}'"))
        else:
            requests = map(str.encode, sql(rng, texts, 500_000, "varchar", "varbinary", "X'{}'"))
        with open(into / "requests", "wb") as file:
            file.writelines(requests)
        return
    (into / "files/uploads").mkdir(parents=True)
    for n, blob in enumerate(blobs(rng)):
        (into / f"files/uploads/{n}").write_bytes(blob)
    if kind == "compiler":
        unpack_sources(packages / SOURCES[number], into / "files")
    for package in FILES.get((kind, number), []):
        shutil.copytree(packages / package, into / "files" / package, symlinks=True)
