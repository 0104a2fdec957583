"""The source's daemon is killed between the two calls that mount a disk read-only, and its run_dir
is emptied. Once the domain has left, no mount must be left on the disk.
With `control`, it is killed after both calls.
"""

import functools

import small
from killed_daemon_leaves_a_mount_on_a_disk import case, fleet_of
from test_held_copies import empty_run_dir

small.run(functools.partial(case, while_down=empty_run_dir), make_fleet=fleet_of)
