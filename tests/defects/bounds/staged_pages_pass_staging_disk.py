"""Staged pages take more of a disk than `staging_disk`, "the most that staged pages may take".

`StagingDisk::why_no_room()` adds the next pages to what the logs take now. But a log that grows
allocates a quarter of its size ahead, from 1 to 64 MiB (vault/log_file.cc), and a staging that has
stopped does not give that back.

control: the pages need only half of the limit.
"""

import tomllib

from gangway_lab import tables
from recorded_case import IS_CONTROL, main, need
from recorded_resends import start_still

LIMIT = 6 << 20


def case(rig):
    files = rig.layout.host("r02-h01")
    config = tomllib.loads(files.config.read_text()) | dict(staging_disk=f"{LIMIT >> 20}MiB")
    files.config.write_text(tables.dumps(config))
    rig.strike("kill", "r02-h01")()
    start_still(rig, "web", "r01-h01", 700 if IS_CONTROL else 3000)
    need(rig.soon(60, rig.is_healthy), "the host is back")
    call = rig.cli("stage", "stage", "r01", "--cap", "100Mbps")
    need(call["ok"], call["said"])
    taken = max(log.stat().st_blocks * 512 for log in (files.data_dir / "vault").glob("*.log"))
    return taken <= LIMIT, f"the log takes {taken} bytes, under a limit of {LIMIT}"


main(case, racks=(1, 1))
