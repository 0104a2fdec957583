"""What several scripts share: a small lab, and the exit statuses 0 (right), 1 (the bug) and 2 (no case)."""

import os, sys, traceback

IS_CONTROL = "control" in sys.argv[1:]


def need(condition, what):
    if not condition:
        raise RuntimeError(f"could not set the case up: {what}")
    return condition


def main(case, racks=(1, 2)):
    """`case(rig)` returns whether the system behaved rightly, and why. The argument 11.3 chooses that libvirt."""
    try:
        from gangway_lab import process_ids
        from recorded_lab import Rig

        process_ids.enter_own()
        with Rig(1, "11.3" if "11.3" in sys.argv[1:] else "9.0", racks) as rig:
            is_right, reason = case(rig)
        status = 0 if is_right else 1
    except Exception as error:
        traceback.print_exc()
        status, reason = 2, repr(error)
    print(["right:", "BUG:", "no result:"][status], reason, flush=True)
    os._exit(status)
