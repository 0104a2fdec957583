"""A second `drain` of the same rack asks for a lower cap and for `--verify full`. It gets neither,
says nothing of that, and exits with 0.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import ask, attempt, lab_up
from harness import scenario, vms


def main():
    with lab_up(
        scenario(vms(count=2, memory="16MiB", compress=1.0), hosts=(1, 2)), "--loopback"
    ) as lab:
        first = ask(lab, "drain", "r01", "--cap", "16Mbps", "--max-pause", "60s", "--detach")
        status, said = attempt(
            lab,
            "drain",
            "r01",
            "--cap",
            "8Mbps",
            "--verify",
            "full",
            "--max-pause",
            "60s",
            "--detach",
        )
        print("the second command:", status, said.strip())
        [drain] = ask(lab, "drains", "list")
        assert drain["id"] == first["id"] and drain["state"] == "RUNNING"
        print("the drain:", {key: drain[key] for key in ("cap_bits_per_second", "verify_full")})
        if status != 0 or (drain["cap_bits_per_second"] == 8_000_000 and drain["verify_full"]):
            print("OK: the command was refused, or obeyed")
            return 0
        print("DEFECT: the command succeeded, and its cap and --verify full were dropped")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)
