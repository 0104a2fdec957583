"""What the driver does once a process or a record has gone. test_driver.py runs these."""

import threading
from datetime import datetime
from functools import partial
from unittest.mock import ANY

import pytest
from nova import objects
from small_nova import PATIENCE, SmallNova, Stuck, database, in_background


@pytest.fixture
def nova(tmp_path, monkeypatch):
    return SmallNova(tmp_path, monkeypatch.setattr)


# ---- An order that waits while nova-compute restarts


def restart_while_it_waits(nova, name, task, move=None, **arguments):
    waits = threading.Event()

    def die():
        waits.set()
        threading.Event().wait()

    nova.neutron.bindings["there"] = "INACTIVE"
    nova.start_with_note(move or nova.migration("running"))
    nova.gangwayd = {"abort": die}
    instance = nova.change(task_state=task)
    in_background(getattr(nova.manager, name), nova.context, instance=instance, **arguments)
    assert waits.wait(PATIENCE)
    restart(nova)


def restart(nova):
    nova.make_manager()
    nova.start()
    nova.manager._init_instance(nova.context, nova.instance())


def end_move(nova, outcome):
    nova.gangwayd = {"wait": {"state": outcome}}
    nova.run_spawned()


@pytest.mark.parametrize("outcome", ["moved", "stayed"])
@pytest.mark.parametrize(
    "name, task, arguments",
    [
        ("suspend_instance", "suspending", {}),
        ("reboot_instance", "rebooting", {"reboot_type": "SOFT"}),
        ("detach_interface", None, {"port_id": "port"}),
    ],
)
def test_a_waiting_order_is_carried_out_once_after_a_restart(nova, name, task, arguments, outcome):
    restart_while_it_waits(nova, name, task, **arguments)
    end_move(nova, outcome)
    if outcome == "moved":
        nova.queue.cast.assert_called_once_with(ANY, name, instance=ANY, **arguments)
    else:
        restart(nova)
        end_move(nova, outcome)
        getattr(nova.own, name).assert_called_once_with(ANY, instance=ANY, **arguments)


def test_a_waiting_migration_is_written_off_after_a_restart(nova):
    move, rival = nova.migration("running"), nova.migration("accepted", "here", "third")
    nova.neutron.bindings["third"] = "INACTIVE"
    restart_while_it_waits(nova, "live_migration", "migrating", move, migration=rival)
    end_move(nova, "moved")
    assert (nova.status(rival), nova.neutron.bindings) == ("error", {"there": "ACTIVE"})


@pytest.mark.parametrize("since", ["reset", "evacuating", "launched"])
def test_a_waiting_order_that_was_overtaken_is_dropped(nova, since):
    restart_while_it_waits(nova, "rebuild_instance", "rebuilding")
    if since == "evacuating":
        nova.migration("pre-migrating", kind="evacuation")
    else:
        nova.change(**{"task_state": None} if since == "reset" else {"launched_at": datetime.max})
    nova.gangwayd = {"wait": {"state": "stayed"}}
    for call in list(nova.spawned):  # the move's own repair waits for an evacuation
        assert isinstance(in_background(*call).exception(PATIENCE), Stuck | None)
    nova.own.rebuild_instance.assert_not_called()


@pytest.mark.parametrize(
    "status, year, is_passed_on",
    [("completed", 2000, False), ("completed", 9000, True), ("running", 2000, True)],
)
def test_a_detachment_expires_once_its_move_is_long_over(nova, status, year, is_passed_on):
    move = nova.migration("running")
    restart_while_it_waits(nova, "detach_volume", None, move)
    change = {"status": status, "updated_at": datetime(year, 1, 1)}
    database.migration_update(nova.context, move.id, change)
    end_move(nova, "moved")
    assert nova.queue.cast.called == is_passed_on


# ---- A request that outlives its claim


