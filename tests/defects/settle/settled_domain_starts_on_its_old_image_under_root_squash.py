"""A source's daemon is stopped in a move. The domain gets a snapshot there, with its overlay beside
its disk. The host is then lost. operations.md says that `vm settle` sees such an overlay, and asks
which file the guest wrote last. But the NFS server squashes root, and the directory has libvirt's
usual mode 0711. So the search fails, silently, and the domain starts on its old image. With
`control` the directory has the mode 0755.
"""

# Slow: it boots whole machines.

import re


from stock_hosts import IS_CONTROL, export, mount, remove, run, unique
from machines import A, B, CONTROL, each, need, say

FOLDER = "/srv/squash"


def case(fleet):
    name = unique("db")
    export(fleet, FOLDER[5:], options="rw,root_squash")
    fleet.sh(CONTROL, f"chown libvirt-qemu: {FOLDER}; chmod {755 if IS_CONTROL else 711} {FOLDER}")
    each(lambda host: mount(fleet, host, FOLDER), (A, B))
    try:
        fleet.define(A, name, folder=FOLDER)
        fleet.sh(CONTROL, f"chown libvirt-qemu: {FOLDER}/{name}.*")
        fleet.sh(A, f"virsh start {name}")
        need(lambda: fleet.writes(name, FOLDER), 180, "the guest to write")
        need(lambda: fleet.listed(name) == (A, "running"), 60, "the domain to be listed")
        fleet.outside(f"gangway vm move {name} --to {B} --max-pause 30s >{name}.said 2>&1 &")
        fleet.sh(  # the hard link shows that the last rounds have begun
            A,
            f"""daemon=$(systemctl show -P MainPID gangwayd)
            python3 -c 'import os, sys, time\nwhile os.stat("{FOLDER}/{name}.raw").st_nlink < 2: time.sleep(0.02)\nos.kill(int(sys.argv[1]), 19)' $daemon
            systemctl stop gangwayd""",
        )
        need(lambda: fleet.state(A, name).startswith("running"), 60, "the guest to run on")
        need(
            lambda: fleet.run(
                A,
                f"virsh snapshot-create-as {name} --disk-only --no-metadata --diskspec vda,file={FOLDER}/{name}.nightly --diskspec vdb,snapshot=no",
            )[0]
            == 0,
            90,
            "the snapshot",
        )
        old = fleet.count(name, FOLDER)[0]
        newest = lambda: int(
            fleet.sh(
                CONTROL,
                f"qemu-img dd -U if={FOLDER}/{name}.nightly of=/root/{name}.out count=2; od -An -j512 -N4 -tu4 /root/{name}.out",
            )
        )
        need(lambda: newest() > old + 3, 60, "the guest to write to its overlay")
        fleet.cut_power(A)
        say(f"the guest's count is {newest()} in its overlay, and {old} in its old image")
        need(
            lambda: fleet.run(CONTROL, f"gangway host confirm-off {A}")[0] == 0, 120, "confirm-off"
        )
        need(lambda: fleet.state(B, name) == "absent", 90, "the destination to drop its copy")
        advice = need(
            lambda: re.search("gangway vm settle [^`]*", fleet.record(name).get("last_error", "")),
            90,
            "the advice",
        )[0]
        status, said = fleet.run(CONTROL, advice)
        say(f"`{advice}` has ended with {status}: {said}")
        if status != 0:
            if "--disk" not in said:
                raise RuntimeError("it was refused for another reason")
            return False, "`vm settle` asks which file the guest wrote last"
        disks = fleet.sh(B, f"virsh domblklist {name}")
        if ".nightly" in disks:
            return False, "the domain has its overlay"
        # The server keeps the lost host's locks for 90 s.
        need(lambda: fleet.run(B, f"virsh start {name}")[0] == 0, 200, "the start")
        need(lambda: fleet.writes(name, FOLDER), 120, "the guest to write")
        return (
            True,
            "`vm settle` asked nothing, and the domain now runs on, and writes to, the image from before its snapshot",
        )
    finally:
        remove(fleet, name)


run(case)
