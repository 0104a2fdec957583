"""What others do to a domain, or to the store, while an end of its move has not settled."""

import contextlib

import libvirt
import pytest
from domains import Fleet, xml
from harness import needs_root, wait_for
from last_rounds import as_the_pause_begins
from test_commands import ask
from test_domain_arrivals import SOURCE, boots, drain_held, handed_over, start
from test_held_copies import empty_run_dir, resumes_on
from test_wrong_store import await_check_ins, await_marks, disputing, exchange_store
from virt import FENCED, Copy, move_files, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

DESTINATIONS = "r02-h01", "r02-h02"
LIVE = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED
WITH_DEFINITION = libvirt.VIR_MIGRATE_PERSIST_DEST | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE


def start_when_settled(domain):
    """As `virsh start`, which is refused while its host has a move file."""

    def has_started():
        with contextlib.suppress(libvirt.libvirtError):
            return domain.create() == 0

    wait_for(has_started)
    return domain


def arrive_without_a_daemon(fleet, name):
    """Kills the destination's daemon as the domain resumes. Returns the drain, and that host."""
    drain, _, host = handed_over(fleet.lab, name)
    wait_for(lambda: fleet.copy(host, name).state == "running")
    return drain, host


def abort_without_a_daemon(fleet, name):
    """Kills the source's daemon before QEMU has saved its state. libvirt lets the guest run on."""
    with as_the_pause_begins(fleet.lab, name, lambda: fleet.lab.start_drain("r01")):
        fleet.lab.command("strike", "kill", SOURCE)
    wait_for(lambda: not fleet.lab.vms()[name]["destination"])
    fleet.lab.gangway("drains", "cancel")
    wait_for(lambda: fleet.copies(name) == {SOURCE: Copy("running", True, True)})


def accept_the_store(lab):
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])


def test_a_domain_is_not_returned_while_a_host_that_is_off_has_it(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    _, host = arrive_without_a_daemon(fleet, "web")
    (other,) = set(DESTINATIONS) - {host}
    lab.command("strike", "kill", other)
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, LIVE | WITH_DEFINITION)
    fleet.cut_power(host)
    fleet.cut_power(other)
    wait_for(lambda: f"({other}), run `gangway vm settle web" in lab.vms()["web"]["last_error"])
    lab.command("undo")
    wait_for(lambda: not move_files(lab))
    assert list(fleet.copies("web")) == [other]


@pytest.mark.parametrize("how", ["live", "with its definition", "and stopped"])
def test_a_domain_that_is_migrated_on_before_the_commit_keeps_one_definition(lab, how):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    (other,) = set(DESTINATIONS) - {host}
    before, takes_it = resumes_on(lab, "web", SOURCE), how in ("with its definition", "and stopped")
    fleet.domain(host, "web").migrateToURI3(
        fleet.uris[other], {}, LIVE | WITH_DEFINITION * takes_it
    )
    if how == "live":
        with pytest.raises(libvirt.libvirtError, match=FENCED):  # so it cannot come back unnoticed
            fleet.domain(other, "web").migrateToURI3(fleet.uris[host], {}, LIVE)
    elif how == "and stopped":
        fleet.domain(other, "web").destroy()
    qemus = {pid: at for pid, at in qemu_processes(lab, "web").items() if at != SOURCE}
    lab.command("undo", "kill")
    drain.wait(300)
    wait_for(lambda: not move_files(lab))
    defined = [each for each, copy in fleet.copies("web").items() if copy.persistent]
    assert defined == [other if takes_it else host]
    assert qemu_processes(lab, "web") == qemus
    assert boots(lab, "web") == 1 and resumes_on(lab, "web", SOURCE) == before


@pytest.mark.parametrize("meanwhile", ["nothing", "a namesake starts", "it is suspended"])
def test_a_returning_source_leaves_alone_a_domain_whose_move_was_aborted(lab, meanwhile):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web", autostart=True)
    (qemu,) = qemu_processes(lab, "web")
    abort_without_a_daemon(fleet, "web")
    if meanwhile == "a namesake starts":
        fleet.connection(DESTINATIONS[0]).createXML(xml("web"))
        wait_for(lambda: DESTINATIONS[0] in fleet.running().values())
    else:
        empty_run_dir(lab, SOURCE)
    if meanwhile == "it is suspended":
        domain.suspend()
    state = fleet.copy(SOURCE, "web").state
    lab.command("undo", "kill")
    wait_for(lambda: not move_files(lab) and SOURCE in fleet.running().values())
    assert qemu in qemu_processes(lab, "web")
    assert fleet.copy(SOURCE, "web") == Copy(state, True, True)


