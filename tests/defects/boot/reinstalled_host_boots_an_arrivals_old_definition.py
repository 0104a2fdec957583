"""As reinstalled_host_boots_an_old_definition.py, but the domain has come to that host by a move."""

# Open: the record does not say whether a destination has ever had the definition.
# Breaks: B2 B4 H4

from reinstall import reinstall_after_a_change
from small import B, drain, run


def arrive(lab, fleet, devices):
    fleet.start(B, "db", devices=devices)
    fleet.wait_until_listed({"db": B})
    assert drain(lab, "r02")[0] == 0
    return fleet.running()["db"]


run(lambda lab, fleet: reinstall_after_a_change(lab, fleet, arrive), hosts=(2, 2))
