"""The repair ends, whatever tenants and services do. test_driver.py runs these."""

import hashlib
import threading
from unittest.mock import MagicMock

import pytest
from cinderclient import exceptions as cinders
from gangway_nova import history, records
from neutronclient.common import exceptions as neutrons
from nova import objects
from nova.compute import power_state
from oslo_messaging import RemoteError
from small_nova import PATIENCE, SmallNova, database, in_background


@pytest.fixture
def nova(tmp_path, monkeypatch):
    return SmallNova(tmp_path, monkeypatch.setattr)


def end_move(nova, outcome):
    """Returns the migration's status. A repair that never ends raises Stuck."""
    migration = nova.migration("running")
    nova.neutron.bindings["there"] = "INACTIVE"
    nova.start_with_note(migration)
    nova.gangwayd = {"wait": {"state": outcome}}
    nova.run_spawned()
    return nova.status(migration)


def add_port(nova, refusal, **fields):
    """Neutron refuses to list its bindings. Returns the mock that does so."""
    other = nova.neutron.port | {"id": "other"} | fields
    list_ports, get, refuse = nova.neutron.list_ports, nova.neutron.get, MagicMock()
    refuse.side_effect = refusal
    nova.neutron.list_ports = lambda **filters: {"ports": [other, *list_ports(**filters)["ports"]]}
    nova.neutron.get = lambda path: refuse() if path == "other" else get(path)
    return refuse


@pytest.mark.parametrize("fields", [{"tenant_id": "stranger"}, {"device_owner": ""}], ids=str)
def test_a_port_that_only_names_the_instance_is_left_alone(nova, fields):
    asked = add_port(nova, neutrons.BadRequest, **fields)
    assert end_move(nova, "moved") == "completed"
    assert nova.neutron.bindings == {"there": "ACTIVE"} and not asked.called


@pytest.mark.parametrize("refusal", [neutrons.BadRequest, neutrons.NotFound])
def test_a_port_that_neutron_refuses_is_skipped(nova, refusal):
    add_port(nova, refusal)
    assert end_move(nova, "moved") == "completed"
    assert nova.neutron.bindings == {"there": "ACTIVE"}


def test_a_port_is_not_skipped_for_a_failure_that_may_pass(nova):
    asked = add_port(nova, [neutrons.InternalServerError, OSError, {"bindings": []}])
    assert end_move(nova, "moved") == "completed" and asked.call_count == 3


def test_a_port_whose_activation_is_refused_keeps_its_active_binding(nova):
    nova.neutron.activate_port_binding = MagicMock(side_effect=neutrons.BadRequest)
    assert end_move(nova, "moved") == "completed"
    assert nova.neutron.bindings["here"] == "ACTIVE"


def test_a_volume_that_has_gone_is_skipped(nova):
    volume = {"volume_id": "v", "attachment_id": nova.uuid, "destination_type": "volume"}
    objects.BlockDeviceMapping(nova.context, instance_uuid=nova.uuid, **volume).create()
    nova.cinder.volumes.get.side_effect = cinders.NotFound(404)
    assert end_move(nova, "stayed") == "failed"


@pytest.mark.parametrize("outcome, zone", [("moved", "zone-there"), ("stayed", "old")])
def test_a_moved_instance_is_in_its_new_hosts_zone(nova, outcome, zone):
    nova.change(availability_zone="old")
    end_move(nova, outcome)
    assert nova.instance().availability_zone == zone


@pytest.mark.parametrize("outcome", ["moved", "stayed"])
def test_no_console_token_leads_to_the_host_that_the_guest_has_left(nova, outcome):
    console = {"console_type": "novnc", "host": "here", "port": 5900, "access_url_base": "/"}
    made = objects.ConsoleAuthToken(nova.context, instance_uuid=nova.uuid, **console)
    made.authorize(ttl=3600)
    end_move(nova, outcome)
    token = hashlib.sha256(made.token.encode()).hexdigest()
    is_valid = bool(database.console_auth_token_get_valid(nova.context, token))
    assert is_valid == (outcome == "stayed")


def test_a_cell_that_may_not_read_the_zones_still_ends_its_moves(nova, monkeypatch):
    refuse = MagicMock(side_effect=RemoteError("CantStartEngineError"))
    monkeypatch.setattr(records.availability_zones, "get_host_availability_zone", refuse)
    assert end_move(nova, "moved") == "completed"


