"""The driver's gate, repair and refusals. test_driver.py runs these with Nova's packages."""

import ast
import inspect
import threading
from datetime import datetime
from functools import partial
from types import SimpleNamespace
from unittest.mock import ANY, MagicMock

import pytest
import sqlalchemy
from gangway_nova import entries, threads
from nova import exception, objects, utils
from nova.compute import power_state
from nova.compute.manager import ComputeManager
from nova.network.model import VIF, NetworkInfo
from nova.virt import event as virt_events
from nova.virt.event import LifecycleEvent
from small_nova import HOSTS, PATIENCE, SmallNova, database, in_background

ALLOWED = {"allowed": True, "reason": ""}


@pytest.fixture
def nova(tmp_path, monkeypatch):
    return SmallNova(tmp_path, monkeypatch.setattr)


def order_in_mid_move(nova, name, outcome, task, rival=None):
    """The move has its outcome only once the order has begun to wait for it."""
    migration, has_aborted = nova.migration("running"), threading.Event()
    nova.neutron.bindings["there"] = "INACTIVE"
    nova.start_with_note(migration)
    nova.gangwayd = {"abort": has_aborted.set, "wait": {"state": outcome}}
    sent = {"instance": nova.change(task_state=task)} | ({"migration": rival()} if rival else {})
    order = in_background(getattr(nova.manager, name), nova.context, **sent)
    order.add_done_callback(lambda _: has_aborted.set())
    assert has_aborted.wait(PATIENCE) and not order.done()
    nova.run_spawned()
    order.result(PATIENCE)
    return nova.status(migration)


def evacuate(nova):
    nova.driver.instance_exists(nova.change(task_state="rebuilding"))


def refused(text):
    return pytest.raises(exception.NovaException, match=text)


# ---- The gate


def test_each_entry_of_novas_manager_is_classed():
    classes = entries.ORDERS, entries.CALLS, entries.STEPS, entries.BEGINNINGS, entries.FREE
    classed = sum(classes, [])
    (manager,) = ast.parse(inspect.getsource(ComputeManager)).body
    public = {
        each.name
        for each in manager.body
        if isinstance(each, ast.FunctionDef) and each.name[0] != "_"
        if "instance" in [argument.arg for argument in each.args.args]
    }
    assert len(classed) == len(set(classed)) and public <= set(classed)
    assert set(classed) - public <= {"allow_share", "deny_share", "get_rdp_console"}


def test_a_guarded_entry_is_still_a_method_for_which_a_shutdown_waits(nova):
    nova.start()
    assert inspect.ismethod(nova.manager.attach_volume)


def test_the_end_of_one_move_does_not_hide_another_from_an_order(nova):
    class EndsWhenItIsRead:
        @property
        def claim(self):
            nova.driver._end(nova.context, self, "stayed")
            return SimpleNamespace(instance="other")

    nova.start()
    nova.driver._end = lambda _, departure, __: nova.driver._departures.discard(departure)
    nova.driver._departures.append(EndsWhenItIsRead())
    nova.driver._departures.append(SimpleNamespace(claim=SimpleNamespace(instance=nova.uuid)))
    assert nova.driver._is_moving(nova.uuid)


def test_threads_that_wait_keep_no_other_from_starting():
    all_wait = threading.Barrier(100, timeout=PATIENCE)
    for _ in range(all_wait.parties - 1):
        threads.spawn(all_wait.wait)
    all_wait.wait()


@pytest.mark.parametrize(
    "name, task", [("soft_delete_instance", "soft-deleting"), ("rebuild_instance", "rebuilding")]
)
def test_an_order_follows_a_guest_that_moves(nova, name, task):
    assert order_in_mid_move(nova, name, "moved", task) == "completed"
    getattr(nova.own, name).assert_not_called()
    assert nova.queue.prepare.call_args.kwargs["server"] == "there"
    nova.queue.cast.assert_called_once_with(ANY, name, instance=ANY)
    assert nova.neutron.bindings == {"there": "ACTIVE"}


def test_a_rebuild_and_the_end_of_a_move_do_not_wait_for_each_other(nova):
    assert order_in_mid_move(nova, "rebuild_instance", "cancelled", "rebuilding") == "cancelled"
    nova.own.rebuild_instance.assert_called_once()
    assert nova.neutron.bindings == {"here": "ACTIVE"}


