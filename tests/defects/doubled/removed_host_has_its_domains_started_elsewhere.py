"""Gangway is removed from A as docs/operations.md says. Some time later A is shut down in order,
and switched on again. The cluster still counts A's domain as its own, and boots it on B while A
is off. A's libvirt then autostarts it too, with no guard. QEMU's lock stops that copy, and
libvirt gives the disks back to root.
"""

import time

from machines import A, B, CONTROL, need, run, say, soon


def case(fleet, name="mail"):
    fleet.sh(
        CONTROL,
        """sed -i 's|^# power_probe.*|power_probe = ["/bin/sh", "-c", "test ! -e /run/off-$0 \\|\\| exit 2"]|' /etc/gangway/control.toml
        gangwayd --config /etc/gangway/control.toml --check; systemctl restart gangway-control""",
    )
    fleet.start(A, name, autostart=True)
    time.sleep(6)
    fleet.sh(A, "DEBIAN_FRONTEND=noninteractive apt-get remove -y gangway; systemctl poweroff")
    need(lambda: not fleet.is_on(A), 400, "A to be off")
    fleet.sh(CONTROL, f"touch /run/off-{A}")  # the probe tells the truth
    elsewhere = soon(
        lambda: fleet.state(B, name).startswith("running") and fleet.writes(name), 90, 5
    )
    say("while A is off, B runs the domain:", bool(elsewhere), ";", fleet.owners(name))
    fleet.sh(CONTROL, f"rm /run/off-{A}")
    fleet.power_on(A), fleet.wait_for_boot(A)
    soon(lambda: fleet.state(A, name) in ("running (booted)", "shut off (failed)"), 120, 3)
    time.sleep(10)
    states = {host: fleet.state(host, name) for host in (A, B)}
    writes = fleet.writes(name)
    say(
        "A is back:",
        states,
        ";",
        fleet.owners(name),
        "; the guest writes:",
        bool(writes),
        "; vm list:",
        fleet.listed(name),
    )
    print(
        fleet.run(
            A,
            "journalctl -b -o cat -u libvirtd | grep -i 'autostart' | tail -n 1 | rev | cut -c1-120 | rev",
        )[1]
    )
    right = writes and sum(state.startswith("running") for state in states.values()) == 1
    return (
        not right,
        "one copy runs, and writes"
        if right
        else "the domain was started on both hosts, and the copy that runs has lost its disks",
    )


if __name__ == "__main__":
    run(case)
