"""`gangway stage`, as an administrator sees it."""

import json

from harness import execute, needs_namespaces, scenario, vms


def idle():
    return scenario(vms(count=4, dirty="0kB/s"))


def ask(lab, *arguments, status=0):
    return json.loads(lab.gangway(*arguments, "--json", status=status).stdout)


@needs_namespaces
def test_the_lab_reports_a_staging_apart_from_its_drain(lab):
    report = lab.run(idle(), "--stage", "0s", "--stage-cap", "40Mbps", "--witness")
    assert report["result"] == "drained" and report["pages"]["duplicates"] == 0
    assert report["core_bytes"] < report["floor_bytes"] / 2 < report["staging"]["core_bytes"]
    assert report["staging"]["seconds"] > 8 * report["floor_bytes"] / 2 / 40e6


def test_a_staging_is_shown_repeated_and_adopted_though_its_guests_change(lab):
    lab.up(idle())
    for bad in (["r09"], ["r01", "--to", "r01"], ["r01", "--cap", "0"], ["r01", "--keep", "31d"]):
        assert lab.gangway("stage", *bad, status=2).stderr
    assert len(ask(lab, "stage", "r01", "--dry-run")["moves"]) == 4
    assert ask(lab, "drains", "list") == []

    first = ask(lab, "stage", "r01", "--keep", "2d")
    assert first["staged"]["staged_guests"] == 4 and not first["safe_to_switch_off"]
    assert "staging r01" in lab.gangway("drains", "list").stdout
    assert first["id"] in lab.gangway("status").stdout
    lab.gangway("drains", "watch", status=2)  # a script may switch racks off after status 0
    lab.gangway("drains", "watch", first["id"], status=3)
    lab.gangway("drains", "report", first["id"], status=3)

    lab.gangway("vm", "delete", "web-0001")
    lab.gangway("vm", "move", "web-0002", "--to", "r02", "--max-pause", "60s")
    assert "Staged 2 of 2 guests" in lab.gangway("stage", "r01").stdout
    plan = ask(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")
    assert plan["staging"] == first["id"]
    drain = ask(lab, "drain", "r01", "--max-pause", "60s")
    assert drain["id"] == first["id"] and drain["moves"]["committed"] == 2
    assert drain["pages"]["crossed"] < drain["staged"]["pages"]["crossed"] / 10


def test_a_command_that_is_too_late_for_its_drain_leaves_a_staging_alone(lab):
    lab.up(idle())
    staging = ask(lab, "stage", "r01")
    assert ask(lab, "drains", "set-cap", "300Mbps")["id"] == staging["id"]
    drain = ask(lab, "drain", "r01-h01", "--to", "r02", "--max-pause", "60s")
    assert "has ended" in lab.gangway("drains", "set-cap", "1Gbps", status=1).stderr
    late = lab.gangway("drains", "cancel", "--json")
    assert json.loads(late.stdout)["id"] == drain["id"] and staging["id"] in late.stderr
    kept = ask(lab, "drains", "list")[0]
    assert kept["staged"]["ready"] and kept["cap_bits_per_second"] == 300e6


def test_the_lab_refuses_a_staging_that_no_drain_could_use(lab):
    file = lab.write(idle())
    for options, complaint in (
        (["--stage", "soon"], "argument --stage"),
        (["--stage-cap", "1Gbps"], "needs --stage"),
        (["--stage", "1s", "--stage-cap", "fast"], "--stage-cap:"),
        (["--stage", "1s", "--", "--dedup", "off"], "needs --dedup rack"),
    ):
        assert complaint in execute("gangway-lab", "run", file, *options, status=2).stderr
