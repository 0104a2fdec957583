"""A host that has been taken over lays claim to what is another's. See docs/security.md."""

import hmac
import os
import re

import pytest
from domains import TPM, Fleet, disk, xml
from gangway_lab import linux
from harness import needs_root, wait_for
from peer import Peer, message_types
from test_hostile_domains import HOSTILE, VICTIM, forge_saved_definitions, reason_for_abort
from test_isolated_tenant import leader_without
from virt import Copy, move_files

pytestmark = [needs_root, pytest.mark.long]

HONEST, SPARE = "r01-h02", "r02-h02"
UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def signed_for(lab, host, kind, question):
    """That question as the coordinator would ask it: see ledger/rules/questions.h."""
    key = Peer(lab, host, "control-1").call("CheckIn", "Registration")[0].host.answer_key
    text = f"gangway.proto.{kind} ".encode() + message_types()[kind](**question).SerializeToString()
    nonce = os.urandom(8).hex()
    signature = hmac.digest(key, b"\0" + hmac.digest(nonce.encode(), text, "sha256"), "sha256")
    for_hosts = [int.from_bytes(signature[:8], "little")]
    return question | {"signatures": {"nonce": int(nonce, 16), "for_hosts": for_hosts}}


def cover(lab, host, path, other):
    """That daemon then finds the other file at that path."""
    pid = str(lab.hosts()[host]["pid"])
    linux.tool("nsenter", "-m", "-t", pid, "mount", "-n", "--bind", other, path)


def take_for_nfs(lab, host, folder):
    """Forges that daemon's table of mounts."""
    device, pid = folder.stat().st_dev, lab.hosts()[host]["pid"]
    mounts = lab.folder / "mounts"
    mounts.write_text(f"1 1 {os.major(device)}:{os.minor(device)} / / rw - nfs4 server:/ rw\n")
    cover(lab, host, f"/proc/{pid}/mountinfo", mounts)


