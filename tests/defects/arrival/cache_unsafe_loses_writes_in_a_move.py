"""A domain has a raw disk on a shared block device, with cache=unsafe. Each host has its own page
cache for that device, as with any SAN. QEMU does not flush such a disk when it hands it over.
The source's pages reach the storage only when its QEMU ends, after the commit. Until then the
guest reads old data at the destination. The argument is another cache mode, as a control:
`writeback`, `default` or `none`.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import sys
import time

from disk_jobs import LUN, counts, disk_xml, loop_device, works, writer_image
from harness import wait_for
from small import A, drain, image, reconfigure, run, var_lib

CACHE = (sys.argv[1:] or ["unsafe"])[0]


def case(lab, fleet):
    file = writer_image(lab.layout.guests / "lun.raw")
    with contextlib.ExitStack() as stack:
        # A loop device for each host, on one file. Each has the same WWID, in the view of that host's gangwayd.
        identity = lab.folder / "sysfs"
        for host in fleet.uris:
            device = os.stat(stack.enter_context(loop_device(file))).st_rdev
            os.mknod(var_lib(lab, host) / "lun", 0o60600, device)
            image(
                identity / f"{os.major(device)}:{os.minor(device)}/wwid",
                b"naa.6001405aabbccdd\n",
                0,
            )
            enter = lab.layout.host(host).enter
            enter.write_text(
                enter.read_text().replace(
                    'exec "$@"', f'mount -n --bind {identity} /sys/dev/block\nexec "$@"'
                )
            )
        reconfigure(lab, list(fleet.uris), lambda config: config["guests"]["allow"].append(LUN))
        domain = fleet.start(
            A, "build", devices=disk_xml(LUN, "raw", f"cache='{CACHE}'", kind="block")
        )
        fleet.wait_until_listed({"build": A})
        wait_for(lambda: counts(domain)[0] > 200)
        print("before the drain: writes, wrong reads, errors =", counts(domain))
        lab.command(
            "strike", "slow-disk", "r02"
        )  # so the commit takes a moment, as it does for any guest of a real size
        status, said = drain(lab, "r01")
        print("drain:", status, said)
        if status != 0:
            return False, "it was not moved"
        domain = fleet.domain(fleet.running()["build"], "build")
        assert works(domain)
        time.sleep(2)
        last, wrong, failed = counts(domain)
        print(
            f"on {fleet.running()['build']}: writes, wrong reads, errors =", (last, wrong, failed)
        )
        domain.destroy()
    return (
        wrong,
        f"with cache={CACHE} the guest read {wrong} blocks that lacked what it had written",
    )


run(case)
