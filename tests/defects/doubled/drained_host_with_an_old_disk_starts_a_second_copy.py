"""The case `drained` of old_disk_autostarts_a_second_copy.py."""

# Slow: it watches for a second copy for 10 s.

import runpy
import sys
from pathlib import Path

sys.argv.append("drained")
runpy.run_path(str(Path(__file__).with_name("old_disk_autostarts_a_second_copy.py")))
