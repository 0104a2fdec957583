"""The source's libvirtd hangs just after a handover, and is restarted. Meanwhile Gangway has
killed the old copy's process. The new libvirtd takes that for a crash, and gives the disks on
NFS back to root. The guest, which runs at its destination, can no longer write. The drain says
"Safe to switch off".
"""

import time

from machines import A, B, CONTROL, need, run, say


def case(fleet, name="db", source=A, destination=B):
    fleet.start(source, name)
    say("before:", fleet.owners(name), "; count and failed writes:", fleet.count(name))
    # libvirtd stands still from when it has saved the guest until the old copy's process has gone, or for 60 s. Then it is restarted.
    fleet.sh(
        source,
        f"""cat >/root/strike <<'END'
        qemu=$(cat /run/libvirt/qemu/{name}.pid); daemon=$(systemctl show -P MainPID libvirtd)
        until [[ $(</run/libvirt/qemu/{name}.xml) == *perform3_done* ]]; do sleep 0.02; done; sleep 0.2; kill -STOP $daemon
        sleep 1; kill -0 $qemu && touch /root/struck
        timeout 60 tail --pid $qemu -f /dev/null; kill -KILL $daemon; systemctl restart libvirtd\nEND
        rm -f /root/struck; systemd-run -q --collect bash /root/strike""",
    )
    status, said = fleet.run(
        CONTROL, f"gangway drain {source} --max-pause 20s | tail -n 3; exit ${{PIPESTATUS[0]}}"
    )
    say("the drain's status:", status, "\n" + said)
    print(
        fleet.run(source, "journalctl -o cat -u gangwayd | grep -E 'moved to|instead' | tail -n 3")[
            1
        ]
    )
    if fleet.listed(name)[0] != destination or fleet.run(source, "test -e /root/struck")[0] != 0:
        raise RuntimeError("the guest did not move, or libvirtd was stopped too late")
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
