"""Domains that libvirt was running before any Gangway daemon started."""

from xml.etree import ElementTree

from gangway_lab.layout import read_lines
from harness import needs_root
from virt import Observer, cluster, linux

pytestmark = needs_root

AUTOSTART = {"modern-0001": True, "plain-0001": False}


def definition(observer, host, name):
    inactive = 2
    return ElementTree.canonicalize(observer.hosts.domain(host, name).XMLDesc(inactive))


def test_domains_are_drained_and_drained_back_and_leave_nothing_behind(lab):
    modern = {"machine": "q35", "firmware": "efi", "display": True, "balloon": True, "numa": 2}
    lab.up(
        cluster(
            linux("disk", "modern", "256MiB", own_disk=True, autostart=True, **modern),
            linux("web", "plain"),
            hosts=(2, 2),
        )
    )
    with Observer(lab, "modern-0001") as first, Observer(lab, "plain-0001") as second:
        observers = dict(zip(AUTOSTART, (first, second)))
        defined = {
            name: definition(observer, lab.log(name)[0]["host"], name)
            for name, observer in observers.items()
        }
        for source, destination in (("r01", "r02"), ("r02", "r01")):
            lab.drain(source, "--to", destination)
            for name, observer in observers.items():
                host, _ = observer.wait_until_in_one_place(AUTOSTART[name], seconds=0)
                assert host.startswith(destination)
                assert definition(observer, host, name) == defined[name]
            lab.gangway("uncordon", source)
    for observer in observers.values():
        observer.assert_never_ran_twice()
        observer.assert_never_changed()
        assert observer.boots() == 1

    moves = lab.audit()["moves"]
    assert (moves["committed"], moves["aborted"]) == (4, 0)
    for name in AUTOSTART:
        proof = read_lines(lab.layout.guest_side_log(name))[-1]
        assert proof["ok"] and proof["connection_kept"]
    for log in lab.layout.hosts.glob("*/libvirt/log/libvirt/qemu/*.log"):
        assert "tainted: custom" not in log.read_text()


def test_a_run_measures_domains_from_outside(lab):
    """QEMU's first pass over this much memory outlasts its first estimate of the bandwidth."""
    document = cluster(linux("memory", memory="1GiB"))
    document["limits"]["max_pause"] = "60s"
    report = lab.run(document)
    assert report["moves"]["committed"] == 1
    assert report["pause_ms"]["max"] > 0
    assert 16 << 20 < report["floor_bytes"] < 2 * report["core_bytes"]