def delete_port(nova, *more):
    instance, ports = nova.instance(), NetworkInfo([VIF("kept"), VIF("deleted")])
    instance.info_cache = objects.InstanceInfoCache(network_info=ports)
    events = [
        objects.InstanceExternalEvent(instance_uuid=nova.uuid, name=name, tag="deleted")
        for name in ("network-vif-deleted", *more)
    ]
    nova.manager.external_instance_event(nova.context, instances=[instance], events=events)
    return events


def test_a_ports_deletion_follows_the_guest_and_delays_no_other_event(nova):
    nova.neutron.bindings["there"] = "INACTIVE"
    nova.start_with_note(nova.migration("running"))
    _, plugged = delete_port(nova, "network-vif-plugged")
    nova.own.external_instance_event.assert_called_once_with(ANY, ANY, [plugged])
    nova.gangwayd = {"wait": {"state": "moved"}}
    nova.run_spawned()
    (context, name), sent = nova.queue.cast.call_args
    getattr(nova.manager, name)(context, **sent)  # as its destination does
    assert [call.args[2]["id"] for call in nova.own.detach_interface.mock_calls] == ["deleted"]


def test_a_ports_deletion_is_left_to_nova_if_nothing_moves(nova):
    nova.start()
    delete_port(nova)
    assert nova.own.external_instance_event.called and not nova.own.detach_interface.called


def cache_ports(nova, *ports):
    change = {"network_info": NetworkInfo(map(VIF, ports)).json()}
    database.instance_info_cache_update(nova.context, nova.uuid, change)


def test_a_deleted_port_that_a_renewal_writes_back_leaves_the_cache(nova):
    nova.start()
    nova.own.external_instance_event.side_effect = lambda *_: cache_ports(nova, "kept", "deleted")
    delete_port(nova)
    assert [vif["id"] for vif in nova.instance().get_network_info()] == ["kept"]


def test_a_move_does_not_overtake_an_order_that_is_under_way(nova):
    def migrate(context, instance):
        with refused("still under way"):
            nova.manager._do_live_migration(context, "there", instance, False, migration, None)

    nova.start()
    nova.claim.touch()
    migration, nova.own.detach_interface.side_effect = nova.migration("queued"), migrate
    nova.neutron.bindings = {"": "ACTIVE", "there": "INACTIVE"}
    nova.neutron.port |= {"device_id": "", "device_owner": ""}
    nova.manager.detach_interface(nova.context, instance=nova.change(task_state="migrating"))
    assert (nova.status(migration), nova.instance().task_state) == ("error", None)
    assert nova.neutron.bindings == {"": "ACTIVE"}


def test_a_port_is_not_detached_while_nova_schedules_a_move(nova, monkeypatch):
    def end_claim(seconds):
        nova.own.detach_interface.assert_not_called()
        nova.claim.unlink()

    nova.start()
    nova.claim.touch()
    nova.gangwayd = {"busy": {}}
    monkeypatch.setattr("gangway_nova.gate.time", SimpleNamespace(monotonic=int, sleep=end_claim))
    nova.manager.detach_interface(nova.context, instance=nova.instance())
    assert nova.own.detach_interface.called and not nova.claim.exists()


def test_an_order_without_a_task_stops_a_move_that_is_being_prepared(nova):
    nova.start()
    nova.claim.touch()
    migration, instance = nova.migration("running"), nova.change(task_state="migrating")
    waits, orders = threading.Event(), []

    def bind():
        orders.append(in_background(nova.manager.attach_volume, nova.context, instance=instance))
        return {"claimed": waits.wait(PATIENCE)}

    nova.gangwayd = {"bind": bind, "abort": waits.set}
    data = objects.LibvirtLiveMigrateData(migration=migration)
    complete = partial(pytest.fail, source_bdms=objects.BlockDeviceMappingList())
    nova.driver.live_migration(nova.context, instance, "there", complete, None, False, data)
    orders[0].result(PATIENCE)
    nova.own.libvirt.get_guest.assert_not_called()
    assert nova.status(migration) == "failed" and nova.own.attach_volume.called


@pytest.mark.parametrize("status, is_obeyed", [("error", False), ("accepted", True)])
def test_an_old_order_does_not_reopen_a_migration(nova, status, is_obeyed):
    nova.start()
    migration = nova.migration(status)
    nova.manager.live_migration(nova.context, instance=nova.instance(), migration=migration)
    assert nova.own.live_migration.called == is_obeyed


