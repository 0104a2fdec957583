"""What all the scripts share. See ../README.md."""

import atexit
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from gangway_lab import processes
from harness import BIN, Lab, execute, wait_for

TREE = Path(__file__).resolve().parents[3]


def new_folder():
    """It is removed when the script ends, unless KEEP is set by then."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    folder = Path(tempfile.mkdtemp(prefix="gangway-defect-", dir=scratch))

    @atexit.register
    def remove():
        if os.environ.get("KEEP"):
            print(f"the logs are in {folder}")
        else:
            shutil.rmtree(folder, ignore_errors=True)

    return folder


@contextlib.contextmanager
def lab_up(document, *options):
    lab = Lab(new_folder())
    try:
        execute("gangway-lab", "up", lab.write(document), "--dir", lab.layout.root, *options)
        yield lab
    finally:
        lab.down()


def make_hashes_dense(lab, guest):
    """A daemon keeps hashes only near pages that are not zero, so this writes to every 64th."""
    pid = lab.log(guest)[0]["pid"]
    (block,) = processes.ram_blocks(pid)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for address in block[:: 64 * 4096]:
            memory.seek(address)
            memory.write(b"x")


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


def confirm_off(lab, *hosts):
    """The lab says so only once, and a store that is restored has to be told again."""
    for host in hosts:
        wait_for(lambda: attempt(lab, "host", "confirm-off", host)[0] == 0)


def notes_on(lab, host, name):
    """The files of that name, such as "hold", that its daemon keeps about its domains' processes."""
    return list(lab.layout.host(host).libvirt_run.glob(f"libvirt/gangway/*/{name}"))


def hosts_with(lab, guest):
    """The hosts on which that emulated guest has a process."""
    spec = str(lab.layout.guest_spec(guest))  # another process may have a dead one's id
    return sorted({e["host"] for e in lab.log(guest) if spec in processes.arguments(e["pid"])})


PAGE = 4096