def test_a_domain_gets_no_file_on_shared_storage_that_its_own_host_lacks(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.configure([SPARE], "guests", libvirt_uri="")
    nfs = lab.folder / "nfs"
    nfs.mkdir()
    for name in "own", "others":
        (nfs / name).write_text("precious" * 64)
    for host in HONEST, VICTIM:
        take_for_nfs(lab, host, nfs)
    (lab.folder / "decoy").write_text("imitated" * 64)
    cover(lab, HOSTILE, nfs / "others", lab.folder / "decoy")
    serial = f"<serial type='file'><source path='{nfs}/others' append='on'/></serial>"
    rng = f"<rng model='virtio'><backend model='random'>{nfs}/others</backend></rng>"
    fleet.start(HOSTILE, "writer", devices=serial)
    fleet.start(HOSTILE, "reader", devices=rng)
    fleet.start(HONEST, "own", devices=disk(nfs / "own"))
    fleet.wait_until_listed({"writer": HOSTILE, "reader": HOSTILE, "own": HONEST})

    lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
    for name in "writer", "reader":
        refusal = lambda: re.search(f"unless its own host can.*guest={name} ", fleet.log(HOSTILE))
        wait_for(lambda: refusal() or fleet.running().get(name) == VICTIM)
        assert refusal()
        fleet.domain(HOSTILE, name).destroy()
    fleet.wait_until_listed({"own": VICTIM})
    lab.gangway("drains", "watch")

    uuid = fleet.start(HOSTILE, "planted").UUIDString()
    truncating = xml("planted", f"<uuid>{uuid}</uuid>", serial.replace("'on'", "'off'"))
    forge_saved_definitions(lab, fleet, {"planted": truncating})
    fleet.wait_until_listed({"own": VICTIM, "planted": HOSTILE})
    lab.start_drain("r01")
    assert "unless its own host can" in reason_for_abort(fleet, "planted")
    assert (nfs / "others").read_text() == "precious" * 64


def test_an_honest_domain_keeps_its_files_on_shared_storage(lab):
    fleet = Fleet(lab, hosts=(2, 2), user="libvirt-qemu", ownership=True, tpms=True)
    server, nfs = HOSTILE, lab.folder / "nfs"
    nfs.mkdir()
    for name in "disk", "installer":
        (nfs / name).write_text("precious" * 64)
    for host in HONEST, VICTIM, SPARE:
        take_for_nfs(lab, host, nfs)
    read_only = disk(nfs / "installer").replace("</disk>", "<readonly/></disk>")
    fleet.start(server, "reader", devices=read_only)  # for its host that file is a local one
    fleet.start(HONEST, "writer", devices=disk(nfs / "disk"))
    fleet.wait_until_listed({"reader": server, "writer": HONEST})
    lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
    is_refused = lambda: "unless its own host can" in fleet.log(server)
    wait_for(lambda: is_refused() or fleet.running().get("reader") in (VICTIM, SPARE))
    assert not is_refused()
    lab.gangway("drains", "watch")

    # The host that it has left is retired, as docs/security.md says.
    host = fleet.running()["writer"]
    (nfs / ".gangway" / HONEST).unlink()
    lab.gangway("uncordon", "r01")
    fleet.drain(host)
    assert fleet.running()["writer"] != host


def test_a_domain_gets_neither_what_another_has_left_nor_any_size_that_it_names(lab):
    fleet = Fleet(lab, tpms=True)
    fleet.configure([SPARE], "guests", libvirt_uri="")
    own = lab.layout.host(VICTIM).libvirt / "lib/libvirt"
    uuids = {}
    for name in "moved", "planted":
        domain = fleet.connection(VICTIM).defineXML(xml(name, devices=TPM).replace("</os>", UEFI))
        domain.create()
        fleet.wait_until_listed({name: VICTIM})
        uuids[name] = domain.UUIDString()
        domain.destroy()
        fleet.wait_until_listed({})
        domain.undefineFlags(8 | 64)  # it keeps its variables and its TPM, as one that has left
        (own / "swtpm" / uuids[name] / "precious").touch()
        with open(own / f"qemu/nvram/{name}_VARS.fd", "r+b") as variables:
            variables.seek(-8, os.SEEK_END)
            variables.write(b"precious")

    def has_inherited(name):
        variables = own / f"qemu/nvram/{name}_VARS.fd"
        return (own / "swtpm" / uuids[name] / "precious").exists() or (
            variables.exists() and variables.read_bytes().endswith(b"precious")
        )

    heir = lambda name: xml(name, f"<uuid>{uuids[name]}</uuid>", TPM).replace("</os>", UEFI)
    fleet.start(HOSTILE, "moved", f"<uuid>{uuids['moved']}</uuid>", autostart=True)
    fleet.connection(HOSTILE).defineXML(heir("moved").replace(">32<", ">1048576<"))  # next boot
    fleet.start(HOSTILE, "honest", autostart=True)
    fleet.wait_until_listed({"moved": HOSTILE, "honest": HOSTILE})
    for options in ["--dry-run"], []:
        assert "of its next boot" in " ".join(fleet.drain("r01", *options, status=3).split())
    assert fleet.copies("moved") == {HOSTILE: Copy("running", True, True)}
    fleet.connection(HOSTILE).defineXML(heir("moved"))
    wait_for(lambda: lab.start_drain("r01", "--dry-run").wait(60) == 0)
    fleet.drain("r01")
    found = {"moved": has_inherited("moved")}
    for name in "moved", "honest":
        assert fleet.copy(VICTIM, name) == Copy("running", True, True)

    fleet.start(HOSTILE, "planted", f"<uuid>{uuids['planted']}</uuid>")
    forge_saved_definitions(lab, fleet, {"planted": heir("planted")})
    wait_for(lambda: fleet.running().get("planted") == HOSTILE)
    fleet.drain("r01")
    wait_for(lambda: not move_files(lab))
    fleet.domain(VICTIM, "planted").destroy()
    fleet.domain(VICTIM, "planted").create()
    found["planted"] = has_inherited("planted")
    assert found == dict.fromkeys(found, False)
    assert len(list(own.glob("gangway/left/*/precious"))) == 2
    assert len(list(own.glob("gangway/left/*_VARS.fd"))) == 2


def test_a_host_cannot_ask_which_files_another_has(lab):
    fleet = Fleet(lab)
    fleet.start(HOSTILE, "web")
    fleet.wait_until_listed({"web": HOSTILE})
    leader = leader_without(lab, SPARE)
    # The coordinator asks whatever a host's domain needs, and the leader sees the answers.
    peer = Peer(lab, "control-1", leader)
    needs = "file {}", "copy 1 {}", "base x/1 {}", "storage x {}", "storage local-x {}"
    answers = []
    for path in "/etc/passwd", "/etc/absent":
        question = {"hosts": [leader], "needs": [each.format(path) for each in needs]}
        question = signed_for(lab, leader, "AskLibvirt", question | {"timeout_ms": 60000})
        [answer] = peer.call("AskLibvirt", "LibvirtAnswers", **question)[0].answers
        assert not answer.error
        answers.append({index: text.replace(path, "") for index, text in answer.lacks.items()})
    assert answers[0] == answers[1]
