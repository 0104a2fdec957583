"""A domain's newest definition follows it, and Gangway keeps whatever it replaces."""

import contextlib
import json
import shutil
import tomllib
from pathlib import Path
from xml.etree import ElementTree

import libvirt
import pytest
from domains import Fleet, disk, xml
from gangway_lab import linux, tables
from harness import etcdctl, execute, needs_root, paused_in_a_drain, wait_for
from test_domain_arrivals import drain_held, keep_writers_out, start
from test_wrong_store import (
    CONTROL,
    await_check_ins,
    await_marks,
    disputing,
    exchange_store,
    status,
)
from virt import Copy, has_no_job, incoming_qemus_held, move_files, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

A, A2, B, B2 = "r01-h01", "r01-h02", "r02-h01", "r02-h02"
INACTIVE = libvirt.VIR_DOMAIN_XML_INACTIVE
UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS.fd'/></os>"""
BOOT_ENTRY = b"a boot entry of this guest"


def qcow2(lab, name):
    file = lab.layout.guests / name
    linux.tool("qemu-img", "create", "-f", "qcow2", file, "8M")
    return disk(file).replace("raw", "qcow2")


def disk_of(domain, flags=0):
    source = ElementTree.fromstring(domain.XMLDesc(flags)).find("devices/disk/source")
    return Path(source.get("file")).name


def put_overlay(lab, domain, folder="."):
    overlay = lab.layout.guests / folder / f"{domain.name()}-overlay.qcow2"
    overlay.parent.mkdir(exist_ok=True)
    domain.snapshotCreateXML(
        f"""<domainsnapshot><disks><disk name='vda' snapshot='external'>
        <source file='{overlay}'/></disk></disks></domainsnapshot>""",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
    )
    return overlay.name


def state_dir(lab, host):
    return lab.layout.host(host).libvirt / "lib/libvirt"


def events(lab, kind, guest):
    return [event for event in lab.events(guest) if event["kind"] == kind]


def variables_of(lab, host, name):
    return state_dir(lab, host) / f"qemu/nvram/{name}_VARS.fd"


def start_with_uefi(lab, fleet, name):
    """It stays suspended, so that the firmware does not tidy the entry away."""
    variables = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    variables[0xC000 : 0xC000 + len(BOOT_ENTRY)] = BOOT_ENTRY
    variables_of(lab, A, name).parent.mkdir(parents=True, exist_ok=True)
    variables_of(lab, A, name).write_bytes(variables)
    definition = xml(name).replace("</os>", UEFI).replace(">32<", ">128<")
    fleet.connection(A).defineXML(definition).createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)


def allow_replacing(lab, fleet, hosts):
    allowed = tomllib.loads(lab.layout.host(A).config.read_text())["guests"].get("allow", [])
    fleet.configure(hosts, "guests", allow=[*allowed, "replace-definitions"])


