"""A domain is stopped and undefined after its host has answered a dry run, which still waits for the power probe
of another host. The dry run must not say that the domain runs and has not been taken up.
With `control`, the domain has gone before the dry run begins."""

# Open: a host's list of domains is compared with the ledger only once every other answer is in.
# Breaks: E10 H9

import sys
from concurrent.futures import ThreadPoolExecutor

from common import ask, attempt, json_in
from harness import wait_for
from small import A, A2, run


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    fleet.cut_power(A2)
    wait_for(lambda: not any(h["live"] for h in ask(lab, "host", "list") if h["name"] == A2))
    asked, gone = lab.folder / "asked", lab.folder / "gone"
    first, _, rest = lab.layout.power_probe.read_text().partition("\n")
    wait = f"touch {asked}; until [ -e {gone} ]; do sleep 0.1; done"
    lab.set_probe(f'{first}\nif [ "$1" = {A2} ]; then {wait}; fi\n{rest}')

    def remove():
        domain.destroy()
        domain.undefine()
        fleet.wait_until_listed({})
        gone.touch()

    if "control" in sys.argv:
        remove()
    with ThreadPoolExecutor() as pool:
        dry_run = pool.submit(attempt, lab, "drain", "r01", "--dry-run", "--json")
        if "control" not in sys.argv:
            wait_for(asked.exists)
            remove()
        status, said = dry_run.result()
    obstacles = json_in(said)["obstacles"]
    return "not been taken up" in str(obstacles), f"exit {status}, obstacles {obstacles}"


run(case, hosts=(2, 1))
