"""The case `unreached` of old_disk_autostarts_a_second_copy.py."""

# Open: only the store knows that the definition is old, and a domain on local disks starts without it.

# Breaks: B2 B4

import runpy
import sys
from pathlib import Path

sys.argv.append("unreached")
runpy.run_path(str(Path(__file__).with_name("old_disk_autostarts_a_second_copy.py")))
