"""The destination's QEMU dies after it has loaded the guest, and before it has run it. recovery.md
says that the guest then "runs on at the source, even if it has a writable disk". But the
destination's libvirt gives the disks on NFS back to root, so the source cannot resume the
guest, or its writes fail. A short cut from the store widens that moment.
"""

import time

from machines import A, B, CONTROL, OUTSIDE, need, run, say


def case(fleet, name="crm", source=A, destination=B):
    fleet.start(source, name)
    say("before:", fleet.owners(name), "; count and failed writes:", fleet.count(name))
    # The destination is cut off from the store from when it begins to load until its QEMU has been killed.
    fleet.sh(
        destination,
        f"""cat >/root/strike <<'END'
        for i in $(seq 3000); do [ -e /run/libvirt/qemu/{name}.pid ] && break; sleep 0.05; done
        nft 'add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}'
        python3 -c 'import glob, time, ctypes; nft = ctypes.CDLL("libnftables.so.1"); nft.nft_ctx_new.restype = ctypes.c_void_p; context = ctypes.c_void_p(nft.nft_ctx_new(0))
while not glob.glob("/run/libvirt/gangway/*/hold"): time.sleep(0.005)
nft.nft_run_cmd_from_buffer(context, b"add rule ip cut out ip daddr {OUTSIDE} tcp dport 7420 drop")'
        while ls -l /proc/$(cat /run/libvirt/qemu/{name}.pid)/fd | grep -q '^lr.*pipe:'; do sleep 0.1; done  # QEMU still loads
        virsh domstate --reason {name} >/root/state
        kill -KILL $(cat /run/libvirt/qemu/{name}.pid); sleep 1; nft delete table ip cut\nEND
        rm -f /root/state; systemd-run -q --collect bash /root/strike""",
    )
    fleet.run(CONTROL, f"timeout 5 gangway drain {source} --max-pause 20s")
    state = need(lambda: fleet.run(destination, "cat /root/state 2>/dev/null")[1], 150, "the pause")
    if not state.startswith("paused"):
        raise RuntimeError("the destination had resumed the guest already")
    # Another attempt would hide the fault, since its new QEMU makes libvirt take the disks again.
    fleet.run(CONTROL, "timeout 20 gangway drains cancel")
    time.sleep(40)
    writes = fleet.writes(name)
    say(
        "40 s later:",
        fleet.owners(name),
        "; libvirt at the source:",
        fleet.state(source, name),
        "; the guest writes:",
        bool(writes),
        "; vm list:",
        fleet.listed(name),
    )
    print(fleet.log(source, 1))
    return (
        not writes or fleet.count(name)[1],
        "the guest runs on at its source"
        if writes
        else "the guest at its source has lost its disks, which now belong to root",
    )


if __name__ == "__main__":
    run(case)
