"""The case `stopped` of old_disk_autostarts_a_second_copy.py."""

import runpy
import sys
from pathlib import Path

sys.argv.append("stopped")
runpy.run_path(str(Path(__file__).with_name("old_disk_autostarts_a_second_copy.py")))
