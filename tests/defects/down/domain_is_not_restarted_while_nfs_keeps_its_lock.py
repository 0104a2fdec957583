"""A host with a domain on NFS loses power, and the administrator confirms that. The NFS server
still has the dead host's lock, so the restart fails. Nothing tries again when the lock has
expired. When its own host returns, the domain does not start there either, and has lost its
autostart.
"""

import time

from machines import A, B, CONTROL, need, run, say, soon


def case(fleet, name="db", lost=A, other=B):
    fleet.start(lost, name, autostart=True)
    time.sleep(6)
    fleet.cut_power(lost)
    began = time.monotonic()
    need(lambda: fleet.run(CONTROL, f"gangway host confirm-off {lost}")[0] == 0, 60, "confirm-off")
    say(f"confirm-off was accepted {time.monotonic() - began:.0f} s after the loss of power")
    runs = lambda host: fleet.state(host, name).startswith("running") and fleet.writes(name)
    elsewhere = soon(lambda: runs(other), 180, 5)  # twice the lease of NFS
    say(
        "vm list:",
        fleet.listed(name),
        fleet.record(name).get("last_error", "")[-260:].replace("\n", " "),
    )
    say(
        "the lock is free by now:",
        fleet.run(other, f"qemu-io -f raw -c 'read 0 512' /srv/vms/{name}.raw")[0] == 0,
        ";",
        fleet.owners(name),
    )
    if elsewhere:
        return False, "the domain was restarted on the other host"
    fleet.power_on(lost), fleet.wait_for_boot(lost)
    at_home = soon(lambda: runs(lost), 60, 5)
    say(
        "its host is back:",
        fleet.state(lost, name),
        ";",
        fleet.run(lost, f"virsh dominfo {name} | grep Autostart")[1],
        "; vm list:",
        fleet.listed(name),
    )
    print(fleet.log(lost, 4))
    return (
        True,
        f"the domain was not restarted in 180 s, and after its host's return it {'runs' if at_home else 'is still down'}",
    )


if __name__ == "__main__":
    run(case)
