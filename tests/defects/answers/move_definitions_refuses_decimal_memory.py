"""`--move-definitions` calls a domain with <memory unit='MB'> "not a domain's", and leaves it.

No fault is needed. The control gives the size in MiB.
"""

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run
from domains import Fleet, xml


def case(lab):
    fleet = Fleet(lab)
    text = xml("web").replace("unit='MiB'>32", "unit='MiB'>50" if CONTROL else "unit='MB'>50")
    domain = fleet.connection(SOURCE).defineXML(text)
    domain.create()
    domain.destroy()
    status, said = attempt(lab, "drain", "r01", "--move-definitions")
    if "is not a domain's" in said:
        raise Bug(f"the drain exited with {status}: the definition of web is not a domain's")
    assert status == 0 and SOURCE not in fleet.copies("web")
    return "web was moved"


run(case)
