"""Nothing that an owner writes into a domain's name or metadata is taken for a path or a fact, or
harms a neighbour."""

import json
import subprocess

import libvirt
import pytest
from domains import Fleet, xml
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, SOURCE, LocalFleet, drive
from test_domain_devices import UEFI
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]

NVRAM = "/var/lib/libvirt/qemu/nvram"
MARKER = b"a marker that is no tenant's"
LIVE_AND_CONFIG = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG


def metadata(*texts):
    elements = (f"<t:n{i} xmlns:t='urn:t{i}'>{text}</t:n{i}>" for i, text in enumerate(texts))
    return f"<metadata>{''.join(elements)}</metadata>"


def metadata_of(domain):
    text = domain.XMLDesc()
    return text[text.index("<metadata>") : text.rindex("</metadata>")]


def test_metadata_names_no_file_and_keeps_no_neighbour_out(lab):
    fleet = LocalFleet(lab)
    fleet.raw("db.raw")
    (fleet.images(SOURCE) / "marker").write_bytes(MARKER)
    content = fleet.digest(SOURCE, "db.raw")
    plain = {name: xml(name).replace("</os>", UEFI) for name in ("shop", "bank")}
    plain["db"] = xml("db", devices=drive("db.raw"))
    plain["idle"] = xml("idle")
    neighbours = "".join(plain.values()) + xml("other", devices=drive("marker"))
    # If a line of this is cut out, the rest becomes the domain's own elements.
    hidden = f"</t:n3></metadata><os><nvram>{IMAGES}/marker</nvram></os><metadata><t:n3>"
    text = metadata(
        neighbours,
        f"<![CDATA[{neighbours}<currentMemory>1</currentMemory>]]>",
        "".join(f"<a socket='{NVRAM}/{name}_VARS.fd'/>" for name in plain),
        f"<!--<currentMemory--><![CDATA[\n -->{hidden}<![CDATA[ ]]>",
    )
    written = {}
    for name, definition in plain.items():
        host = fleet.connection(DESTINATION if name == "idle" else SOURCE)
        domain = host.defineXML(definition.replace("<memory ", text + "<memory "))
        written[name] = metadata_of(domain)
        if name != "db":
            domain.create()
    fleet.wait_until_listed({"shop": SOURCE, "bank": SOURCE, "idle": DESTINATION})

    fleet.drain("r01", "--move-definitions", "--dry-run")
    fleet.move()

    wait_for(lambda: not move_files(lab))
    for name in plain:
        assert list(fleet.copies(name)) == [DESTINATION]
        assert metadata_of(fleet.domain(DESTINATION, name)) == written[name]
    assert fleet.content(DESTINATION) == {"db.raw": content}
    assert (fleet.images(SOURCE) / "marker").read_bytes() == MARKER
    for file in (lab.layout.host(DESTINATION).libvirt / "lib/libvirt/qemu/nvram").glob("*.fd"):
        assert MARKER not in file.read_bytes()


def test_no_name_and_no_size_of_metadata_silences_a_host(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    fleet.connection(SOURCE).defineXML(xml("old"))
    rename = ["virsh", "-qc", fleet.uris[SOURCE], "domrename", "old", "Büro".encode("latin-1")]
    subprocess.run(rename, check=True)
    fleet.start(SOURCE, "many", metadata("<a/>" * 21_000))
    huge = fleet.start(SOURCE, "huge")
    for i in range(2):  # libvirt cannot send more than 4 MiB
        text, kind = f"<a>{'x' * (2 << 20)}</a>", libvirt.VIR_DOMAIN_METADATA_ELEMENT
        huge.setMetadata(kind, text, "t", f"urn:t{i}", LIVE_AND_CONFIG)
    fleet.restart([SOURCE])
    fleet.wait_until_listed({"many": SOURCE, "huge": SOURCE})
    wait_for(lambda: "shorten its metadata" in lab.vms().get("huge", {}).get("unmovable", ""))
    plan = lab.gangway("drain", "r01", "--dry-run", "--max-pause", "60s", status=3).stdout
    assert "shorten its metadata" in plan

    huge.destroy()
    wait_for(lambda: fleet.running() == {"many": SOURCE})
    fleet.drain("r01")
    assert fleet.copy(DESTINATION, "many").state == "running"


def test_a_domain_that_takes_its_neighbours_listed_name_takes_nothing_else(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    own = fleet.start(SOURCE, "My DB")
    (name,) = wait_for(lab.vms)
    other = fleet.start(SOURCE, name)
    wait_for(lambda: len(lab.vms()) == 2)
    states = lambda: {vm["uuid"]: vm["state"] for vm in lab.vms().values()}
    for still, running in (own, other), (other, own):
        still.suspend()
        expected = {still.UUIDString(): "suspended", running.UUIDString(): "running"}
        wait_for(lambda: states() == expected)
        still.resume()

    for vm in json.loads(lab.gangway("vm", "list", "--json").stdout):
        lab.gangway("vm", "label", vm["name"], "--tenant", f"of-{vm['uuid']}")
    for domain in own, other:
        assert f'tenant="of-{domain.UUIDString()}"' in domain.XMLDesc()