def test_an_instances_own_host_is_neither_prepared_nor_rolled_back(nova):
    nova.start()
    nova.migration("preparing", "there", "here")
    with refused("come here in another way"):
        nova.manager.pre_live_migration(nova.context, instance=nova.instance())
    for host in ("here", "there"):
        for name in entries.UNDOINGS:
            getattr(nova.manager, name)(nova.context, instance=nova.change(host=host))
            assert getattr(nova.own, name).called == (host == "there")


@pytest.mark.parametrize("is_here", [False, True])
def test_an_unshelving_first_unplugs_what_a_rollback_has_left(nova, is_here):
    nova.start()
    nova.domains *= is_here
    nova.own.reset_mock()
    nova.manager.unshelve_instance(nova.context, instance=nova.change(host=None))
    calls = [call[0] for call in nova.own.mock_calls]
    assert calls == ["unplug_vifs", "unshelve_instance"][is_here:]


@pytest.mark.parametrize("kind", ["PAUSED", "MIGRATION_COMPLETED", "STOPPED"])
def test_nova_does_not_hear_of_a_moves_pauses(nova, kind):
    heard, event = [], LifecycleEvent(nova.uuid, getattr(virt_events, f"EVENT_LIFECYCLE_{kind}"))
    nova.start_with_note(nova.migration("running"))
    nova.driver.register_event_listener(heard.append)
    nova.driver.emit_event(event)
    assert len(heard) == (kind == "STOPPED")
    nova.gangwayd = {"wait": {"state": "stayed"}}
    nova.run_spawned()
    nova.driver.emit_event(event)
    assert len(heard) == 1 + (kind == "STOPPED")


def test_a_migration_that_has_ended_needs_no_gangwayd(nova):
    nova.start_with_note(nova.migration("running"))
    nova.gangwayd = {"wait": {"state": "stayed"}}
    nova.run_spawned()
    nova.manager.start_instance(nova.context, instance=nova.instance())
    nova.driver._hard_reboot(nova.context, nova.instance())
    assert nova.own.start_instance.called and nova.own._hard_reboot.called


@pytest.mark.parametrize("outcome, home", [("moved", "there"), ("cancelled", "here")])
def test_a_live_migration_that_crosses_a_move_is_written_off(nova, outcome, home):
    def rival():
        nova.neutron.bindings["third"] = "INACTIVE"
        nova.shares[nova.uuid] = {"there", "third"}
        return nova.migration("accepted", "here", "third")

    order_in_mid_move(nova, "live_migration", outcome, "migrating", rival)
    nova.own.live_migration.assert_not_called()
    assert (nova.neutron.bindings, nova.shares[nova.uuid]) == ({home: "ACTIVE"}, {home})


def test_a_cold_migration_that_crosses_a_move_is_refused_after_its_end_too(nova):
    nova.start_with_note(nova.migration("running"))
    nova.neutron.bindings["there"] = "INACTIVE"
    rival = nova.migration("pre-migrating", "here", "third", "migration")
    nova.gangwayd = {"wait": {"state": "cancelled"}, "may_start": ALLOWED}
    nova.run_spawned()
    assert nova.neutron.bindings == {"here": "ACTIVE"}
    nova.shares[nova.uuid].add("third")
    nova.own.resize_instance.side_effect = nova.driver.migrate_disk_and_power_off
    with refused("second copy"):
        nova.manager.resize_instance(nova.context, instance=nova.instance(), migration=rival)
    assert nova.shares[nova.uuid] == {"here"}


def test_a_migration_after_a_failed_one_is_carried_out(nova):
    nova.start()
    nova.migration("failed")
    second = nova.migration("accepted")
    nova.shares = {second.uuid: {"here"}, nova.uuid: {"there"}}
    nova.manager.live_migration(nova.context, instance=nova.instance(), migration=second)
    nova.own.live_migration.assert_called_once()


def test_an_order_that_a_restart_has_lost_is_repeated_where_the_guest_is(nova):
    nova.start_with_note(nova.migration("running"))
    nova.manager._init_instance(nova.context, nova.change(task_state="powering-off"))
    nova.gangwayd = {"wait": {"state": "moved"}}
    nova.run_spawned()
    assert nova.queue.prepare.call_args.kwargs["server"] == "there"
    (context, name), sent = nova.queue.cast.call_args
    getattr(nova.manager, name)(context, **sent)
    nova.own._init_instance.assert_called_once()


# ---- The repair


def finish(nova, migration, outcome):
    nova.poll(finish=[{"instance": nova.uuid, "migration": migration.uuid, "outcome": outcome}])


