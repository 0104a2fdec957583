"""If the hosts bound the plan, and not the cap, a missed --deadline still names a cap. The drain is then
refused at that cap, and names another. Control: the cap bounds the plan."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 2)) as fleet:
        fleet.populate(**{f"web-{n}": "r01-h01" for n in range(8)})
        drain = ["drain", "r01", "--dedup", "off", "--compress", "off", *PAUSE]
        cap = "400Mbps" if WITH_TRIGGER else "2Mbps"
        seconds = fleet.ask(*drain, "--cap", cap, "--dry-run")["seconds"]
        drain += ["--deadline", f"{0.7 * seconds:.1f}s"]
        plan = fleet.ask(*drain, "--cap", cap, "--dry-run")
        assert not plan["meets_deadline"]
        if plan["deadline_obstacle"] or not plan["cap_for_deadline"]:
            return False, "it says that no cap would do"
        named = f"{plan['cap_for_deadline'] / 1e6:.0f}Mbps"
        status, text = fleet.run(*drain, "--cap", named)
        return (
            "would take about" in text,
            f"the dry run named {named}; with that cap the drain exited with {status}",
        )


judge(case)
