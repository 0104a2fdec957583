"""A host that has been taken over writes its domains' XML. See docs/security.md."""

import contextlib
import json
import os
import re
import shlex
import socket
import struct
import threading
from pathlib import Path
from xml.etree import ElementTree

import gangway_lab.linux
import libvirt
import pytest
from domains import Fleet, disk, xml
from harness import etcdctl_command, needs_root, wait_for
from peer import message_types
from test_domain_hooks import gate_in
from virt import Copy

pytestmark = needs_root

HOSTILE, VICTIM = "r01-h01", "r02-h01"
RUNNING = Copy("running", True, False)
PRECIOUS = "/var/lib/libvirt/images/neighbour.img"  # on the victim's own disk
ROOM = f"<description>{'x' * 400}</description>"  # for a lie of the same length
QEMU = "xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'"
BEGIN = 302  # the procedure of libvirt's RPC that returns the XML for a migration
CALL_WITH_FDS = struct.pack(">I", 4)  # a type of its messages


def attacks(folder):
    """By name: elements of <domain>, devices, and what the refusal names."""
    program = folder / "program"
    program.write_text(f'#!/bin/sh\n: >{PRECIOUS}\nexec /usr/bin/qemu-system-x86_64 "$@"\n')
    program.chmod(0o755)
    (folder / "link").symlink_to(PRECIOUS)
    serial = "<serial type='file'><source {}/></serial>".format
    script = f"<interface type='ethernet'><script path='{program}'/></interface>"
    arguments = (
        f"<q:commandline {QEMU}><q:arg value='-D'/><q:arg value='{PRECIOUS}'/></q:commandline>"
    )
    label = "<seclabel type='static' model='dac'><label>+0:+0</label></seclabel>"
    disguised = serial(f"xmlns:x='x' x:path='{PRECIOUS[1:]}' path='{folder}/log'")
    outside = "../../../../images/neighbour.img"  # libvirt would put a socket in its place
    channel = f"<channel type='unix'><target type='virtio' name='{outside}'/></channel>"
    option = f"<sysinfo type='fwcfg'><entry name='opt/x'>,file={PRECIOUS}</entry></sysinfo>"
    return {
        "emulator": ("", f"<emulator>{program}</emulator>", f"run {program}"),
        "arguments": (arguments, "", "use domain/q:commandline"),
        "label": (label, "", "use domain/seclabel[static]"),
        "script": ("", script, "use devices/interface[ethernet]"),
        "disk": ("", disk(PRECIOUS), f"write {PRECIOUS}"),
        "serial": ("", serial(f"path='{PRECIOUS[1:]}'"), f"write {PRECIOUS[1:]}"),
        "link": ("", serial(f"path='{folder}/link'"), f"write {folder}/link"),
        "disguised": ("", disguised, "use source/@x:path"),
        "channel": ("", channel, "use target/@name"),
        "option": (option, "", "use entry/text()"),
    }


