"""`systemctl restart libvirtd` on the destination, while pages are being sent. libvirtd ends the
new copy, and often hangs as it exits. The next libvirtd takes that copy for a crashed domain,
and gives its disks on NFS back to root. Every write of the guest, which runs at its source,
then fails until the next attempt. The drain reports only aborts. The hang is a race inside
libvirtd, so this strikes up to four moves.
"""

import time

from machines import A, B, CONTROL, need, run, say


def strike_one_move(fleet, name, source, destination):
    fleet.sh(
        destination,
        f"""cat >/root/strike <<'END'
        for i in $(seq 3000); do [ -e /run/libvirt/qemu/{name}.pid ] && break; sleep 0.05; done
        while compgen -G '/run/libvirt/gangway/*/preparing'; do sleep 0.05; done; sleep 0.3
        systemctl restart libvirtd; touch /root/struck\nEND
        rm -f /root/struck; systemd-run -q --collect bash /root/strike""",
    )
    watch = f"while sleep 0.5; do stat -c %U /srv/vms/{name}.raw; done >/root/owners & echo $!"
    watcher = fleet.sh(CONTROL, watch)
    status, said = fleet.run(
        CONTROL,
        f"gangway drain {source} --max-pause 20s | tail -n 2; status=${{PIPESTATUS[0]}}; gangway uncordon {source} >/dev/null; exit $status",
        400,
    )
    need(lambda: fleet.run(destination, "test -e /root/struck")[0] == 0, 100, "the restart")
    fleet.sh(CONTROL, f"kill {watcher}")
    say("the drain's status:", status, ";", said.replace("\n", " "))
    say(
        "the disk's owners, in turn:",
        fleet.sh(CONTROL, "uniq /root/owners").split(),
        "; the destination's libvirt:",
        fleet.run(
            destination, f"grep -o 'shutting down.*' /var/log/libvirt/qemu/{name}.log | tail -n 1"
        )[1],
    )
    time.sleep(10)


def case(fleet, name="erp"):
    fleet.start(A, name)
    say("before:", fleet.owners(name), "; count and failed writes:", fleet.count(name))
    for move in range(1, 5):
        source = fleet.listed(name)[0]
        strike_one_move(fleet, name, source, B if source == A else A)
        writes, failed = fleet.writes(name), fleet.count(name)[1]
        if failed or not writes:
            return True, f"in move {move}, " + (
                f"{failed} of the guest's writes to its disks failed"
                if writes
                else "the guest lost its disks"
            )
    return False, "no write failed in four moves"


if __name__ == "__main__":
    run(case)