def test_repeated_orders_do_not_take_all_threads(nova):
    waiting = {}  # an event for each thread that waits for the move

    def reboot(kind):
        sent = {"instance": nova.change(task_state="rebooting"), "reboot_type": kind}
        waiting[kind] = waits_or_ends = threading.Event()

        def order():
            threading.current_thread().name = kind
            nova.manager.reboot_instance(nova.context, **sent)

        result = in_background(order)
        result.add_done_callback(lambda _: waits_or_ends.set())
        assert waits_or_ends.wait(PATIENCE)
        return result

    def abort():
        waiting[threading.current_thread().name].set()
        is_over.wait()

    is_over = threading.Event()
    nova.start_with_note(nova.migration("running"))
    nova.gangwayd = {"abort": abort, "wait": {"state": "stayed"}}
    soft, hard, again = map(reboot, ["SOFT", "HARD", "HARD"])
    assert (soft.done(), hard.done(), again.done()) == (False, False, True)
    nova.run_spawned()
    is_over.set()
    soft.result(PATIENCE), hard.result(PATIENCE)
    kinds = [call.kwargs["reboot_type"] for call in nova.own.reboot_instance.call_args_list]
    assert sorted(kinds) == ["HARD", "SOFT"]


# ---- The gate's own reads


def failing_once(work):
    errors = [OSError("it is restarting")]

    def flaky(*arguments, **named):
        if errors:
            raise errors.pop()
        return work(*arguments, **named)

    return flaky


@pytest.mark.parametrize("name", ["live_migration", "resize_instance"])
def test_a_migration_outlasts_a_restart_of_placement(nova, name):
    nova.start()
    nova.migration("cancelled")
    second, placement = nova.migration("accepted"), nova.own.reportclient
    nova.shares = {second.uuid: {"here"}, nova.uuid: {"there"}}
    placement.get_allocs_for_consumer = failing_once(placement.get_allocs_for_consumer)
    getattr(nova.manager, name)(nova.context, instance=nova.instance(), migration=second)
    getattr(nova.own, name).assert_called_once()


def test_an_order_outlasts_a_failed_read_of_its_instance(nova, monkeypatch):
    nova.start()
    monkeypatch.setattr(history, "find_instance", failing_once(history.find_instance))
    nova.manager.stop_instance(nova.context, instance=nova.instance())
    nova.own.stop_instance.assert_called_once()


# ---- A migration that never reaches its source's driver


@pytest.mark.parametrize(
    "state", [{"task_state": "deleting"}, {"vm_state": "deleted"}, {}], ids=str
)
def test_the_port_of_an_instance_that_is_deleted_while_it_is_bound_is_freed(
    nova, monkeypatch, state
):
    def settle_after_the_deletion(*arguments, **named):  # whose lock it waits for
        if state:
            nova.instance().destroy()
        settle(*arguments, **named)

    nova.start()
    settle = nova.driver._repairs.settle
    monkeypatch.setattr(nova.driver._repairs, "settle", settle_after_the_deletion)
    instance, migration, nova.domains = nova.instance(), nova.migration("cancelled"), []
    nova.change(**state) if state else instance.obj_clone().destroy()
    nova.neutron.bindings = {"": "ACTIVE", "there": "INACTIVE"}
    nova.neutron.port |= {"device_id": "", "device_owner": ""}
    nova.manager.live_migration(nova.context, instance=instance, migration=migration)
    assert nova.neutron.bindings == {"": "ACTIVE"}


def test_what_a_late_conductor_has_made_for_a_closed_migration_is_undone(nova):
    nova.start()
    nova.neutron.bindings["there"] = "INACTIVE"
    nova.shares[nova.uuid].add("there")
    sent = {"instance": nova.instance(), "migration": nova.migration("error")}
    nova.manager.live_migration(nova.context, **sent)
    assert (nova.neutron.bindings, nova.shares[nova.uuid]) == ({"here": "ACTIVE"}, {"here"})


def test_an_error_of_novas_conductor_is_undone_once_neutron_is_back(nova):
    nova.change(host="there", vm_state="error", power_state=power_state.RUNNING)
    nova.neutron.bindings = {"there": "ACTIVE"}
    migration = nova.migration("accepted", "there", None)
    database.instance_fault_create(nova.context, {"instance_uuid": nova.uuid, "code": 500})
    database.migration_update(nova.context, migration.id, {"status": "error"})
    nova.neutron.list_ports = failing_once(nova.neutron.list_ports)
    nova.start()
    nova.poll(finish=[{"instance": nova.uuid, "migration": migration.uuid, "outcome": "stayed"}])
    assert nova.instance().vm_state == "active"


def test_a_migration_that_a_slow_conductor_hands_over_is_left_to_its_source(nova, monkeypatch):
    def hand_over(seconds):
        database.migration_update(nova.context, migration.id, {"dest_compute": "here"})

    nova.change(host="there", task_state="migrating")
    nova.neutron.bindings = {"there": "ACTIVE", "here": "INACTIVE"}
    migration = nova.migration("accepted", "there", None)
    nova.start()
    monkeypatch.setattr("gangway_nova.agent.time.sleep", hand_over)
    nova.poll(finish=[{"instance": nova.uuid, "migration": migration.uuid, "outcome": "stayed"}])
    assert (nova.status(migration), nova.instance().task_state) == ("accepted", "migrating")