@pytest.fixture
def fleet(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.configure(["r02-h02"], "guests", libvirt_uri="")  # it only keeps replicas
    precious = lab.layout.host(VICTIM).libvirt / PRECIOUS.removeprefix("/var/")
    precious.parent.mkdir(exist_ok=True)
    precious.write_text("precious" * 64)
    yield fleet
    assert precious.read_text() == "precious" * 64


class LyingLibvirt:
    """A socket in front of libvirtd's. `lie` changes the replies that begin a migration."""

    def __init__(self, uri, path, lie):
        self._real, self._lie = uri.partition("socket=")[2], lie
        self._listener = socket.create_server(str(path), family=socket.AF_UNIX)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            client, real = self._listener.accept()[0], socket.socket(socket.AF_UNIX)
            real.connect(self._real)
            for ends in ((client, real), (real, client)):
                threading.Thread(target=self._relay, args=ends, daemon=True).start()

    def _relay(self, source, sink):
        with contextlib.suppress(OSError):
            while head := source.recv(16, socket.MSG_WAITALL):
                length, _, _, procedure = struct.unpack(">4I", head)
                body = source.recv(length - 16, socket.MSG_WAITALL)
                sink.sendall(head + (self._lie(body) if procedure == BEGIN else body))
                # Each descriptor that a call passes follows it, with one byte.
                passed = struct.unpack_from(">I", body, 12)[0] if body[:4] == CALL_WITH_FDS else 0
                for _ in range(passed):
                    byte, descriptors, *_ = socket.recv_fds(source, 1, 1)
                    socket.send_fds(sink, [byte], descriptors)
                    os.close(*descriptors)
            sink.shutdown(socket.SHUT_RDWR)


def forge_saved_definitions(lab, fleet, forged):
    """Each later move of those domains has that XML in the store, as if its source had sent it."""
    for name, text in forged.items():
        saved = {"xml": text.encode(), "xml_bytes": len(text), "persistent": True}
        message = message_types()["SavedDomain"](author=HOSTILE, **saved)
        (lab.folder / f"forged-{name}").write_bytes(message.SerializeToString())
    file, etcdctl = f"{lab.folder}/forged-$GANGWAY_GUEST", shlex.join(etcdctl_command(lab))
    key = f"$({etcdctl} get --keys-only --prefix '~'/domains/$GANGWAY_GUEST-)"
    put = f"[ ! -e {file} ] || {etcdctl} put {key} <{file}"
    fleet.configure([HOSTILE], "hooks", before_move=["sh", "-c", put])


def reason_for_abort(fleet, name):
    return wait_for(lambda: re.search(f"aborted.*guest={name} ", fleet.log(HOSTILE)))[0]


@contextlib.contextmanager
def after_the_plan(lab, *names):
    """Starts a drain, and holds those moves. Only their destination can refuse what changes now."""
    lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
    wait_for(lambda: all((lab.folder / f"at-gate-{name}").exists() for name in names))
    yield
    (lab.folder / "open").touch()


@pytest.mark.long
def test_a_host_lies_in_the_xml_of_a_move(lab, fleet):
    cases = attacks(lab.layout.guests)

    def lie(reply):
        for name, (more, devices, _) in cases.items():
            if f"<name>{name}</name>".encode() in reply:
                lied = reply.replace(ROOM.encode(), more.ljust(len(ROOM) - len(devices)).encode())
                return lied.replace(b"<devices>", f"<devices>{devices}".encode()).replace(
                    b"<emulator>/usr/bin/qemu-system-x86_64</emulator>", b" " * 48
                )
        return reply

    LyingLibvirt(fleet.uris[HOSTILE], lab.layout.host(HOSTILE).libvirt_run / "liar", lie)
    fleet.configure([HOSTILE], "guests", libvirt_uri="qemu+unix:///system?socket=/run/liar")
    for name in [*cases, "honest"]:
        fleet.start(HOSTILE, name, ROOM)
    fleet.wait_until_listed(dict.fromkeys([*cases, "honest"], HOSTILE))

    drain = lab.start_drain("r01")
    for _, _, refused in cases.values():
        wait_for(lambda: f"does not let it {refused}" in fleet.log(HOSTILE) or drain.poll() == 0)
    wait_for(lambda: fleet.copies("honest") == {VICTIM: RUNNING})
    assert [each.name() for each in fleet.connection(VICTIM).listAllDomains()] == ["honest"]


@pytest.mark.long
def test_a_host_forges_the_definitions_of_its_moves(lab, fleet):
    cases = attacks(lab.layout.guests)
    neighbour = fleet.start(VICTIM, "neighbour")
    before, its_uuid = (
        neighbour.ID(),
        neighbour.XMLDesc(2),
    ), f"<uuid>{neighbour.UUIDString()}</uuid>"
    uuids = {name: fleet.start(HOSTILE, name).UUIDString() for name in [*cases, "uuid", "name"]}
    forged = {
        name: (xml(name, f"<uuid>{uuids[name]}</uuid>{more}", devices), refused)
        for name, (more, devices, refused) in cases.items()
    }
    forged["uuid"] = xml("neighbour", its_uuid), "another domain"
    forged["name"] = xml("neighbour", f"<uuid>{uuids['name']}</uuid>"), "is already defined"
    forge_saved_definitions(lab, fleet, {name: text for name, (text, _) in forged.items()})
    fleet.wait_until_listed(dict.fromkeys(uuids, HOSTILE) | {"neighbour": VICTIM})
    fleet.start(HOSTILE, "twin", its_uuid)

    drain = lab.start_drain("r01")
    for name, (_, refused) in forged.items():
        assert refused in reason_for_abort(fleet, name)
    assert drain.wait(300) == 3
    defined = lambda: [each.name() for each in fleet.connection(VICTIM).listAllDomains()]
    wait_for(lambda: defined() == ["neighbour"])
    assert (neighbour.ID(), neighbour.XMLDesc(2)) == before
    assert fleet.copies("twin") == {HOSTILE: RUNNING}


def test_a_forged_definition_in_an_honest_move_is_never_defined(lab, fleet):
    uuid = fleet.start(HOSTILE, "web", autostart=True).UUIDString()
    _, devices, refused = attacks(lab.layout.guests)["emulator"]
    forge_saved_definitions(lab, fleet, {"web": xml("web", f"<uuid>{uuid}</uuid>", devices)})
    fleet.wait_until_listed({"web": HOSTILE})
    lab.start_drain("r01")
    assert refused in reason_for_abort(fleet, "web")
    assert not (lab.layout.host(VICTIM).libvirt / "etc/qemu/web.xml").exists()
    wait_for(lambda: fleet.copies("web") == {HOSTILE: Copy("running", True, True)})


@pytest.mark.long
def test_what_virt_install_makes_moves_and_the_rest_needs_leave(lab, fleet):
    image = lab.layout.guests / "image"
    gangway_lab.linux.tool("qemu-img", "create", "-f", "qcow2", image, "1M")
    made = (Path(__file__).parent / "virt-install.xml").read_text()
    definition = ElementTree.fromstring(made.replace("/mnt/shared/image", str(image)))
    if "spice" not in fleet.connection(HOSTILE).getDomainCapabilities():  # a package of its own
        devices = definition.find("devices")
        devices[:] = [each for each in devices if "spice" not in each.get("type", "")]
    fleet.connection(HOSTILE).defineXML(ElementTree.tostring(definition, "unicode")).create()
    fleet.start(HOSTILE, "slirp", devices="<interface type='user'/>")
    fleet.wait_until_listed({"ordinary": HOSTILE, "slirp": HOSTILE})

    plan = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))
    refused = {move["guest"]: move["refused"] for move in plan["moves"]}
    assert refused["ordinary"] == ""
    assert "use devices/interface[user] (add that to its guests.allow)" in refused["slirp"]
    fleet.configure([VICTIM], "guests", allow=[str(image), "devices/interface[user]"])
    fleet.drain("r01")
    assert fleet.copies("ordinary") == fleet.copies("slirp") == {VICTIM: RUNNING}