@pytest.mark.parametrize(
    "outcome, by_name", [("aborted", True), ("aborted", False), ("committed", True)]
)
def test_a_new_store_ends_no_copy_until_the_administrator_has_settled_the_move(
    lab, outcome, by_name
):
    fleet, keeper = Fleet(lab), SOURCE
    start(lab, fleet, "web", autostart=True)
    if outcome == "aborted":
        abort_without_a_daemon(fleet, "web")
    else:
        with drain_held(lab, "web", "resumed") as (_, _, keeper):
            lab.command("strike", "kill", SOURCE)
        wait_for(lambda: not lab.vms()["web"]["uncommitted_source"])
        lab.gangway("drains", "cancel")
    wait_for(lambda: move_files(lab) == {SOURCE})
    qemus, before = qemu_processes(lab, "web"), resumes_on(lab, "web", SOURCE)
    empty_run_dir(lab, SOURCE)
    exchange_store(lab, "lost")  # it also starts the daemon
    accept_the_store(lab)
    fleet.wait_until_live()  # `vm settle` asks every host what it runs
    await_check_ins(lab)
    wait_for(lambda: "vm settle" in str(lab.vms().get("web")))
    wait_for(lambda: fleet.running() == {"web": keeper})
    assert qemu_processes(lab, "web") == qemus

    assert all(event["kind"] != "doubled" for event in lab.events("web"))
    lab.gangway("vm", "settle", *(["web", "--on", keeper] if by_name else ["--all"]))
    wait_for(lambda: not move_files(lab))
    assert fleet.copies("web") == {keeper: Copy("running", True, True)}
    assert boots(lab, "web") == 1 and resumes_on(lab, "web", SOURCE) == before


def test_a_host_that_was_confirmed_off_starts_its_domain_only_once_all_others_have_answered(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", "paused") as (drain, _, end):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    (third,) = set(DESTINATIONS) - {end}
    lab.command("strike", "kill", third)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(SOURCE)
    wait_for(lambda: f"may have it ({third})" in lab.vms().get("web", {}).get("last_error", ""))
    assert third in lab.gangway("vm", "settle", "web", "--on", SOURCE, status=1).stderr
    assert fleet.copy(SOURCE, "web") == Copy("shut off", True, True)
    lab.gangway("vm", "settle", "web", "--on", SOURCE, "--ignore-silent-hosts")
    assert fleet.copy(SOURCE, "web") == Copy("running", True, True)


def test_a_loser_keeps_a_definition_that_others_have_put_in_the_place_of_the_moves(lab):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web")
    with drain_held(lab, "web", "paused") as (drain, _, end):
        lab.command("strike", "kill", end)
        lab.gangway("drains", "cancel")
    wait_for(lambda: move_files(lab) == {end})
    domain.destroy()
    fleet.connection(end).defineXML(domain.XMLDesc())
    domain.undefine()
    lab.command("undo", "kill")
    wait_for(lambda: "vm settle" in lab.vms().get("web", {}).get("last_error", ""))
    lab.gangway("vm", "settle", "web", "--on", end)
    assert fleet.wait_until_at_rest("web", Copy("shut off", True, False)) == end


def test_a_destination_that_is_killed_in_prepare_keeps_nothing(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    reached, gate = lab.folder / "reached", lab.folder / "gate"
    gate.touch()
    for host in DESTINATIONS:
        hook = lab.layout.host(host).libvirt / "etc/hooks/qemu.d/refuse"
        hook.write_text(
            f'#!/bin/sh\n[ "$2" = start ] || exit 0\ntouch {reached}.{host}\n'
            f"while [ -e {gate} ]; do sleep 0.1; done\nexit 1\n"
        )
        hook.chmod(0o755)
    drain = lab.start_drain("r01")
    host = wait_for(lambda: list(lab.folder.glob("reached.*")))[0].suffix[1:]
    lab.command("strike", "kill", host)
    gate.unlink()
    lab.gangway("drains", "cancel")
    lab.command("undo", "kill")
    drain.wait(120)
    assert fleet.wait_until_at_rest("web", Copy("running", True, True)) == SOURCE


def test_an_accepted_backup_neither_starts_nor_undefines_a_domain_that_has_moved(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "db", autostart=True)
    exchange_store(lab, save_as="backup", put_back="backup")
    fleet.drain("r01")
    (home,) = fleet.copies("db")
    wait_for(lambda: not move_files(lab))
    await_marks(lab)
    exchange_store(lab, save_as="real", put_back="backup", also_off=[SOURCE])
    accept_the_store(lab)
    fleet.wait_until_listed({"db": home})
    fleet.domain(home, "db").destroy()
    fleet.restart([home, SOURCE])
    fleet.wait_until_listed({})
    fleet.wait_for_libvirtd(SOURCE)
    assert fleet.copies("db") == {home: Copy("shut off", True, True)} and boots(lab, "db") == 1
