"""Local files move with their domain, or it stays with the reason."""

import json
import os

import libvirt
import pytest
from domains import NOVA, xml
from gangway_lab import arrivals
from harness import needs_root, wait_for
from local_files import (
    DESTINATION,
    IMAGES,
    MIB,
    READ,
    SOURCE,
    THIRD,
    WRITTEN,
    LocalFleet,
    cdrom,
    drive,
)
from virt import move_files

pytestmark = needs_root


def test_a_shut_off_domain_moves_there_and_back_with_its_chain(lab):
    fleet = LocalFleet(lab)
    content = fleet.define_db()
    before = {name: (fleet.images(SOURCE) / name).stat() for name in content}
    planned = fleet.move("r01", "--dry-run")["db"]
    assert planned["destination"] == DESTINATION and 3 * MIB < planned["disk_bytes"] < 5 * MIB
    assert not fleet.names(DESTINATION)
    options = "--move-definitions", "--dry-run", "--json", "--cap", "8Mbps"
    assert 1.4 < json.loads(fleet.drain("r01", *options))["seconds"] < 2.4

    assert 3 * MIB < fleet.move()["db"]["disk_bytes"] <= planned["disk_bytes"]
    for name, old in before.items():
        new = (fleet.images(DESTINATION) / name).stat()
        facts = lambda s: (s.st_size, s.st_mode, s.st_uid, s.st_gid, s.st_mtime_ns)
        assert facts(new) == facts(old) and new.st_blocks <= old.st_blocks
    assert fleet.assert_whole_on_one_host(content) == DESTINATION
    assert sorted(fleet.content(SOURCE)) == READ
    old = sorted(fleet.digest(SOURCE, name) for name in fleet.hidden(SOURCE, ".old"))
    assert old == sorted(content[name] for name in WRITTEN)

    fleet.write(DESTINATION, "db.qcow2", 3, "9M")
    content = fleet.content(DESTINATION)
    fleet.configure([SOURCE], "guests", keep_old_disks="0s")
    wait_for(lambda: not fleet.hidden(SOURCE))
    lab.gangway("uncordon", "r01")
    assert fleet.move("r02")["db"]["disk_bytes"] < 2 * MIB  # the bases are there
    assert fleet.assert_whole_on_one_host(content) == SOURCE


def test_a_running_guest_takes_its_iso_and_its_missing_base_along(lab):
    fleet = LocalFleet(lab, hosts=(1, 2))
    fleet.raw("base.raw", 64 * MIB, [(0, 8 * MIB)])
    lab.layout.guests.mkdir(exist_ok=True)
    names = ["web1", "web2", "web3"]
    for name in names:
        fleet.raw(f"{name}.iso", 366 << 10, [(0, 366 << 10)])
        fleet.overlay(lab.layout.guests / name, IMAGES / "base.raw", "raw")
        disks = drive(lab.layout.guests / name, form="qcow2") + cdrom(f"{name}.iso")
        fleet.start(SOURCE, name, devices=disks)
    fleet.raw("own.raw")
    fleet.start(SOURCE, "writer", devices=drive("own.raw", more="<shareable/>"))
    fleet.wait_until_listed(dict.fromkeys([*names, "writer"], SOURCE))
    content = fleet.content(SOURCE)
    plan = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))
    assert {move["guest"] for move in plan["moves"] if move["disk_bytes"] > 8 * MIB} == set(names)

    report = json.loads(fleet.drain("r01", "--json", status=3))
    (refusal,) = report["refusals"]
    assert refusal["guest"] == "writer" and "own.raw is shareable" in refusal["reason"]
    assert report["moves"]["aborted"] == 0 and report["resent"] == 0
    homes = fleet.running()
    hosts = {homes[name] for name in names}
    assert report["pages"]["disk_bytes"] // (8 * MIB) == len(hosts)
    for host in hosts:
        isos = [f"{name}.iso" for name in names if homes[name] == host]
        assert fleet.content(host) == {name: content[name] for name in ["base.raw", *isos]}
    assert fleet.content(SOURCE) == content

    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    fleet.wait_until_listed(dict.fromkeys([*names, "writer"], SOURCE))
    assert fleet.content(SOURCE) == content


