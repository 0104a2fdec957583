"""One host of r01 has got its certificate with `--rack r1`. For a control host, that stands for r01. For
a host with guests it makes a rack of its own, and neither the doctor nor the drain says a word of the
likeness. So r01 is called safe to switch off while that host runs a guest. Control: it has `--rack r01`."""

from common import attempt, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge


def case():
    spelling = "r1" if WITH_TRIGGER else "r01"
    guests = vms(count=2, memory="1MiB"), vms("db", count=1, memory="1MiB", rack=spelling)
    document = scenario(*guests, hosts=(2, 2, 1) if WITH_TRIGGER else (3, 2))
    if WITH_TRIGGER:
        document["racks"][2]["name"] = spelling
    with lab_up(document) as lab:
        status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
        print(said)
        rack = lab.vms()["db-0001"]["rack"]
        return (
            status == 0 and rack == spelling,
            f"the drain of r01 exited with {status}, and db-0001 runs in {rack}",
        )


judge(case)
