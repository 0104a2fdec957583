"""Which promises the open defects of tests/defects break. Their scripts are read here, not run."""

import re
from pathlib import Path

DEFECTS = Path(__file__).resolve().parents[2] / "defects"


def open_defects():
    """Yields (script, its promises). A script names those in a line such as "# Breaks: A5 H4"."""
    for script in sorted([*DEFECTS.glob("*/*.py"), *DEFECTS.parent.glob("e2e/test_*.py")]):
        text = script.read_text()
        if re.search(r"(?m)^# Open:", text):
            named = " ".join(re.findall(r"(?m)^# Breaks: (.*)", text))
            yield f"{script.parent.name}/{script.stem}", re.findall(r"[A-Q]\d+", named)
