"""Somebody replaces a disk's image from a third machine, in the last rounds of a move. libvirt.md
says that the guest then goes on with its own image, and that its hard link stays. On real NFS both
hosts still have the old name in their caches. They see no change, and delete the link, which is the
image's last name. With the argument `v3` the hosts mount with NFS 3. With `control` nothing is
replaced.
"""

# Slow: it boots whole machines.

import sys
import time


from stock_hosts import IS_CONTROL, SERVER, export, mount, move, remove, run, unique
from machines import A, B, CONTROL, each, need, say

VERSION = "3" if "v3" in sys.argv[1:] else "4.2"
FOLDER = f"/srv/v{VERSION[0]}"


def case(fleet):
    name, port = unique("image"), 9100 + int(VERSION[0])
    export(fleet, FOLDER[5:])
    each(lambda host: mount(fleet, host, FOLDER, f"vers={VERSION}"), (A, B))
    try:
        fleet.start(A, name, folder=FOLDER)
        inode = fleet.sh(CONTROL, f"stat -c %i {FOLDER}/{name}.raw")
        fleet.sh(
            CONTROL,
            f"""cd {FOLDER}; cp -a {name}.raw {name}.new; cat >/root/{name}.py <<'END'
import os, socket
word = socket.socket(type=socket.SOCK_DGRAM); word.bind(("", {port})); word.recv(1)
assert os.stat("{FOLDER}/{name}.raw").st_nlink == 2
if {not IS_CONTROL}: os.rename("{FOLDER}/{name}.new", "{FOLDER}/{name}.raw")
open("/root/{name}.struck", "w")
END
            systemd-run -q --collect python3 /root/{name}.py""",
        )
        fleet.sh(  # the destination gives the word when it loads the guest's state
            B,
            f"""cat >/root/{name}.py <<'END'
import glob, socket, time
while not any("{name}" in open(hold[:-4] + "images").read() for hold in glob.glob("/run/libvirt/gangway/*/hold")): time.sleep(0.05)
socket.socket(type=socket.SOCK_DGRAM).sendto(b"!", ("{SERVER}", {port}))
END
            systemd-run -q --collect python3 /root/{name}.py""",
        )
        status, said = move(fleet, name, B)
        say("the move's status:", status, "\n" + said)
        fleet.sh(CONTROL, f"test -e /root/{name}.struck")
        uuid = fleet.record(name)["uuid"]
        for host in (A, B):
            need(
                lambda: fleet.run(host, f"test -e /etc/libvirt/gangway/moves/{uuid}")[0] == 1,
                90,
                "the move to be settled",
            )
        time.sleep(10)  # the guest goes on writing
        names = fleet.sh(CONTROL, f"find {FOLDER} -inum {inode}").split()
        host = fleet.listed(name)[0]
        told = [
            fleet.run(
                each, f"journalctl -o cat -u gangwayd | grep 'replaced or deleted' | grep -c {name}"
            )[1]
            for each in (A, B)
        ]
        # The guest also writes its count, and its number of failed writes, to its second disk.
        counts = fleet.sh(
            CONTROL,
            f"qemu-img dd -U if={FOLDER}/{name}.qcow2 of=/root/{name}.out count=2; od -An -j512 -N8 -tu4 /root/{name}.out",
        ).split()
        say(f"names of the guest's own image: {names}; lines about it in the two logs: {told}")
        say(f"on {host}: {fleet.state(host, name)}; the guest's count and failed writes: {counts}")
        if names and counts[1] == "0":
            return False, "the guest's image still has a name, and no write has failed"
        return (
            True,
            f"the guest's image has {len(names)} names left, and {counts[1]} of its writes have failed; the move's status was {status}",
        )
    finally:
        remove(fleet, name)


run(case)
