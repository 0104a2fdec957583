"""Which steps of a live migration act. test_driver.py runs these; late_messages.py is the long form."""

import contextlib

import pytest
from gangway_nova import entries
from nova import context as contexts
from nova import exception, objects, rpc
from small_nova import SmallNova

CHECK, PREPARE, COMPLETE = entries.ADVANCES
ROLL_BACK, DISCONNECT, DROP_CLAIM = entries.UNDOINGS
BEGIN, ABORT, FORCE = entries.AT_SOURCE
# Each status of a migration, and the messages that Nova sends in it.
GOOD = [
    ("accepted", [CHECK, BEGIN]),
    ("queued", []),
    ("preparing", [PREPARE]),
    ("running", [FORCE, COMPLETE]),
    ("completed", []),
]
ABORTED = [*GOOD[:3], ("running", [ABORT, DISCONNECT, DROP_CLAIM]), ("cancelled", [ROLL_BACK])]
UNPREPARED = [*GOOD[:3], ("error", entries.UNDOINGS)]
ROUTES = [("there", "here"), ("here", "there")]


@pytest.fixture
def nova(tmp_path, monkeypatch):
    made = SmallNova(tmp_path, monkeypatch.setattr)
    made.start()
    return made


def set_status(migration, status):
    migration.status = status
    migration.save()


def context_of_source(nova, migration):
    """As the source's driver leaves it, and as it comes out of the queue."""
    context, serializer = contexts.get_admin_context(), rpc.RequestContextSerializer(None)
    nova.manager._do_live_migration(context, "", nova.instance(), False, migration, None)
    return serializer.deserialize_context(serializer.serialize_context(context))


def message(nova, name, migration, context):
    arguments = {"instance": nova.instance()}
    if name in (CHECK, BEGIN):
        arguments["migration"] = migration.obj_clone()
    elif name == ABORT:
        arguments["migration_id"] = migration.id
    elif name == ROLL_BACK:
        data = objects.LibvirtLiveMigrateData(migration=migration.obj_clone())
        arguments |= {"destroy_disks": True, "migrate_data": data}
    is_of_source = name not in (CHECK, *entries.AT_SOURCE)
    return name, context if is_of_source else nova.context, arguments


def acts(nova, name, context, arguments):
    """Whether it reaches any code of Nova's, or changes a record."""
    records = lambda: (dict(nova.neutron.bindings), dict(nova.shares), nova.instance().updated_at)
    before = records()
    nova.own.reset_mock()
    with contextlib.suppress(exception.MigrationError):
        getattr(nova.manager, name)(context, **arguments)
    return bool(nova.own.mock_calls) or records() != before


def migrate(nova, course, source, destination):
    """Delivers this host's messages in time, and each must act. Yields those so far in each phase."""
    nova.change(host=source, task_state="migrating")
    migration, sent = nova.migration("accepted", source, destination), []
    nova.shares[migration.uuid] = {source}
    context = context_of_source(nova, migration)
    for status, names in course:
        set_status(migration, status)
        for name in names:
            if (source if name in entries.AT_SOURCE else destination) == "here":
                sent.append(message(nova, name, migration, context))
                acts(nova, *sent[-1])
                assert getattr(nova.own, name).called, f"{name} is ignored while {status}"
        yield sent
    nova.change(host=destination if status == "completed" else source, task_state=None)
    yield sent


@pytest.mark.parametrize("later", [*ROUTES, ("there", "third")], ids="-".join)
@pytest.mark.parametrize("earlier", ROUTES, ids="-".join)
def test_no_message_of_an_earlier_migration_acts(nova, earlier, later):
    recorded = []
    for course in (GOOD, ABORTED, UNPREPARED):
        *_, sent = migrate(nova, course, *earlier)
        # The API's order to force a completion names no migration. It deletes and records nothing.
        recorded += [each for each in sent if each[0] != FORCE or later[0] != "here"]
    for course in (GOOD, ABORTED):
        for phase, _ in enumerate(migrate(nova, course, *later)):
            assert [each[0] for each in recorded if acts(nova, *each)] == [], phase


@pytest.mark.parametrize("course", [GOOD, ABORTED, UNPREPARED])
def test_an_evacuation_ends_all_steps(nova, course):
    *_, sent = migrate(nova, course, "there", "here")
    nova.migration("done", "here", "third", "evacuation")
    nova.change(host="third")
    assert not any(acts(nova, *each) for each in sent)


@pytest.mark.parametrize("name", [PREPARE, COMPLETE])
def test_a_failed_migration_is_not_led_on(nova, name):
    *_, sent = migrate(nova, GOOD[:-1], "there", "here")
    set_status(objects.MigrationList.get_by_filters(nova.context, {})[0], "error")
    assert not acts(nova, *next(each for each in sent if each[0] == name))


def test_a_source_without_the_driver_is_obeyed_while_its_migration_is_open(nova):
    sent = {"instance": nova.change(host="there", task_state="migrating")}
    assert not acts(nova, PREPARE, nova.context, sent)
    nova.migration("preparing", "there", "here")
    assert acts(nova, PREPARE, nova.context, sent)


@pytest.mark.parametrize("status", ["completed", "error"])
def test_a_completion_acts_while_its_instance_waits_for_it(nova, status):
    sent = {"instance": nova.change(host="there", task_state="migrating")}
    nova.migration(status, "there", "here")
    assert acts(nova, COMPLETE, nova.context, sent)
    nova.change(host="third", task_state=None)  # shelved, and unshelved
    assert not acts(nova, COMPLETE, nova.context, sent)


@pytest.mark.parametrize("status", ["accepted", "error"])
def test_a_rival_that_is_refused_does_not_stop_a_completion(nova, status):
    sent = {"instance": nova.change(host="there", task_state="migrating")}
    context = context_of_source(nova, nova.migration("running", "there", "here"))
    nova.migration(status, "there", "here")
    assert acts(nova, COMPLETE, context, sent)


def test_a_restarted_source_still_names_its_migration(tmp_path, monkeypatch):
    nova = SmallNova(tmp_path, monkeypatch.setattr)
    migration = nova.migration("running")
    nova.change(task_state="migrating")
    nova.start_with_note(migration)
    nova.gangwayd = {"wait": {"state": "stayed"}}
    nova.run_spawned()
    assert migration.uuid in nova.own._rollback_live_migration.call_args.args[0].resource_uuid


def test_nova_manage_can_disconnect_a_volume_on_its_instances_host(nova):
    of_a_late_source = context_of_source(nova, nova.migration("error", "there", "here"))
    sent = {"instance": nova.change(vm_state="stopped")}
    assert acts(nova, DISCONNECT, nova.context, sent)
    assert not acts(nova, DISCONNECT, of_a_late_source, sent)
    nova.migration("done", "here", "there", "evacuation")
    nova.change(host="there")
    assert not acts(nova, DISCONNECT, nova.context, sent)
