"""`vm label --isolated` between a staging and its drain makes the destination call sound staged
pages damaged, and forget them. Another guest's pages then cross again, with no failure.

control: the label is set before the staging.
"""


from pages_lab import CONTROL, ask, crossings, drain_of, lab_up, run, scripted
from domains import Fleet
from harness import wait_for
from virt import cluster


def case():
    document = cluster(
        scripted("db", 1, uses="160MiB", memory="320MiB", pools={"os": 0.2}),
        scripted("web", 1, pools={"os": 1.0}),
        hosts=(1, 1),
        user="root",
    )
    document["pools"]["os"]["size"] = "32MiB"
    with lab_up(document) as lab:

        def isolate():
            lab.gangway("vm", "label", "db-0001", "--tenant", "acme", "--isolated")
            wait_for(lambda: lab.vms()["db-0001"]["isolated"])

        # This only fixes the order: web-0001 sends nothing until db-0001 has moved.
        gate = lab.folder / "db-has-moved"
        wait = f"until [ $GANGWAY_GUEST = db-0001 -o -e {gate} ]; do sleep 0.05; done"
        hooks = {"before_move": ["sh", "-c", wait], "after_move": ["touch", str(gate)]}
        Fleet.of(lab).configure(["r01-h01"], "hooks", timeout="45s", **hooks)
        if CONTROL:
            isolate()
        staging = ask(lab, "stage", "r01", statuses=[0])
        if not CONTROL:
            isolate()
        ask(lab, "drain", "r01", "--max-pause", "60s", statuses=[0])
        drain = drain_of(lab, staging["id"])
        assert drain["moves"]["committed"] == 2, "the drain did not adopt the staging"
        moved = lambda name: lab.log(name)[-1]["monotonic_ns"]
        assert moved("db-0001") < moved("web-0001"), "the wrong guest went first"
        twice = sum(again for _, again in crossings(lab).values())
        return twice == 0 and drain["resent"] == 0, (
            f"with no failure, {twice} pages crossed twice; the report has {drain['resent']} "
            f"resent {drain['resent_by_cause']}"
        )


run(case)