def test_checkpoints_follow_a_domain_and_its_source_keeps_a_copy(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    domain = fleet.start(A, "db", devices=qcow2(lab, "db.qcow2"))
    for day in ("monday", "tuesday"):
        domain.checkpointCreateXML(f"<domaincheckpoint><name>{day}</name></domaincheckpoint>")
    fleet.wait_until_listed({"db": A})

    fleet.drain("r01")
    (copy,) = (state_dir(lab, A) / "gangway" / domain.UUIDString()).iterdir()
    assert "db.qcow2" in (copy / "domain.xml").read_text()
    assert "tuesday" in (copy / "checkpoint-0002.xml").read_text()
    assert copy.name in fleet.log(A)
    assert not events(lab, "undefined", "db")

    lab.gangway("uncordon", "r01")
    fleet.drain("r02")
    domain = fleet.domain(fleet.running()["db"], "db")
    assert domain.checkpointLookupByName("tuesday").getParent().getName() == "monday"
    domain.backupBegin("<domainbackup><incremental>monday</incremental></domainbackup>", None)
    wait_for(lambda: has_no_job(domain))
    done = domain.jobStats(libvirt.VIR_DOMAIN_JOB_STATS_COMPLETED)
    assert done["type"] == libvirt.VIR_DOMAIN_JOB_COMPLETED
    domain.checkpointCreateXML("<domaincheckpoint><name>wednesday</name></domaincheckpoint>")
    assert domain.checkpointLookupByName("wednesday").getParent().getName() == "tuesday"


def test_a_suspended_domain_takes_its_firmware_variables_along(lab):
    fleet = Fleet(lab)
    start_with_uefi(lab, fleet, "uefi")
    fleet.wait_until_listed({"uefi": A})
    fleet.drain("r01")
    assert BOOT_ENTRY in variables_of(lab, fleet.running()["uefi"], "uefi").read_bytes()


def test_a_hosts_old_definition_and_managed_save_are_set_aside(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    allow_replacing(lab, fleet, [B, B2])
    old = {
        name: fleet.connection(B).defineXML(xml(name, devices=qcow2(lab, name))).XMLDesc()
        for name in ("saved", "transient")
    }
    fleet.connection(B2).defineXML(old["transient"])
    for host in (B, B2):
        fleet.connection(host).defineXML(old["saved"]).create()
        fleet.wait_until_listed({"saved": host})
        fleet.domain(host, "saved").managedSave()
        fleet.wait_until_listed({})
    fleet.connection(A).defineXML(old["saved"]).create()
    overlay = put_overlay(lab, fleet.connection(A).createXML(old["transient"]))
    fleet.wait_until_listed({"saved": A, "transient": A})

    fleet.drain("r01")
    host = fleet.running()["saved"]
    assert not fleet.domain(host, "saved").hasManagedSaveImage()
    (image,) = (state_dir(lab, host) / "qemu/save").iterdir()
    assert image.name in wait_for(lambda: events(lab, "redefined", "saved"))[0]["text"]
    host = fleet.running()["transient"]
    assert fleet.copy(host, "transient") == Copy("running", True, False)
    assert disk_of(fleet.domain(host, "transient")) == overlay
    wait_for(lambda: not move_files(lab))
    fleet.domain(host, "transient").destroy()
    fleet.domain(host, "transient").create()
    assert disk_of(fleet.domain(host, "transient")) == overlay


def test_an_edit_in_the_pause_follows_the_domain(lab):
    fleet = Fleet(lab)
    spec = {"seed": 1, "name": "web", "number": 1, "vms": {"name": "web", "memory": 32 << 20}}
    lab.layout.guest_spec("web").write_text(
        json.dumps(spec | {"log": str(lab.layout.guest_log("web"))})
    )
    edited = (
        fleet.start(A, "web").XMLDesc(INACTIVE).replace("</name>", "</name><title>new</title>", 1)
    )
    fleet.wait_until_listed({"web": A})
    with paused_in_a_drain(lab, "web"):
        fleet.connection(A).defineXML(edited)
    (host,) = fleet.copies("web")
    assert "<title>new" in fleet.domain(host, "web").XMLDesc(INACTIVE)


def test_a_domain_that_came_back_from_a_handover_stays_defined_when_it_stops(lab):
    fleet = Fleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    volume = lab.layout.guests / "volume"
    volume.write_bytes(bytes(1 << 20))
    domain = start(lab, fleet, "db", devices=disk(volume), autostart=True)
    with contextlib.ExitStack() as later_attempts:
        with open(volume) as holder:
            with drain_held(lab, "db", "paused") as (drain, _, destination):
                keep_writers_out(holder)
                later_attempts.enter_context(incoming_qemus_held(lab))
            wait_for(lambda: "it goes back to its source" in fleet.log(destination))
        wait_for(lambda: fleet.copy(A, "db").state == "running")
        lab.gangway("drains", "cancel")
    drain.wait(300)
    wait_for(lambda: fleet.copies("db") == {A: Copy("running", True, True)})

    domain.destroy()
    wait_for(lambda: not move_files(lab) and not fleet.running())
    assert fleet.copies("db") == {A: Copy("shut off", True, True)}


def test_an_accepted_backup_learns_from_libvirt_and_overwrites_nothing(lab):
    fleet = Fleet(lab)
    domains = {name: fleet.start(A, name) for name in ("edited", "restarted", "gone")}
    fleet.wait_until_listed(dict.fromkeys(domains, A))
    exchange_store(lab, save_as="backup", put_back="backup")

    def edit(name):
        old = domains[name].XMLDesc(INACTIVE)
        return fleet.connection(A).defineXML(old.replace("</name>", "</name><title>new</title>", 1))

    edit("edited")
    for name in ("restarted", "gone"):
        domains[name].destroy()
    domains["gone"].undefine()
    wait_for(lambda: list(lab.vms()) == ["edited"])
    edit("restarted").create()
    wait_for(lambda: fleet.running() == {"edited": A, "restarted": A})
    await_marks(lab)

    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.gangway("store", "accept", status(lab)["store_id"])
    wait_for(lambda: "gone" not in lab.vms() and fleet.running() == {"edited": A, "restarted": A})
    wait_for(lambda: all(host["live"] for host in status(lab)["hosts"]))
    await_check_ins(lab)
    fleet.drain("r01")
    assert not fleet.copies("gone")
    for name, host in fleet.running().items():
        assert host != A and "<title>new" in fleet.domain(host, name).XMLDesc(INACTIVE)


def test_a_renamed_host_ends_none_of_its_domains(lab):
    fleet = Fleet(lab)
    fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    before = qemu_processes(lab, "db")
    folder, file, name = lab.layout.certificates, lab.layout.host(A).config, "r01-h09"
    execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "r01", name)
    config = tomllib.loads(file.read_text()) | {"name": name}
    config["tls"] |= {
        "certificate": str(folder / f"{name}.pem"),
        "key": str(folder / f"{name}.key"),
    }
    file.write_text(tables.dumps(config))
    lab.command("strike", "kill", A)
    lab.command("undo", "kill")
    wait_for(lambda: fleet.running() == {"db": name})
    assert qemu_processes(lab, "db") == before
    assert fleet.copy(A, "db") == Copy("running", True, False)


def test_a_host_that_has_lost_its_data_does_not_destroy_a_namesake(lab):
    fleet = Fleet(lab)
    fleet.start(A, "dns")
    fleet.wait_until_listed({"dns": A})
    fleet.start(B, "dns")
    wait_for(lambda: len(fleet.running()) == 2)
    for host in (A, B, B2):
        lab.command("strike", "kill", host)
        for entry in Path(lab.hosts()[host]["data_dir"]).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
        shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
    lab.command("undo", "power-loss")
    lab.command("undo", "kill", B)
    wait_for(lambda: fleet.running() == {"dns": B})
    lab.command("undo")
    wait_for(lambda: sorted(fleet.running().values()) == [A, B])


@pytest.mark.known_issue
@pytest.mark.slow
@pytest.mark.xfail(reason="nothing removes a saved definition")
def test_the_store_drops_the_definition_of_a_deleted_domain(lab):
    fleet = Fleet(lab)
    fleet.start("r01-h01", "web")
    fleet.wait_until_listed({"web": "r01-h01"})
    fleet.drain("r01")
    domain = fleet.domain(fleet.wait_until_at_rest("web", Copy("running", True, False)), "web")
    domain.destroy()
    domain.undefine()
    wait_for(lambda: not etcdctl(lab, "get", "--prefix", "--keys-only", "~/domains/").split(), 30)