@pytest.mark.parametrize("prefix, is_novas", [("67616e67", False), ("00000000", True)])
def test_gangways_request_never_becomes_novas_own_migration(nova, monkeypatch, prefix, is_novas):
    monkeypatch.setattr(type(nova.driver).__base__, "live_migration", nova.own.libvirts_migration)
    nova.start()
    nova.context.global_request_id = f"req-{prefix}-7761-8079-8000-0123456789ab"
    migration, instance = nova.migration("running"), nova.change(task_state="migrating")
    data = objects.LibvirtLiveMigrateData(migration=migration)
    complete = partial(pytest.fail, source_bdms=objects.BlockDeviceMappingList())
    nova.driver.live_migration(nova.context, instance, "there", complete, None, False, data)
    assert nova.own.libvirts_migration.called == is_novas
    assert is_novas or (nova.status(migration), nova.instance().task_state) == ("failed", None)


# ---- A preparation that its destination has lost

GANGWAYS = "req-67616e67-7761-8079-8000-0123456789ab"


def test_a_restarted_destination_disowns_only_the_preparation_that_was_under_way(nova):
    instance, lost = nova.change(host="there"), nova.migration("preparing", "there", "here")
    nova.start()
    nova.queue.cast.assert_called_once_with(ANY, ANY, uuid=nova.uuid, migration=lost.uuid)
    nova.manager.pre_live_migration(nova.context, instance=instance)  # Nova's own
    nova.context.global_request_id = GANGWAYS
    with pytest.raises(Exception, match="has restarted"):
        nova.manager.pre_live_migration(nova.context, instance=instance)
    nova.migration("preparing", "there", "here")
    nova.manager.pre_live_migration(nova.context, instance=instance)


@pytest.mark.parametrize("status, gives_up", [("preparing", True), ("error", False)])
def test_a_source_stops_waiting_for_a_lost_preparation(nova, monkeypatch, status, gives_up):
    def notify_first(ask):
        nova.manager.gangway_preparation_is_lost(nova.context, nova.uuid, migration.uuid)
        ask()

    nova.start()
    migration, nova.context.global_request_id = nova.migration(status), GANGWAYS
    monkeypatch.setattr("gangway_nova.threads.spawn", notify_first)
    call = in_background(nova.own.compute_rpcapi.pre_live_migration, nova.context, nova.instance())
    assert ("has restarted" in str(call.exception(PATIENCE))) == gives_up


def test_a_source_still_does_so_after_a_sighup(nova, monkeypatch):
    def notify_first(ask):
        nova.manager.gangway_preparation_is_lost(nova.context, nova.uuid, migration.uuid)
        ask()

    nova.start()
    monkeypatch.setattr("nova.compute.rpcapi.ComputeAPI", lambda: nova.own.new_client)
    nova.manager.reset()
    migration, nova.context.global_request_id = nova.migration("preparing"), GANGWAYS
    monkeypatch.setattr("gangway_nova.threads.spawn", notify_first)
    with pytest.raises(Exception, match="has restarted"):
        nova.manager.compute_rpcapi.pre_live_migration(nova.context, nova.instance())


# ---- A port that outlives its instance


def delete_without_a_host(nova):
    nova.instance().destroy()
    nova.neutron.bindings = {"": "ACTIVE", "there": "INACTIVE"}
    nova.neutron.port |= {"device_id": "", "device_owner": ""}


@pytest.mark.parametrize("who", ["source", "finisher", "finisher after a crash"])
def test_a_deleted_instances_port_loses_its_inactive_binding(nova, who):
    migration = nova.migration("running")
    nova.start_with_note(migration) if who == "source" else nova.start()
    delete_without_a_host(nova)
    if who == "finisher after a crash":
        nova.neutron.bindings, nova.neutron.port["device_owner"] = {"": "ACTIVE"}, "compute:gangway"
    end_move(nova, "stayed") if who == "source" else nova.poll(deleted=[nova.uuid])
    assert (nova.neutron.bindings, nova.neutron.port["device_owner"]) == ({"": "ACTIVE"}, "")