@pytest.mark.parametrize("is_overtaken", [True, False])
def test_a_late_repair_leaves_a_later_migrations_attachment(nova, is_overtaken):
    def list_attachments(search_opts):
        if is_overtaken:
            nova.migration("preparing", "here", "third")
        return [SimpleNamespace(id=id, volume_id="v", instance=nova.uuid) for id in (own, "other")]

    own = "5a2c6a52-50a3-4bb7-a7f4-d3f0cf6f8a11"
    volume = {"volume_id": "v", "attachment_id": own, "destination_type": "volume"}
    objects.BlockDeviceMapping(nova.context, instance_uuid=nova.uuid, **volume).create()
    nova.cinder.attachments.list = list_attachments
    nova.cinder.volumes.get().attachments = [{"attachment_id": own, "host_name": "here"}]
    nova.start()
    finish(nova, nova.migration("completed", "there", "here"), "moved")
    deleted = [each.args[1] for each in nova.own.volume_api.attachment_delete.call_args_list]
    assert deleted == ([] if is_overtaken else ["other"])


def test_a_returned_instance_gets_its_port_back_before_the_rollback(nova):
    port = nova.neutron
    port.bindings = {"here": "INACTIVE", "there": "ACTIVE"}
    nova.own.network_api.migrate_instance_start = lambda _, __, to: port.activate_port_binding(
        "port", to.dest_compute
    )
    nova.own._rollback_live_migration.side_effect = lambda *_, **__: port.bindings.pop("there")
    nova.start_with_note(nova.migration("running"))
    nova.gangwayd = {"wait": {"state": "stayed"}}
    nova.run_spawned()
    assert port.bindings == {"here": "ACTIVE"}


@pytest.mark.parametrize(
    "destination, fault_at, state",
    [(None, 2001, "paused"), ("here", 2001, "error"), (None, 1999, "error"), (None, 2003, "error")],
)
def test_only_an_error_of_novas_conductor_is_undone(nova, destination, fault_at, state):
    nova.change(host="there", vm_state="error", power_state=power_state.PAUSED)
    cache_ports(nova, "port", "deleted")
    nova.neutron.bindings = {"there": "ACTIVE"}
    migration = nova.migration("error", "there", destination)
    times = {"created_at": datetime(2000, 1, 1), "updated_at": datetime(2002, 1, 1)}
    database.migration_update(nova.context, migration.id, times)
    fault = {"instance_uuid": nova.uuid, "code": 500, "created_at": datetime(fault_at, 1, 1)}
    database.instance_fault_create(nova.context, fault)
    nova.start()
    finish(nova, migration, "stayed")
    assert nova.instance().vm_state == state
    reports = nova.own.compute_rpcapi.external_instance_event.mock_calls
    assert [call.args[2][0].tag for call in reports] == ["deleted"] * (state == "paused")


def test_a_repair_names_the_new_host_in_every_field(nova):
    nova.change(host="there", task_state="migrating")
    nova.start()
    finish(nova, nova.migration("running", "there", "here"), "moved")
    instance = nova.instance()
    assert (instance.host, instance.node, instance.task_state) == ("here", "here", None)
    assert "compute_id" not in instance.fields or instance.compute_id == HOSTS.index("here") + 1


def test_a_late_source_powers_down_no_core_that_the_instance_has_elsewhere(nova):
    nova.start_with_note(nova.migration("completed"))
    nova.change(host="there")
    nova.domains, nova.gangwayd = [], {"wait": {"state": "moved"}}
    nova.run_spawned()
    assert nova.own.unplug_vifs.called and not nova.own.post_live_migration_at_source.called


def test_a_destination_tells_gangwayd_of_its_volumes(nova, monkeypatch):
    nova.start()
    details = {"driver_volume_type": "local", "data": {"device_path": "/dev/volume"}}
    volume = objects.LibvirtLiveMigrateBDMInfo(connection_info=details, bus="virtio", dev="vdb")
    volume.type, volume.format, volume.boot_index = "disk", "raw", None
    data = objects.LibvirtLiveMigrateData(bdms=[volume])
    monkeypatch.setattr(type(nova.driver).__base__, "pre_live_migration", lambda *_: data)
    nova.migration("preparing", "there", "here")
    nova.driver.pre_live_migration(nova.context, nova.instance(), {}, [], None, data)
    assert "/dev/volume" in nova.sent["prepared"]["writes"]


