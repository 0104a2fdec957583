"""Moves libvirt's KVM domains back and forth, inside the emulated host, and writes what it saw.

Usage: inside.py FOLDER moves DOMAINS DRAINS [swap] [ksm] [reporting] [nested]
       inside.py FOLDER costs MEMORY [SECONDS]
"""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "lab"), str(ROOT / "tests/e2e")]

import stress
from harness import Lab, execute
from virt import cluster, linux

REPORTING = "<memballoon model='virtio' freePageReporting='on'/>"
BALLOON_OF_8_MIB = "<currentMemory unit='MiB'>248</currentMemory>"
PASSTHROUGH = "<cpu mode='host-passthrough'/>"


def scenario(family):
    document = cluster(family, hosts=(2, 2), cap="1Gbps", user="root")
    document["libvirt"] |= {"type": "kvm", "vhost": True}
    for rack in document["racks"]:
        rack["host_memory"] = "4GiB"
    del document["core"]["tenants"]
    return document


def drain(lab, number):
    """Returns the records of its attempts."""
    source, destination = ("r01", "r02")[:: -1 if number % 2 else 1]
    assert lab.start_drain(source, "--to", destination, max_pause="300s").wait() == 0
    lab.gangway("uncordon", source)
    return json.loads((lab.layout.drain_reports / f"{number}.json").read_text())["moves"]


def count_differences(lab, name):
    """Resumes at which the SHA-256 of all RAM, taken inside QEMU, was not that of the pause."""
    lines = lab.log(name)
    pairs = [(a, b) for a, b in zip(lines, lines[1:]) if a["pid"] != b["pid"]]
    return sum(pause["sha256"] != resume["sha256"] for pause, resume in pairs)


def moves(lab, domains, drains, *features):
    hardware = {"balloon": True, "own_disk": True, "xml": BALLOON_OF_8_MIB}
    if "reporting" in features:
        hardware |= {"balloon": False, "devices": REPORTING}
    if "nested" in features:
        hardware["xml"] += PASSTHROUGH
    family = linux("nested" if "nested" in features else "churn", memory="256MiB", **hardware)
    lab.up(scenario(family | {"count": int(domains)}))
    names = sorted(lab.vms())
    if "swap" in features:
        stress.start_swapping()
    if "ksm" in features:
        stress.start_ksm()
    netns = lab.hosts()["r01-h01"]["netns"]
    addresses = [
        re.search(r"lab_address=([\d.]+)", lab.layout.guest_domain(n).read_text())[1] for n in names
    ]
    floods = [stress.Flood(netns, address) for address in addresses]
    balloon_moves = lambda: min(
        lab.layout.guest_console(n).read_text().count("balloon has moved") for n in names
    )

    result = {"moves": []}
    for number in range(int(drains)):
        before = balloon_moves()
        result["moves"] += drain(lab, number)
        yield result | {
            "different": sum(count_differences(lab, name) for name in names),
            "echoed_bytes": min(flood.bytes for flood in floods),
            "echoes_intact": all(flood.intact for flood in floods),
            "balloon_moves_in_last_drain": balloon_moves() - before,
            "host": stress.host_counters(),
        }
    lab.audit()


def costs(lab, memory, seconds=60):
    """`seconds` is on the host's slow clock. There is no witness, which would read all memory."""
    name, host, seconds = "linux-0001", "r01-h01", float(seconds)
    file = lab.write(scenario(linux("churn", memory=memory, balloon=True)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root)
    pid = stress.qemu_of(lab, name)
    faults = lambda: stress.kvm_counter(pid, "pf_taken")

    def watch():
        before = faults()
        time.sleep(seconds)
        return {"faults": faults() - before, "huge_pages": stress.huge_pages(pid)}

    lab.command("strike", "kill", host)
    time.sleep(seconds / 2)  # until the guest has touched all that it will
    result = {"alone": watch()}
    lab.command("undo", "kill", host)
    result["beside_a_daemon"] = watch()
    yield result

    seen = [faults()]

    def note_faults():
        with contextlib.suppress(StopIteration):
            seen.append(faults())

    stress.repeat(note_faults, 0.1)
    result["moves"] = drain(lab, 0)
    result["moving"] = {"faults": seen[-1] - seen[0]}
    yield result | {"arrived": {"huge_pages": stress.huge_pages(stress.qemu_of(lab, name))}}


def main(folder, job, *arguments):
    lab = Lab(Path("/var/tmp"))
    try:
        for result in {"moves": moves, "costs": costs}[job](lab, *arguments):
            Path(folder, "result.json").write_text(json.dumps(result))
    except BaseException:
        logs = "find . -type f ( -name *.log -o -name *.json* -o -name *.console )"
        for name in subprocess.check_output(logs.split(), cwd=lab.layout.root, text=True).split():
            Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(lab.layout.root / name, Path(folder, name))
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