@pytest.mark.long
def test_a_domain_takes_neither_the_definition_nor_the_disk_of_another(lab, fleet):
    image = lab.layout.guests / "stopped.img"
    image.write_text("precious" * 64)
    fleet.configure([HOSTILE], "hooks", timeout="45s", before_move=["sh", "-c", gate_in(lab)])
    stopped = fleet.connection(VICTIM).defineXML(xml("stopped", ROOM))
    serial = f"<serial type='file'><source path='{image}' append='on'/></serial>"
    rng = f"<rng model='virtio'><backend model='random'>{image}</backend></rng>"
    fleet.start(HOSTILE, "writer", devices=serial)
    fleet.start(HOSTILE, "reader", devices=rng)
    fleet.start(HOSTILE, "stopped", f"<uuid>{stopped.UUIDString()}</uuid>")
    fleet.wait_until_listed(dict.fromkeys(["writer", "reader", "stopped"], HOSTILE))

    plan = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))
    assert '"replace-definitions"' in {m["guest"]: m["refused"] for m in plan["moves"]}["stopped"]
    with after_the_plan(lab, "writer", "reader"):
        stopped.attachDeviceFlags(disk(image), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    for name in "writer", "reader":
        refusal = f"is a disk of this host's domain stopped.*guest={name} "
        wait_for(lambda: re.search(refusal, fleet.log(HOSTILE)))
        fleet.domain(HOSTILE, name).destroy()
    lab.gangway("drains", "watch", status=3)
    assert ROOM in stopped.XMLDesc(2) and not stopped.isActive()

    # A site that defines its domains on several hosts says so.
    fleet.configure([VICTIM], "guests", allow=["replace-definitions"])
    fleet.drain("r01")
    assert fleet.copies("stopped") == {VICTIM: RUNNING}


@pytest.mark.long
def test_a_domain_takes_neither_a_stopped_neighbours_local_disk_nor_its_variables(lab):
    fleet = Fleet(lab, user="libvirt-qemu", ownership=True)
    fleet.configure(["r02-h02"], "guests", libvirt_uri="")
    fleet.configure([VICTIM], "guests", allow=[str(lab.layout.guests), str(Path(PRECIOUS).parent)])
    fleet.configure([HOSTILE], "hooks", timeout="45s", before_move=["sh", "-c", gate_in(lab)])
    files = []
    for host in VICTIM, HOSTILE:
        file = lab.layout.host(host).libvirt / PRECIOUS.removeprefix("/var/")
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(bytes(512))
        files.append(file)
    overlay = lab.layout.guests / "overlay"
    gangway_lab.linux.tool(
        "qemu-img", "create", "-f", "qcow2", "-u", "-b", PRECIOUS, "-F", "raw", overlay, "512"
    )
    uefi = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
        <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""
    neighbour = fleet.connection(VICTIM).defineXML(
        xml("heir", devices=disk(PRECIOUS)).replace("</os>", uefi)
    )
    neighbour.create()
    fleet.wait_until_listed({"heir": VICTIM})
    neighbour.destroy()
    fleet.wait_until_listed({})
    neighbour.rename("renamed")  # it keeps its file of variables
    renamed = fleet.domain(VICTIM, "renamed").XMLDesc(2)
    neighbour.undefineFlags(libvirt.VIR_DOMAIN_UNDEFINE_KEEP_NVRAM)
    fleet.connection(HOSTILE).defineXML(xml("heir").replace("</os>", uefi)).create()
    fleet.start(HOSTILE, "reader", devices=disk(overlay).replace("'raw'", "'qcow2'"))
    fleet.wait_until_listed({"heir": HOSTILE, "reader": HOSTILE})

    with after_the_plan(lab, "heir", "reader"):
        files[0].write_bytes(b"precious" * 64)
        fleet.connection(VICTIM).defineXML(renamed)
    # An honest source finds that the content differs, but only after the victim has opened it.
    outcome = lambda name: re.search(
        f"(this host's domain renamed|has other content).*guest={name} ", fleet.log(HOSTILE)
    )
    for name in "heir", "reader":
        wait_for(lambda: outcome(name) or fleet.running().get(name) == VICTIM)
        assert outcome(name) and "renamed" in outcome(name)[1]

    lab.gangway("drains", "watch", status=3)
    files[0].write_bytes(files[1].read_bytes())
    fleet.configure([VICTIM], "guests", allow=[str(lab.layout.guests), PRECIOUS])  # a template
    said = fleet.drain("r01", status=3)
    assert fleet.running()["reader"] == VICTIM, said