@pytest.mark.parametrize(
    "setting, real_threads, limit", [(0, False, 0), (0, True, 5), (9, True, 9)]
)
def test_gangwayd_hears_how_many_migrations_nova_really_runs(
    nova, monkeypatch, setting, real_threads, limit
):
    monkeypatch.setattr(utils, "concurrency_mode_threading", lambda: real_threads, raising=False)
    settings = SimpleNamespace(host="here", max_concurrent_live_migrations=setting)
    monkeypatch.setattr("gangway_nova.finisher.CONF", settings)
    nova.start()
    nova.poll()
    assert nova.sent["poll"]["max_concurrent_live_migrations"] == limit


def test_a_lost_sources_accepted_migration_is_ended(nova):
    nova.change(host="there", task_state="migrating")
    migration = nova.migration("accepted", "there", "here")
    nova.start()
    finish(nova, migration, "stayed")
    assert (nova.status(migration), nova.instance().task_state) == ("error", None)


def test_a_late_repair_leaves_an_instance_that_was_unshelved_on_its_source(nova):
    nova.start()
    migration = nova.migration("completed")
    nova.change(vm_state="shelved_offloaded", task_state="spawning")
    finish(nova, migration, "moved")
    nova.change(vm_state="active", task_state=None, launched_at=datetime.max)
    finish(nova, migration, "moved")
    assert (nova.instance().host, nova.neutron.bindings) == ("here", {"here": "ACTIVE"})


@pytest.mark.parametrize("host", ["here", "source"])
def test_a_rollback_does_not_edit_the_definition_that_a_move_has_brought(nova, host):
    nova.driver.detach_volume(nova.context, {}, nova.change(host=host), "/dev/vdb")
    assert nova.own.detach_volume.called == (host == "here")
    assert nova.own._disconnect_volume.called == (host == "source")


def archive(nova):
    with database.context_manager.writer.using(nova.context) as session:
        for table in ("migrations", "instances"):
            session.execute(sqlalchemy.text(f"DELETE FROM {table}"))


def test_a_claim_ends_although_its_migration_was_archived(nova):
    nova.start_with_note(nova.migration("running"))
    archive(nova)
    nova.gangwayd = {"wait": {"state": "stayed"}, "end": MagicMock()}
    nova.run_spawned()
    nova.run_spawned()
    assert nova.gangwayd["end"].called and not nova.driver._notes.all()


@pytest.mark.parametrize("is_back", [True, False])
def test_an_old_note_does_not_unplug_a_guest_that_has_come_back(nova, is_back):
    nova.start_with_note(nova.migration("completed"))
    nova.migration("completed", "there", "here" if is_back else "third")
    nova.domains = [nova.uuid] * is_back
    nova.gangwayd = {"wait": {"state": "moved"}}
    nova.run_spawned()
    assert nova.own.post_live_migration_at_source.called != is_back


def fail_preparation(nova, status="error"):
    nova.claim.touch()
    nova.neutron.bindings["there"] = "INACTIVE"
    return nova.change(task_state="migrating"), nova.migration(status)


def test_the_repair_of_a_failed_preparation_outlasts_neutron(nova):
    nova.start()
    instance, migration = fail_preparation(nova)
    nova.own._do_live_migration.side_effect = exception.MigrationError(reason="no Neutron")
    nova.neutron.list_ports = MagicMock(side_effect=[OSError, nova.neutron.list_ports()])
    with refused("no Neutron"):
        nova.manager._do_live_migration(nova.context, "there", instance, False, migration, None)
    assert (nova.instance().task_state, nova.neutron.bindings) == (None, {"here": "ACTIVE"})


@pytest.mark.parametrize("status", ["error", "failed", "cancelled"])
def test_the_repair_of_a_failed_preparation_outlasts_a_restart(nova, status):
    fail_preparation(nova, status)
    nova.start()
    nova.run_spawned()
    assert (nova.instance().task_state, nova.neutron.bindings) == (None, {"here": "ACTIVE"})


def test_a_source_without_an_outcome_asks_the_destination(nova):
    migration = nova.migration("running")
    nova.start_with_note(migration)
    nova.domains, nova.queue.call.return_value = [], True
    nova.gangwayd = {"wait": {"state": "unknown"}}
    nova.run_spawned()
    assert (nova.status(migration), nova.instance().host) == ("completed", "there")


