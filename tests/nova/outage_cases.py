"""No order waits for long while Neutron or Cinder fails a repair. test_driver.py runs these."""

import uuid
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from cinderclient import exceptions as cinders
from driver_cases import finish, nova, order_in_mid_move
from neutronclient.common import exceptions as neutrons
from nova import exception, objects
from small_nova import Stuck

__all__ = ["nova"]

AT = {host: str(uuid.uuid4()) for host in ("here", "there")}  # the volume's attachments


def add_volume(nova):
    """It is attached at both ends, and mapped here."""
    volume = {"volume_id": "v", "destination_type": "volume", "source_type": "volume"}
    objects.BlockDeviceMapping(nova.context, instance_uuid=nova.uuid, **volume).create()
    map_volume(nova, "here")
    nova.cinder.attachments.list.side_effect = lambda search_opts: [
        SimpleNamespace(id=id, volume_id="v", instance=nova.uuid) for id in AT.values()
    ]
    nova.cinder.volumes.get().attachments = [
        {"attachment_id": id, "host_name": host} for host, id in AT.items()
    ]


def map_volume(nova, host):
    (mapping,) = nova.instance().get_bdms()
    mapping.attachment_id, mapping.connection_info = AT[host], f'{{"path": "{host}"}}'
    mapping.save()


def is_mapped(nova, host):
    (mapping,) = nova.instance().get_bdms()
    return (mapping.attachment_id, mapping.connection_info) == (AT[host], f'{{"path": "{host}"}}')


def fail(owner, name, error):
    """Returns the function that ends the outage."""
    sound = getattr(owner, name)
    setattr(owner, name, MagicMock(side_effect=error))
    return lambda: setattr(owner, name, sound)


def deleted_attachments(nova):
    return [each.args[1] for each in nova.own.volume_api.attachment_delete.call_args_list]


@pytest.mark.parametrize("outcome, home", [("moved", "there"), ("stayed", "here")])
@pytest.mark.parametrize(
    "step, error",
    [
        ("list_ports", OSError),
        ("get", neutrons.InternalServerError),
        ("delete_port_binding", neutrons.Conflict),
    ],
)
def test_an_order_goes_ahead_while_neutron_fails(nova, step, error, outcome, home):
    mend = fail(nova.neutron, step, error)
    order_in_mid_move(nova, "stop_instance", outcome, "powering-off")
    assert (nova.queue.cast if outcome == "moved" else nova.own.stop_instance).called
    assert nova.instance().host == home
    mend()
    nova.gangwayd["end"] = MagicMock()
    nova.run_spawned()
    assert nova.neutron.bindings == {home: "ACTIVE"} and nova.gangwayd["end"].called


@pytest.mark.parametrize("code", [409, 500])
def test_an_order_goes_ahead_while_cinder_keeps_an_attachment(nova, code):
    add_volume(nova)
    mend = fail(nova.own.volume_api, "attachment_delete", cinders.ClientException(code))
    order_in_mid_move(nova, "terminate_instance", "stayed", "deleting")
    assert nova.own.terminate_instance.called
    mend()
    nova.gangwayd["end"] = MagicMock()
    nova.run_spawned()
    assert deleted_attachments(nova) == [AT["there"]]


def postpone(nova):
    mend = fail(nova.neutron, "delete_port_binding", neutrons.InternalServerError)
    order_in_mid_move(nova, "stop_instance", "stayed", "powering-off")
    return mend


def test_the_claim_stays_until_the_repair_has_caught_up(nova):
    postpone(nova)
    _, (end_claim,) = nova.spawned
    with pytest.raises(Stuck):
        end_claim()
    assert "end" not in nova.sent


def test_a_postponed_repair_leaves_a_later_migration_alone(nova):
    postpone(nova)()
    later = nova.migration("preparing")
    nova.shares[later.uuid] = {"here"}
    nova.gangwayd["end"] = MagicMock()
    nova.run_spawned()
    assert nova.neutron.bindings == {"here": "ACTIVE", "there": "INACTIVE"}


def test_a_postponed_repair_waits_for_a_rebuild(nova):
    postpone(nova)()
    nova.change(task_state="rebuilding")
    with pytest.raises(Stuck):
        nova.run_spawned()
    assert "there" in nova.neutron.bindings


def test_the_repair_for_a_lost_source_is_postponed_and_outlasts_a_restart(nova):
    nova.change(host="there", task_state="migrating")
    nova.neutron.bindings = {"there": "ACTIVE", "here": "INACTIVE"}
    migration = nova.migration("running", "there", "here")
    mend = fail(nova.neutron, "activate_port_binding", neutrons.InternalServerError)
    nova.start()
    finish(nova, migration, "moved")
    assert nova.instance().task_state == "migrating"
    nova.rests += 30
    finish(nova, migration, "moved")
    assert (nova.instance().host, nova.instance().task_state) == ("here", None)
    mend()
    nova.make_manager()
    nova.start()
    nova.run_spawned()
    assert nova.neutron.bindings == {"here": "ACTIVE"}
    nova.make_manager()
    nova.start()
    assert not nova.spawned


@pytest.mark.parametrize("end", ["aborted", "failed", "stayed"])
def test_no_order_gets_the_destinations_path_while_cinder_is_down(nova, end):
    def prepare(context, dest, instance, is_block, migration, data):
        map_volume(nova, "there")
        if end == "failed":
            raise exception.MigrationError(reason="no Cinder")
        migration.status = "cancelled"

    add_volume(nova)
    fail(nova.cinder.attachments, "list", cinders.ClientException(500))
    migration, instance = nova.migration("running"), nova.change(task_state="migrating")
    nova.own._do_live_migration.side_effect = prepare
    if end == "stayed":
        nova.start_with_note(migration)
        map_volume(nova, "there")
        nova.gangwayd = {"wait": {"state": "stayed"}}
        nova.run_spawned()
    else:
        nova.start()
        nova.claim.touch()
        try:
            nova.manager._do_live_migration(nova.context, "there", instance, False, migration, None)
        except exception.MigrationError:
            assert end == "failed"
    assert is_mapped(nova, "here") and not nova.driver._is_moving(nova.uuid)


def test_orders_wait_for_cinder_if_a_restart_has_lost_the_sources_mapping(nova):
    add_volume(nova)
    map_volume(nova, "there")
    fail(nova.cinder.attachments, "list", cinders.ClientException(500))
    nova.migration("preparing")
    nova.claim.touch()
    nova.start()
    with pytest.raises(Stuck):
        nova.run_spawned()
    assert nova.driver._is_moving(nova.uuid)
