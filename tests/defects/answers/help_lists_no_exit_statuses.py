"""docs/README.md says that `gangway COMMAND --help` lists each command's exit statuses. Three commands
whose status a script must read list none, among them two that say whether a rack is safe.

control: asks `drain` and `roll`.
"""


import os
import subprocess
import sys
from pathlib import Path

program = Path(os.environ.get("GANGWAY_BIN", "build/bin")) / "gangway"
commands = ["status", "drains watch", "drains report"]
if "control" in sys.argv[1:]:
    commands = ["drain", "roll"]
help_of = lambda command: subprocess.check_output([program, *command.split(), "--help"], text=True)
silent = [command for command in commands if "exit status" not in help_of(command).lower()]
print(f"BUG: these list no exit status: {silent}" if silent else "right: each lists its statuses")
sys.exit(bool(silent))
