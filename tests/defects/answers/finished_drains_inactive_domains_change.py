"""A drain ends, and names a domain that is shut off. That domain is undefined. The drain then no longer
says that it left one behind. Control: the domain stays defined."""

from fleet_lab import WITH_TRIGGER, judge, site

from domains import xml


def case():
    with site((1, 1)) as fleet:
        standby = fleet.connection("r01-h01").defineXML(xml("standby"))
        fleet.must("drain", "r01")
        before = fleet.ask("drains", "watch")["inactive_domains"]
        assert before == ["standby on r01-h01"]
        if WITH_TRIGGER:
            standby.undefine()
        drain = fleet.ask("drains", "watch")
        assert drain["inactive_domains"] == ([] if WITH_TRIGGER else before)
        after = drain.get("left_inactive")
        return after != before, f"the finished drain listed {before}, and then {after}"


judge(case)
