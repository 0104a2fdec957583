"""What all the scripts share. See ../README.md."""

import contextlib
import ctypes
import json
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

from harness import BIN, Lab, execute

TREE = Path(__file__).resolve().parents[3]


@contextlib.contextmanager
def lab_up(document, *options):
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-defect-", dir=scratch)))
    try:
        execute("gangway-lab", "up", lab.write(document), "--dir", lab.layout.root, *options)
        yield lab
    finally:
        lab.down()
        if not os.environ.get("KEEP"):
            shutil.rmtree(lab.folder, ignore_errors=True)


def ask(lab, *arguments):
    return json.loads(lab.gangway(*arguments, "--json").stdout)


def attempt(lab, *arguments, timeout=300):
    """The exit status, and all that the command printed."""
    command = [BIN / "gangway", "--config", lab.layout.client_config, *map(str, arguments)]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode()
    return done.returncode, done.stdout + done.stderr


def json_in(said):
    """Of all that a command printed. After 3 s it also says that it is waiting for a coordinator."""
    return json.JSONDecoder().raw_decode(said)[0]


def attempt_audit(lab):
    done = subprocess.run(
        [BIN / "gangway-lab", "audit", "--dir", lab.layout.root], capture_output=True, text=True
    )
    report = json.loads(lab.layout.report.read_text())
    return {
        "status": done.returncode,
        **{key: report.get(key) for key in ("peak_over_cap", "audit")},
    }


PAGE = 4096
split = lambda data: [data[at : at + PAGE] for at in range(0, len(data), PAGE)]


def decrypt(key, nonce, text):  # GCM's text is CTR's, from the counter 2
    command = [
        "openssl",
        "enc",
        "-d",
        "-aes-256-ctr",
        "-K",
        key.hex(),
        "-iv",
        (nonce + b"\0\0\0\2").hex(),
    ]
    return subprocess.run(command, input=text, capture_output=True, check=True).stdout


def pages_in(log, key):
    for at in range(0, len(log), PAGE):
        if log[at : at + 4] != b"GWF2":
            continue
        nonce, body = log[at + 8 : at + 19], at + 64 + 8 * struct.unpack_from("<I", log, at + 4)[0]
        packed, plain, kind = struct.unpack_from(
            "<IIB", decrypt(key, nonce + b"\0", log[at + 36 : at + 64]), 16
        )
        data = decrypt(key, nonce + b"\1", log[body : body + packed])
        if packed != plain:
            out = ctypes.create_string_buffer(plain)
            ctypes.CDLL("libzstd.so.1").ZSTD_decompress(
                out, ctypes.c_size_t(plain), data, ctypes.c_size_t(packed)
            )
            data = out.raw
        yield from split(data) if kind == 0 else ()