def test_a_port_that_another_instance_takes_meanwhile_is_left_alone(nova):
    def list_and_lose(**filters):
        found = list_ports(**filters)
        if found["ports"]:
            port.port |= {"device_id": "new", "device_owner": "compute:nova", "revision_number": 9}
        return found

    nova.start_with_note(nova.migration("running"))
    delete_without_a_host(nova)
    port = nova.neutron
    list_ports, port.list_ports = port.list_ports, list_and_lose
    end_move(nova, "stayed")
    assert "there" in port.bindings and port.port["device_owner"] == "compute:nova"


@pytest.mark.parametrize("destination, stays", [("there", True), (None, True), ("third", False)])
def test_a_reused_port_keeps_only_the_bindings_of_its_new_instance(nova, destination, stays):
    nova.start_with_note(nova.migration("running"))
    delete_without_a_host(nova)
    nova.uuid = "5a2c6a52-50a3-4bb7-a7f4-d3f0cf6f8a11"
    objects.Instance(nova.context, uuid=nova.uuid, host="new", flavor=objects.Flavor()).create()
    nova.migration("accepted", "new", destination)
    nova.neutron.port |= {"device_id": nova.uuid, "device_owner": "compute:nova"}
    nova.neutron.bindings = {"new": "ACTIVE", "there": "INACTIVE"}
    end_move(nova, "stayed")
    assert ("there" in nova.neutron.bindings) == stays


# ---- A migration whose source and record have both gone

NO_RECORD = {"may_start": {"allowed": True}, "wait": {"state": "unknown"}}


def lose_source(nova, status):
    nova.change(host="there", task_state="migrating")
    nova.change_service("there", forced_down=True, last_seen_up=datetime(2000, 1, 1))
    nova.neutron.bindings = {"there": "ACTIVE", "here": "INACTIVE"}
    nova.gangwayd = dict(NO_RECORD)
    nova.start()
    return nova.migration(status, "there", "here")


@pytest.mark.parametrize("status", ["running", "error"])
@pytest.mark.parametrize("home, end", [("here", "completed"), ("there", "error")])
def test_a_destination_ends_a_migration_that_nobody_else_knows(nova, status, home, end):
    migration = lose_source(nova, status)
    nova.domains *= home == "here"
    nova.poll()
    assert (nova.status(migration), nova.instance().host) == (end, home)
    assert (nova.instance().task_state, nova.neutron.bindings) == (None, {home: "ACTIVE"})


@pytest.mark.parametrize(
    "change",
    [
        lambda nova, _: nova.change_service("there", forced_down=False),
        lambda nova, _: nova.change_service("there", last_seen_up=datetime.utcnow()),
        lambda nova, _: nova.gangwayd.update(may_start={"allowed": False}),
        lambda nova, _: nova.gangwayd.pop("may_start"),
        lambda nova, _: nova.gangwayd.update(wait={"state": "pending"}),
        lambda nova, _: nova.migration("pre-migrating", "there", "here", "evacuation"),
        lambda _, migration: (setattr(migration, "memory_total", 1), migration.save()),
    ],
    ids="not-forced alive recorded no-ledger fenced evacuating novas-own".split(),
)
def test_a_destination_leaves_a_migration_that_another_may_end(nova, change):
    migration = lose_source(nova, "running")
    change(nova, migration)
    nova.poll()
    assert (nova.status(migration), nova.instance().host) == ("running", "there")


def test_a_failed_attempts_destination_leaves_a_guest_that_another_has_moved(nova):
    lose_source(nova, "error")
    nova.migration("error", "there", "third")
    nova.domains, nova.queue.call.return_value = [], True
    nova.neutron.bindings = {"there": "INACTIVE", "third": "ACTIVE"}
    nova.poll()
    assert nova.neutron.bindings["third"] == "ACTIVE"
