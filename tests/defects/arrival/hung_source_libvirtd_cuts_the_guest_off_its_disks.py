"""The source's libvirtd hangs just after a handover, and is restarted. Meanwhile Gangway has
killed the old copy's process. The new libvirtd takes that for a crash, and gives the disks on
NFS back to root. The guest, which runs at its destination, can no longer write. The drain says
"Safe to switch off".
"""

import time
from concurrent.futures import ThreadPoolExecutor

from machines import A, B, CONTROL, need, run, say


def case(fleet, name="db", source=A, destination=B):
    fleet.start(source, name)
    say("before:", fleet.owners(name), "; count and failed writes:", fleet.count(name))
    # The read-only mount follows the source's last call to libvirtd before the handover.
    fleet.sh(
        source,
        f"""cp /run/libvirt/qemu/{name}.pid /root/qemu; systemctl show -P MainPID libvirtd >/root/daemon
        cat >/root/strike <<'END'
        until [[ $(</proc/self/mountinfo) == *{name}.raw* ]]; do sleep 0.02; done
        kill -STOP $(</root/daemon); touch /root/struck\nEND
        rm -f /root/struck; systemd-run -q --collect --nice=-20 bash /root/strike""",
    )
    command = f"gangway drain {source} --max-pause 20s | tail -n 3; exit ${{PIPESTATUS[0]}}"
    drain = ThreadPoolExecutor().submit(fleet.run, CONTROL, command, 600)
    is_struck = lambda: fleet.run(source, "test -e /root/struck")[0] == 0
    need(lambda: is_struck() or drain.done(), 300, "the save")
    if not is_struck() and "running" in fleet.state(destination, name):
        return True, "the guest was handed over, and no read-only mount guarded its disk"
    need(lambda: "running" in fleet.state(destination, name), 60, "the handover, in spite of that")
    if fleet.run(source, "kill -0 $(</root/qemu)")[0] != 0:
        raise RuntimeError("libvirtd was stopped too late")
    # libvirtd stands still until the old copy's process has gone, or for 60 s. Then it is restarted.
    fleet.sh(
        source,
        """timeout 60 tail --pid $(</root/qemu) -f /dev/null || true
        kill -KILL $(</root/daemon); systemctl restart libvirtd""",
    )
    status, said = drain.result()
    say("the drain's status:", status, "\n" + said)
    need(lambda: fleet.listed(name)[0] == destination, 60, "the guest to be listed as moved")
    need(lambda: "paused" not in fleet.state(source, name), 120, "the old copy to end")
    time.sleep(5)
    writes = fleet.writes(name)
    say(
        "after:",
        fleet.owners(name),
        "; the guest writes:",
        bool(writes),
        "; vm list:",
        fleet.listed(name),
    )
    say(
        "libvirt at the destination:",
        fleet.state(destination, name),
        ";",
        fleet.run(destination, f"virsh domblkerror {name}")[1],
    )
    return (
        not writes,
        f"after the move the guest {'writes to' if writes else 'cannot write to'} its disk, and the drain's status was {status}",
    )


if __name__ == "__main__":
    run(case)
