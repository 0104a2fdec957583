"""See lib/planted_disks.py. With --virsh, the same is done without Gangway."""

# Open: expected to fail until this defect is fixed.

from hostile import judge
from planted_disks import main

judge(lambda: main(["disk", "serial"]))