def test_only_the_guest_of_a_deleted_instance_is_ended(nova):
    ends = nova.own.power_off, nova.own.destroy, nova.own.libvirt.get_guest().poweroff

    def counts():
        nova.poll(deleted=[nova.uuid])
        return [each.call_count for each in ends]

    nova.start()
    assert counts() == [0, 0, 0]
    nova.change(vm_state="soft-delete", task_state="restoring")
    assert counts() == [0, 0, 0]
    nova.change(task_state=None)
    assert counts() == [1, 0, 0]
    nova.instance().destroy()
    assert counts() == [1, 1, 0]
    archive(nova)
    assert counts() == [1, 1, 1]


# ---- Against a second copy


def test_a_cold_migration_does_not_cross_a_move(nova):
    nova.start_with_note(nova.migration("running"))
    nova.gangwayd = {"may_start": ALLOWED}
    with refused("second copy"):
        nova.driver.migrate_disk_and_power_off(nova.context, nova.instance())


@pytest.mark.parametrize("status", ["running", "error"])
def test_no_evacuation_doubles_a_guest_whose_move_the_store_has_lost(nova, status):
    nova.start()
    nova.change(host="lost")
    nova.migration(status, "lost", "there")
    nova.gangwayd, nova.queue.call.return_value = {"may_start": ALLOWED}, True
    with refused("it runs on there"):
        evacuate(nova)
    nova.queue.call.return_value = False
    evacuate(nova)


def test_a_silent_destination_counts_as_off_only_if_it_is_forced_down(nova):
    nova.start()
    nova.change(host="lost")
    nova.migration("running", "lost", "there")
    nova.gangwayd, nova.queue.call.side_effect = {"may_start": ALLOWED}, TimeoutError
    with refused("force its service down"):
        evacuate(nova)
    nova.change_service("there", forced_down=True)
    evacuate(nova)


def test_an_old_record_does_not_stop_an_instance_that_nova_has_moved_on(nova):
    nova.start()
    nova.migration("completed", "dead", "there")
    nova.migration("completed", "there", "here")
    nova.gangwayd = {"may_start": {"allowed": False, "reason": "Gangway has moved it to there"}}
    nova.driver._hard_reboot(nova.context, nova.instance())
    nova.migration("running")
    nova.migration("pre-migrating", kind="migration")
    with refused("has moved it"):
        nova.driver._hard_reboot(nova.context, nova.instance())


# ---- A dry run


@pytest.mark.parametrize(
    "hosts, result, answer",
    [
        (["there"], [[]], True),
        (["there", "third"], exception.NoValidHost(reason=""), False),
        (["there"], TimeoutError(), "TimeoutError()"),
    ],
)
def test_the_scheduler_is_asked_without_a_claim(nova, monkeypatch, hosts, result, answer):
    stored = objects.RequestSpec(num_instances=5, force_hosts=["here"])
    monkeypatch.setattr(objects.RequestSpec, "get_by_instance_uuid", lambda *_: stored)
    nova.own.network_api.get_requested_resource_for_instance.return_value = (
        [],
        objects.RequestLevelParams(),
    )
    select = nova.manager.query_client.select_destinations = MagicMock(side_effect=[result])
    question = {"id": 7, "instance": nova.uuid, "hosts": hosts}
    nova.gangwayd["question"] = MagicMock(side_effect=[question, {}])
    nova.start()
    nova.poll(has_questions=True)
    assert nova.sent["question"] == {"id": 7, "answer": answer}
    _, request, instances = select.call_args.args
    assert (instances, request.num_instances, request.force_hosts) == (None, 1, None)
    if len(hosts) == 1:
        assert request.requested_destination.host == "there"
    else:
        assert request.ignore_hosts == ["here"]


# ---- A cordon

ARRIVALS = ["instance_claim", "rebuild_claim", "resize_claim", "check_can_live_migrate_destination"]


@pytest.mark.parametrize("name", ARRIVALS)
def test_a_cordoned_host_takes_no_instance(nova, name):
    nova.start()
    step = getattr(nova.manager.rt if "claim" in name else nova.driver, name)
    arrive = lambda: step(nova.context, nova.instance())
    arrive()  # without gangwayd
    nova.gangwayd = {"may_arrive": {"allowed": False}}
    with refused("cordoned"):
        arrive()
    nova.change_service("here", disabled=True)
    nova.gangwayd = {"may_arrive": ALLOWED}
    arrive()  # an administrator may force that
    nova.gangwayd = {}
    with refused("cordoned"):
        arrive()
