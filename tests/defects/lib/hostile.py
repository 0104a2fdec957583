"""Shared by the scripts. They act only inside their own lab, on files that they
made.
"""

import sys
import time
import traceback

from peer import message_types

types = message_types()


def judge(main):
    """`main` returns whether the defect showed, and a line that says what happened."""
    try:
        showed, verdict = main()
    except BaseException:
        traceback.print_exc()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("DEFECT: " if showed else "OK: ") + verdict)
    sys.exit(int(bool(showed)))


def within(seconds, condition):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value
