"""A host that has been taken over lays claim to what is another's. See docs/security.md."""

import contextlib
import hmac
import os
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from domains import TPM, Fleet, disk, xml
from gangway_lab import linux
from harness import needs_root, wait_for
from peer import Peer, message_types
from test_hostile_domains import HOSTILE, VICTIM, forge_saved_definition
from test_isolated_tenant import leader_without
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]

HONEST, SPARE = "r01-h02", "r02-h02"
UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def peer_in(lab, name, host):
    def connect():
        with open(f"/run/netns/{lab.hosts()[name]['netns']}") as network:
            linux.enter_network(network.fileno())
        return Peer(lab, name, host)

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(connect).result()


def signed_for(lab, host, kind, question):
    """That question as the coordinator would ask it: see ledger/rules/questions.h."""
    key = peer_in(lab, host, "control-1").call("CheckIn", "Registration")[0].host.answer_key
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


def note_on(lab, name):
    return lab.vms()[name]["last_error"]


def test_a_domain_gets_no_file_on_shared_storage_that_its_own_host_lacks(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.configure([SPARE], "guests", libvirt_uri="")
    nfs = lab.folder / "nfs"
    nfs.mkdir()
    for name in "own", "lost", "others":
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
    fleet.start(HONEST, "lost", devices=disk(nfs / "lost"))
    fleet.wait_until_listed({"own": VICTIM, "planted": HOSTILE, "lost": HONEST})
    truncating = serial.replace("'on'", "'off'")
    forge_saved_definition(lab, "planted", xml("planted", f"<uuid>{uuid}</uuid>", truncating))
    for host in HOSTILE, HONEST:
        fleet.cut_power(host)
    is_refused = lambda: "unless its own host can" in note_on(lab, "planted")
    wait_for(lambda: is_refused() or fleet.running().get("planted") == VICTIM)
    wait_for(lambda: fleet.running().get("lost") == VICTIM)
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
    ledger = peer_in(lab, host, "control-1")
    records = lambda: ledger.call("ListAssignments", "HostAssignments")[0].guests
    wait_for(lambda: any((r.definition.name, r.defined_by) == ("writer", host) for r in records()))
    fleet.cut_power(host)
    wait_for(lambda: fleet.running().get("writer") in {VICTIM, SPARE} - {host})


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
    fleet.drain("r01")
    found = {"size": fleet.copy(VICTIM, "moved").autostart, "moved": has_inherited("moved")}
    assert fleet.copy(VICTIM, "honest") == Copy("running", True, True)

    fleet.start(HOSTILE, "planted", f"<uuid>{uuids['planted']}</uuid>")
    wait_for(lambda: fleet.running().get("planted") == HOSTILE)
    forge_saved_definition(lab, "planted", heir("planted"))
    fleet.cut_power(HOSTILE)
    wait_for(lambda: fleet.running().get("planted") == VICTIM)
    found["planted"] = has_inherited("planted")
    assert found == dict.fromkeys(found, False)
    assert len(list(own.glob("gangway/left/*/precious"))) == 2
    assert len(list(own.glob("gangway/left/*_VARS.fd"))) == 2


class HostileMember:
    """Takes the place of a host's daemon. It says that it runs whatever it is asked about."""

    def __init__(self, lab, name):
        self.name, self.questions, self.known, self.is_own_word = name, [], [], False
        own = peer_in(lab, name, "control-1").call("CheckIn", "Registration")[0].host
        self._key = own.answer_key
        self.peer = peer_in(lab, name, leader_without(lab, name))
        self.peer.call("Join", address=own.address)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        with contextlib.suppress(OSError):
            while True:
                envelope, _ = self.peer.listen()
                if not envelope.method or not envelope.call:
                    continue
                body = b""
                if envelope.method == "AskLibvirtOnHost":
                    body = self._answer(self.peer.heard[envelope.method].question)
                self.peer.send("", body, call=envelope.call)

    def _answer(self, question):
        types, mac = message_types(), lambda key, text: hmac.digest(key, text, "sha256")
        self.questions.append(question.SerializeToString())
        answer = types["LibvirtAnswer"](lacks=dict.fromkeys(range(len(question.needs)), "is busy"))
        if not self.is_own_word or not question.uuids:
            return answer.SerializeToString()  # all that a leader could make up for this host
        uuids = {mac(each.encode(), b"alias")[:16].hex(): each for each in self.known}
        for index, alias in enumerate(question.uuids):
            answer.running.append(index)
            known = uuids.get(alias, alias).encode()
            answer.running_proofs.append(mac(known, b"is on " + self.name.encode())[:16])
        asked = types["AskLibvirt"](nonce=question.nonce, uuids=question.uuids)
        key = mac(self._key, asked.SerializeToString())
        answer.signature = mac(key, answer.SerializeToString())[:16]
        return answer.SerializeToString()


def test_a_host_can_neither_learn_of_a_lost_domain_nor_answer_for_another(lab):
    fleet = Fleet(lab)
    uuids = {name: fleet.start(HOSTILE, name).UUIDString() for name in ("web", "known")}
    fleet.wait_until_listed(dict.fromkeys(uuids, HOSTILE))
    liar = HostileMember(lab, SPARE)
    liar.known.append(uuids["known"])  # as a host that has once run it
    fleet.cut_power(HOSTILE)

    # An answer that the host has not signed is silence.
    wait_for(lambda: len(liar.questions) > 5 or fleet.copy(VICTIM, "web"))
    assert not fleet.copy(VICTIM, "web")
    wait_for(lambda: f"libvirt on {SPARE} to say" in note_on(lab, "web"))

    liar.is_own_word = True
    wait_for(lambda: fleet.running().get("web") == VICTIM)
    assert not any(uuids["web"].encode() in question for question in liar.questions)

    # The administrator is told who holds the other up, and overrides that once it is cut off.
    wait_for(lambda: f"{SPARE} to take it up" in note_on(lab, "known"))
    liar.peer.socket.shutdown(socket.SHUT_RDWR)
    wait_for(lambda: "gangway vm reboot known" in note_on(lab, "known"))
    lab.gangway("vm", "reboot", "known")
    wait_for(lambda: fleet.running().get("known") == VICTIM)


def test_a_host_cannot_ask_which_files_another_has(lab):
    fleet = Fleet(lab)
    fleet.start(HOSTILE, "web")
    fleet.wait_until_listed({"web": HOSTILE})
    leader = leader_without(lab, SPARE)
    # The coordinator asks whatever a host's domain needs, and the leader sees the answers.
    peer = peer_in(lab, "control-1", leader)
    needs = "file {}", "copy 1 {}", "base x/1 {}", "storage x {}", "storage local-x {}"
    answers = []
    for path in "/etc/passwd", "/etc/absent":
        question = {"hosts": [leader], "needs": [each.format(path) for each in needs]}
        question = signed_for(lab, leader, "AskLibvirt", question | {"timeout_ms": 60000})
        [answer] = peer.call("AskLibvirt", "LibvirtAnswers", **question)[0].answers
        assert not answer.error
        answers.append({index: text.replace(path, "") for index, text in answer.lacks.items()})
    assert answers[0] == answers[1]
