"""Runs a script, and keeps its logs if it fails, unless it is a known issue."""

import os
import runpy
import sys
from pathlib import Path

del sys.argv[0]
script, has_passed = Path(sys.argv[0]).resolve(), False
sys.path[0] = str(script.parent)
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
    has_passed = True
except SystemExit as ended:
    has_passed = not ended.code
    raise
finally:
    if not has_passed and "\n# Open:" not in script.read_text():
        os.environ["KEEP"] = "1"  # see new_folder()
