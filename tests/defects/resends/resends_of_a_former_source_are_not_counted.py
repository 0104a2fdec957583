"""A staged domain moves to another host of its rack, and the staging is repeated. The destination
rack then loses its disks. Every staged page crosses again, but the report counts almost none, and
does not name the rack in `uncounted_racks`.

control: the domain stays on its host.
"""


from pages_lab import CONTROL, ask, crossings, lab_up, live_hosts, run, say, scripted
from harness import wait_for
from virt import cluster


def case():
    with lab_up(cluster(scripted("web", 1), hosts=(2, 2), user="root")) as lab:
        everyone = live_hosts(lab)
        staging = ask(lab, "stage", "r01", statuses=[0])
        if not CONTROL:
            lab.gangway("vm", "move", "web-0001", "--to", "r01-h02", "--max-pause", "60s")
            wait_for(lambda: lab.vms()["web-0001"]["host"] == "r01-h02")
        assert ask(lab, "stage", "r01", statuses=[0])["id"] == staging["id"]
        say("after two rounds, [crossed, twice] is", list(crossings(lab).values()))

        lab.command("strike", "wipe", "r02")
        wait_for(lambda: not any(host.startswith("r02") for host in live_hosts(lab)))
        lab.command("undo", "wipe")
        wait_for(lambda: live_hosts(lab) == everyone)

        drain = ask(lab, "drain", "r01", "--max-pause", "60s", statuses=[0])
        drain = drain.get("drain", drain)
        assert drain["id"] == staging["id"], "the drain did not adopt the staging"
        twice = sum(again for _, again in crossings(lab).values())
        assert twice > 0
        is_right = drain["resent"] >= twice or "r02" in drain["uncounted_racks"]
        return is_right, (
            f"{twice} pages crossed again; the report has resent = {drain['resent']}, "
            f"uncounted_racks = {drain['uncounted_racks']}"
        )


run(case)
