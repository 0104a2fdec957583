"""A rack has 560 domains that are shut off, as two racks of 32 hosts have with nine on each host. One
on its last host has a managed save, so its definition cannot move. The dry run with
--move-definitions does not name it, and exits with 0. The drain names only 500 of the 560, and does
not say that there are more.

control: there are 480.
"""

# Cores: 4

import re
from concurrent.futures import ThreadPoolExecutor

from limits_lab import CONTROL, rack, run, say, scenario, xml

HOSTS = [f"r01-h0{n}" for n in range(1, 9)]
EACH = 60 if CONTROL else 70
TOTAL = EACH * len(HOSTS)


def case(site):
    site.up(scenario([rack("r01", len(HOSTS), "1GiB"), rack("r02", 4, "1GiB")]))

    def define(host):
        for n in range(EACH):
            uuid = f"<uuid>00000000-0000-4000-8000-{int(host[-1]):06}{n:06}</uuid>"
            last = site.virt(host).defineXML(xml(f"off-{host[-1]}-{n:03}", more=uuid))
        return last

    with ThreadPoolExecutor(4) as pool:
        stuck = list(pool.map(define, HOSTS))[-1]
    stuck.create()
    stuck.managedSave()
    wrong = []

    def judge(what, said):
        """A list may be cut short, if the answer says so."""
        named = len(set(re.findall(r"off-\d-\d{3}", said)))
        admits = re.search(
            rf"\b({TOTAL}|{TOTAL - named} (more|other))", re.sub(r"off-\S+", "", said)
        )
        if named < TOTAL and not admits:
            wrong.append(f"{what} names {named} of {TOTAL}, and does not say that there are more")

    status, said, _ = site.gangway("drain", "r01", "--dry-run", "--move-definitions")
    assert status in (0, 3), said
    says_stuck = any(stuck.name() in line and "stays" in line for line in said.splitlines())
    say(f"the dry run with --move-definitions: exit {status}; says that one stays: {says_stuck}")
    if status == 0:
        wrong.append(f"the dry run exits with 0, although {stuck.name()} cannot move")
    judge("the dry run", said)
    status, said, _ = site.gangway("drain", "r01")
    assert status == 0, said
    say("the drain:", said.strip().splitlines()[-1])
    judge("the drain", said)
    return wrong, "; ".join(wrong) or f"all {TOTAL} are accounted for"


run(case)
