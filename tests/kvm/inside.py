"""Moves libvirt's KVM domains back and forth, inside the emulated host, and writes what it saw.

Usage: inside.py FOLDER moves DOMAINS DRAINS [FEATURE...]    stress.py has the features
       inside.py FOLDER costs MEMORY [SECONDS]               with 0, only what a move costs
"""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "lab"), str(ROOT / "tests/e2e")]

import stress
from emulated_host import wrongly_unread
from harness import Lab, execute, wait_for
from virt import cluster, linux

MEMORY = f"{stress.RAM_BYTES >> 20}MiB"
BALLOON_OF_8_MIB = "<currentMemory unit='MiB'>248</currentMemory>"
XML = {
    "nested": "<cpu mode='host-passthrough'/>",
    "hugetlb": "<memoryBacking><hugepages/></memoryBacking>",
}
DEVICES = {
    "reporting": "<memballoon model='virtio' freePageReporting='on'/>",
    "vsock": "<vsock model='virtio'><cid auto='yes'/></vsock>",
    # It only makes QEMU open that file. The guest has no driver for it.
    "descriptor": "<rng model='virtio'><backend model='random'>/proc/self/pagemap</backend></rng>",
}
# Writes a second, and the pages that they fall on. The last are all that the guest has filled.
PACES = [(0, 0), (100, 1024), (1000, 1024), (100, 2**32)]
PACE_PORT = 9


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
    status = lab.start_drain(source, "--to", destination, max_pause="300s").wait()
    attempts = json.loads((lab.layout.drain_reports / f"{number}.json").read_text())["moves"]
    assert status == 0 or any(map(wrongly_unread, attempts)), f"the drain ended with {status}"
    lab.gangway("uncordon", source)
    return attempts


def count_differences(lab, name):
    """Resumes at which the SHA-256 of all RAM, taken inside QEMU, was not that of the pause."""
    lines = lab.log(name)
    pairs = [(a, b) for a, b in zip(lines, lines[1:]) if a["pid"] != b["pid"]]
    return sum(pause["sha256"] != resume["sha256"] for pause, resume in pairs)


def start_moving_domains(lab, domains, features):
    hardware = {"balloon": True, "own_disk": True, "xml": BALLOON_OF_8_MIB}
    hardware["xml"] += "".join(XML.get(feature, "") for feature in features)
    hardware["devices"] = "".join(DEVICES.get(feature, "") for feature in features)
    family = linux("nested" if "nested" in features else "churn", memory=MEMORY, **hardware)
    document = scenario(family | {"count": int(domains)})
    document["libvirt"]["macvtap"] = "macvtap" in features
    document["libvirt"]["allow"] = ["devices/vsock", "vsock/cid", "/proc/self/pagemap"]
    if "vsock" in features:
        subprocess.run(["modprobe", "vhost_vsock"], check=True)
    if "hugetlb" in features:
        Path("/proc/sys/vm/nr_hugepages").write_text(str(3 * int(domains) * stress.RAM_BYTES >> 21))
        subprocess.run("mount --mkdir -t hugetlbfs huge /dev/hugepages".split(), check=True)
    lab.up(document)


def moves(lab, domains, drains, *features):
    """Drains again, up to three more times, while no drain has seen what a feature should cause."""
    start_moving_domains(lab, domains, features)
    names = sorted(lab.vms())
    stresses = {name: stress.FEATURES[name](lab) for name in ("balloon", "network", *features)}
    if "hugetlb" in features:
        del stresses["balloon"]  # it frees no whole huge page
    result = {"moves": [], "covered": dict.fromkeys(stresses, 0)}
    for number in range(int(drains) + 3):
        for each in stresses.values():
            wait_for(lambda: all(each.is_ready(stress.qemu_of(lab, name)) for name in names))
        before = {name: each.count() for name, each in stresses.items()}
        result["moves"] += drain(lab, number)
        for name, each in stresses.items():
            result["covered"][name] += each.count() - before[name]
        result["different"] = sum(count_differences(lab, name) for name in names)
        yield result
        unread = sum(map(wrongly_unread, result["moves"]))
        assert (
            result["different"] == unread == 0
        ), f"violation: {result['different']} resumed changed; {unread} pages were wrongly unread"
        assert stresses["network"].intact, "a domain's echo was wrong, or has stopped"
        if number + 1 >= int(drains) and all(result["covered"].values()):
            break
    assert all(result["covered"].values()), f"the drains have not covered {result['covered']}"
    lab.audit()


def costs(lab, memory, seconds=60):
    """`seconds` is on the host's slow clock. There is no witness, which would read all memory."""
    name, host, seconds = "linux-0001", "r01-h01", float(seconds)
    file = lab.write(scenario(linux("steady", memory=memory, balloon=True)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root)
    qemu = lambda: stress.qemu_of(lab, name)

    def watch(seconds):
        before = stress.kvm_counter(qemu(), "pf_taken")
        time.sleep(seconds)
        faults = stress.kvm_counter(qemu(), "pf_taken") - before
        return {"faults": faults, "huge_pages": stress.huge_pages(qemu())}

    def settle():
        wait_for(lambda: watch(1)["faults"] < 20)

    def counts(pid):
        console = lab.layout.guest_console(name).read_text()
        return {
            "seconds": time.monotonic(),
            "writes": int(re.findall(r"writes (\d+)\s", console)[-1]),
            "faults": stress.kvm_counter(pid, "pf_taken"),
        }

    result = {"moves": [], "moving": []}
    if seconds:
        lab.command("strike", "kill", host)
        settle()
        result["alone"] = watch(seconds)
        lab.command("undo", "kill", host)
        result["beside_a_daemon"] = watch(seconds)

    for number, (a_second, pages) in enumerate(PACES):
        with stress.connect(lab, name, PACE_PORT) as connection:
            connection.sendall(b"%d %d\n" % (a_second, pages))
        settle()
        source, huge_pages = qemu(), stress.huge_pages(qemu())
        first = last = counts(source)
        with ThreadPoolExecutor(1) as pool:
            draining = pool.submit(drain, lab, number)
            while not wait([draining], 0.1).done:
                with contextlib.suppress(OSError, StopIteration):
                    last = counts(source) if qemu() == source else last
        result["moves"] += draining.result()
        settle()
        row = {"writes_a_second": a_second, "among_pages": pages}
        row |= {key: round(last[key] - first[key], 1) for key in first}
        row |= {"huge_pages": huge_pages, "huge_pages_after": stress.huge_pages(qemu())}
        print(row, flush=True)
        result["moving"].append(row)
        yield result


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
