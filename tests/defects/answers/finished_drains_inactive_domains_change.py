"""A drain ends, and names a domain that is shut off. That domain is undefined. The drain then no longer
says that it left one behind. Control: the domain stays defined."""

# Open: one list serves as a drain's record and as part of the fresh answer "safe".

# Breaks: E11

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
        after = fleet.ask("drains", "watch")["inactive_domains"]
        return after != before, f"the finished drain listed {before}, and then {after}"


judge(case)