@pytest.mark.long
def test_a_base_crosses_into_a_rack_once(lab):
    """A file in the way leaves each domain only one of the two hosts."""
    fleet, hosts = LocalFleet(lab, hosts=(1, 2)), {"a": DESTINATION, "b": THIRD}
    fleet.raw("base.raw", 64 * MIB, [(0, 16 * MIB)])
    for name, host in hosts.items():
        fleet.overlay(name, IMAGES / "base.raw", "raw")
        fleet.define(name, drive(name, form="qcow2"))
        fleet.raw(name, host=THIRD if host == DESTINATION else DESTINATION)
    assert {name: each["destination"] for name, each in fleet.move().items()} == hosts
    assert fleet.digest(DESTINATION, "base.raw") == fleet.digest(THIRD, "base.raw")
    assert 16 * MIB < lab.audit()["core_bytes"] < 20 * MIB


@pytest.mark.long
def test_equal_chunks_cross_once_unless_they_are_overwritten_or_isolated(lab):
    """The disks are equal. A file in the way chooses each one's host, and the last comes late."""
    fleet, late = LocalFleet(lab, hosts=(2, 2)), "r01-h02"
    label = "<metadata><g:guest xmlns:g='urn:gangway:guest' tenant='t' isolated='true'/></metadata>"
    routes = {
        "first": (SOURCE, DESTINATION),
        "isolated": (SOURCE, DESTINATION),
        "last": (late, THIRD),
    }
    for name, (source, destination) in routes.items():
        fleet.raw(name, 64 * MIB, [(0, 16 * MIB)], source, seed="equal")
        fleet.raw(name, host=THIRD if destination == DESTINATION else DESTINATION)
        fleet.connection(source).defineXML(xml(name, label * (name == "isolated"), drive(name)))
    digest = fleet.digest(SOURCE, "first")
    reached, released = fleet.hold(THIRD, lambda _: late in move_files(lab))
    drain = lab.start_drain("r01", "--move-definitions")
    assert reached.wait(120)
    wait_for(lambda: "first" in fleet.names(DESTINATION))
    fleet.write(DESTINATION, "first", 9, form="raw")
    released.set()
    assert drain.wait(300) == 0
    wait_for(lambda: not move_files(lab))
    assert fleet.digest(DESTINATION, "isolated") == fleet.digest(THIRD, "last") == digest
    hosts = DESTINATION, THIRD
    batches = [batch for h in hosts for batch in arrivals.read(lab.layout.host(h).arrivals, h)]
    assert sum(len(batch.chunks) // 8 for batch in batches) == 2 * 256 + 2
    report = json.loads((lab.layout.drain_reports / "0.json").read_text())
    assert int(report["drain"]["pages"]["disk_bytes_resent"]) == 2 * 65536
    lab.audit()


@pytest.mark.long
def test_odd_files_arrive_as_they_are(lab):
    fleet, terabyte = LocalFleet(lab), 1 << 40
    scattered = [(at * 3 * 4096, 4096) for at in range(5000)]
    fleet.raw("scattered", 64 * MIB, scattered)
    fleet.raw("huge", 2 * terabyte, [(0, 512), (terabyte + 512, MIB), (2 * terabyte - 512, 512)])
    fleet.raw("empty", 0, [])
    fleet.raw("long", 80 * MIB, [(MIB, 70 * MIB)])
    with open(fleet.raw("preallocated", 48 * MIB), "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, 48 * MIB)
    odd = "a b'\u00e9" + "\u00fc" * 120
    fleet.raw(odd)
    # A guest has written this header into its raw disk. The file that it names is another's.
    fleet.raw("secret")
    fleet.overlay("pretender", IMAGES / "secret", "raw")
    names = ["scattered", "huge", "empty", "long", "preallocated", odd, "pretender"]
    disks = [
        drive(name.replace("'", "&apos;"), f"vd{'abcdefg'[i]}") for i, name in enumerate(names)
    ]
    fleet.define("odd", "".join(disks))
    small = {name: fleet.digest(SOURCE, name) for name in names if name != "huge"}
    blocks = {name: (fleet.images(SOURCE) / name).stat().st_blocks for name in names}

    fleet.move()
    wait_for(lambda: not move_files(lab))
    assert fleet.names(DESTINATION) == sorted(names)
    assert small == {name: fleet.digest(DESTINATION, name) for name in small}
    (old,) = fleet.hidden(SOURCE, "huge.old")
    pair = fleet.images(SOURCE) / old, fleet.images(DESTINATION) / "huge"
    fleet.tool(SOURCE, "qemu-img", "compare", "-f", "raw", "-F", "raw", *pair)
    for name in names:
        assert abs((fleet.images(DESTINATION) / name).stat().st_blocks - blocks[name]) < 512, name


@pytest.mark.long
def test_a_domain_stays_if_one_of_its_files_cannot_move(lab):
    fleet = LocalFleet(lab)
    here, there = fleet.images(SOURCE), fleet.images(DESTINATION)
    expected = {}

    def define(name, words, devices=None):
        if devices is None:
            fleet.raw(name)
        fleet.define(name, devices or drive(name))
        expected[name] = words

    def on_base(name, base):
        fleet.overlay(name, IMAGES / base, "raw")
        return drive(name, form="qcow2")

    define("good", "")
    define("taken", "already has a file")
    fleet.raw("taken", host=DESTINATION)  # even with the same content
    define("dangling", "already has a file")
    (there / "dangling").symlink_to("/var/lib/nothing")
    define("named", "its domain local names that file")
    fleet.define("local", drive("named"), DESTINATION)
    fleet.raw("folder/disk")
    define("folder", "is a symbolic link", drive("folder/disk"))
    (there / "folder").symlink_to("/var/lib")
    (here / "link").symlink_to(fleet.raw("target").name)
    define("link", "is a symbolic link", drive("link"))
    define("linked", "more than one hard link")
    os.link(here / "linked", here / "second name")
    define("template", "is used by the domain clone")
    fleet.raw("template", host=DESTINATION, seed="other")
    define("clone", "with other content", on_base("clone", "template"))
    fleet.raw("shareable")
    define("shareable", "is shareable", drive("shareable", more="<shareable/>"))
    create = ["qemu-img", "create", "-f"]
    fleet.tool(SOURCE, *create, "qcow2", "-o", f"data_file={IMAGES}/data", IMAGES / "split", "1M")
    define("split", "its data in another file", drive("split", form="qcow2"))
    fleet.raw("../outside")
    define("outside", "guests.disk_directories", drive("/var/lib/libvirt/outside"))
    with open(fleet.raw("large", 3900 * MIB, []), "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, 3900 * MIB)
    define("large", "has no room", drive("large"))
    define("twice", "may be the newer ones")
    fleet.connection(DESTINATION).defineXML(fleet.domain(SOURCE, "twice").XMLDesc())
    wait_for(lambda: "twice" in fleet.drain("r02", "--dry-run", "--json"))
    before = fleet.names(SOURCE), fleet.names(DESTINATION)

    for options in (["--dry-run"], []):
        reasons = {
            name: each["reason"] for name, each in fleet.move("r01", *options, status=3).items()
        }
        assert reasons.keys() == expected.keys() and reasons["good"] == ""
        assert not {name: why for name, why in reasons.items() if expected[name] not in why}
    wait_for(lambda: not move_files(lab))
    assert set(before[0]) - set(fleet.names(SOURCE)) == {"good"}
    assert fleet.names(DESTINATION) == sorted([*before[1], "good"])

    fleet.tool(SOURCE, *create, "vmdk", IMAGES / "vmdk", "1M")
    define("vmdk", "vmdk", drive("vmdk", form="vmdk"))
    define("beside", "may be a backing file of the domain vmdk")
    wait_for(lambda: "beside" in fleet.move("r01", "--dry-run", status=3))
    planned = fleet.move("r01", "--dry-run", status=3)
    assert all(expected[name] in planned[name]["reason"] for name in ("vmdk", "beside")), planned


@pytest.mark.long
@pytest.mark.parametrize("runs", [False, True])
def test_a_base_that_differs_in_one_byte_is_refused(lab, runs):
    """It is where no sample looks."""
    fleet = LocalFleet(lab)
    for host in fleet.uris:
        with open(fleet.raw("base", 1024 * MIB, host=host), "r+b") as file:
            os.pwrite(file.fileno(), host[2].encode(), 9 * MIB + 1)
    lab.layout.guests.mkdir(exist_ok=True)
    top = lab.layout.guests / "db" if runs else IMAGES / "db"
    fleet.overlay(top, IMAGES / "base", "raw")
    domain = fleet.define("db", drive(top, form="qcow2"))
    if runs:
        domain.create()
        fleet.wait_until_listed({"db": SOURCE})
    before = fleet.content(SOURCE), fleet.content(DESTINATION)
    assert "with other content" in fleet.drain("r01", "--move-definitions", status=3)
    wait_for(lambda: not move_files(lab))
    assert list(fleet.copies("db")) == [SOURCE]
    assert (fleet.content(SOURCE), fleet.content(DESTINATION)) == before


@pytest.mark.long
@pytest.mark.slow
@pytest.mark.parametrize("runs", [False, True])
def test_a_copy_may_outlast_a_coordinator_and_the_limit_of_a_stall(lab, runs):
    fleet = LocalFleet(lab, hosts=(1, 2))
    fleet.raw("large", 130 * MIB, [(0, 130 * MIB)])
    domain = fleet.define("db", cdrom("large") if runs else drive("large"))
    if runs:
        domain.create()
        fleet.wait_until_listed({"db": SOURCE})
    digest = fleet.digest(SOURCE, "large")
    drain = lab.start_drain("r01", "--move-definitions", "--cap", "8Mbps")
    wait_for(lambda: fleet.unnamed_files(DESTINATION) + fleet.unnamed_files(THIRD))
    lab.command("strike", "kill", "coordinator")
    lab.command("undo")
    assert drain.wait(600) == 0
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("db")
    assert fleet.digest(host, "large") == digest
    assert "aborted" not in fleet.log(SOURCE)


@pytest.mark.long
def test_a_disk_stays_if_another_domain_needs_it_in_any_way(lab):
    fleet = LocalFleet(lab)
    fleet.raw("disk")
    fleet.define("db", drive("disk"))
    here, path, other = fleet.connection(SOURCE), IMAGES / "disk", IMAGES.parent / "other"
    (fleet.images(SOURCE).parent / "other").mkdir()

    def image(name, form, *options):
        fleet.tool(SOURCE, "qemu-img", "create", "-f", form, *options, other / name, "1M")
        return drive(other / name, form=form)

    def reason(definition, meanwhile=lambda domain: None):
        meanwhile(domain := here.defineXML(definition))
        found = json.loads(
            lab.gangway(
                "drain", "r01", "--move-definitions", "--dry-run", "--json", status=3
            ).stdout
        )
        domain.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA)
        return next(each["reason"] for each in found["definitions"] if each["guest"] == "db")

    def keep_only_in_a_snapshot(domain):
        domain.snapshotCreateXML("<domainsnapshot/>")
        here.defineXML(domain.XMLDesc().replace("other/over", "other/gone"))

    on_it = ("-b", path, "-F", "raw")
    as_json = json.dumps({"driver": "raw", "file": {"driver": "file", "filename": str(path)}})
    command_line = f"""<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
        <qemu:arg value='-drive'/><qemu:arg value='file={path}'/></qemu:commandline>"""
    volume = """<disk type='volume'><source pool='stopped' volume='a'/><target dev='vda'/></disk>"""
    here.storagePoolDefineXML(
        f"<pool type='dir'><name>stopped</name><target><path>{other}</path></target></pool>"
    )
    here.defineXML(xml("managed", more=NOVA))  # so that each dry run has the same status
    wait_for(lambda: "managed" in fleet.drain("r01", "--dry-run", "--json"))
    for definition in [
        xml("user", devices=volume),
        xml("user", devices=image("json", "qcow2", "-b", f"json:{as_json}", "-F", "raw")),
        xml("user", devices=image("qed", "qed", *on_it)),
        xml("user", devices=image("split", "qcow2", "-o", f"data_file={path}")),
        xml("user", more=command_line),
    ]:
        assert "the domain user" in reason(definition), definition
    (fleet.images(SOURCE).parent / "bound").mkdir()
    fleet.bind(SOURCE, IMAGES, IMAGES.parent / "bound")
    bound = image("by-mount", "qcow2", "-b", IMAGES.parent / "bound/disk", "-F", "raw")
    assert "the domain user" in reason(xml("user", devices=bound))
    overlay = xml("user", devices=image("over", "qcow2", *on_it))
    assert "the domain user" in reason(overlay, keep_only_in_a_snapshot)
    assert reason(xml("user")) == ""
