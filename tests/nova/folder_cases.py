"""Which files the driver deletes where hosts share no folder. test_driver.py runs these."""

import pytest
from nova import context as contexts
from nova import exception, objects
from nova.conf import CONF
from small_nova import SmallNova, driver

OF_NOVA = ["console.log", "disk.config", "disk.info"]
SPARE = [".gangway-1-0-disk.old", ".gangway-1-1-disk.eph0.kept", ".gangway-2-3-disk.hint"]
NO_MOVE = {"may_start": {"allowed": True}, "wait": {"state": "unknown"}}
GANGWAYS = contexts.RequestContext(global_request_id=driver.REQUEST_ID_PREFIX + "0" * 12)


@pytest.fixture
def nova(tmp_path, monkeypatch):
    made = SmallNova(tmp_path, monkeypatch.setattr)
    CONF.set_override("instances_path", str(tmp_path / "instances"))
    made.folder = tmp_path / "instances" / made.uuid
    made.folder.parent.mkdir()
    made.domains = []
    return made


def fill(nova, *names):
    nova.folder.mkdir(exist_ok=True)
    for name in names:
        (nova.folder / name).touch()


def names_in(folder):
    return sorted(file.name for file in folder.iterdir())


def unshared(**fields):
    return objects.LibvirtLiveMigrateData(
        is_shared_instance_path=False, is_shared_block_storage=False, block_migration=True, **fields
    )


# ---- At the source


def end_move(nova, outcome, status="running"):
    data = unshared(migration=nova.migration(status))
    departure = driver.Departure(nova.manager, None, data, objects.BlockDeviceMappingList())
    driver.Notes(nova.claim.parents[1] / "gangway-here").save("note", departure.note())
    nova.neutron.bindings["there"] = "INACTIVE"
    nova.start()
    nova.gangwayd = {"wait": {"state": outcome}}
    nova.run_spawned()


@pytest.mark.parametrize("outcome", ["moved", "unknown"])
def test_a_source_keeps_its_spare_copies_beside_the_folder(nova, outcome):
    fill(nova, *OF_NOVA, *SPARE)
    end_move(nova, outcome)
    assert names_in(nova.folder.parent) == SPARE


@pytest.mark.parametrize("outcome", ["moved", "unknown"])
@pytest.mark.parametrize("disk", ["disk", "disk.swap", ".gangway-1-0-disk.moving"])
def test_a_source_deletes_no_disk(nova, outcome, disk):
    fill(nova, *OF_NOVA, disk)
    end_move(nova, outcome)
    nova.own.delete_instance_files.assert_not_called()
    assert names_in(nova.folder) == sorted([*OF_NOVA, disk])


def test_a_rollback_orders_no_deletion_at_the_destination(nova):
    nova.change(task_state="migrating")
    nova.domains = [nova.uuid]
    end_move(nova, "stayed")
    data = nova.own._rollback_live_migration.call_args.args[3]
    assert nova.manager._live_migration_cleanup_flags(data) == (False, False)


def test_a_source_that_returns_after_an_award_leaves_the_records_to_an_evacuation(nova):
    nova.queue.call.side_effect = lambda _, ask, **__: ask == "gangway_has_disks" and "owned"
    end_move(nova, "moved", "error")
    assert (nova.instance().host, nova.neutron.bindings["here"]) == ("here", "ACTIVE")


def begin_to_leave(nova):
    nova.start()
    nova.own.libvirt.get_guest().get_xml_desc.return_value = "<domain/>"
    migration = nova.migration("preparing")
    ask = nova.manager._do_pre_live_migration_from_source
    ask(GANGWAYS, "there", nova.instance(), None, migration, unshared(), [])
    return migration


def test_a_source_removes_a_folder_that_novas_completion_has_left(nova):
    fill(nova, *OF_NOVA)
    end(begin_to_leave(nova), "error")
    nova.gangwayd |= NO_MOVE
    nova.claim.touch()
    for _ in range(2):
        nova.poll()
        assert nova.folder.exists()
        nova.change(host="there")
    nova.claim.unlink()
    nova.poll()
    assert not nova.folder.exists()


@pytest.mark.parametrize("state", ["unknown", "pending", None])
def test_a_source_asks_gangwayd_before_nova_deletes_a_folder_of_a_move(nova, state):
    fill(nova, "disk")
    end(begin_to_leave(nova), "error")
    nova.gangwayd = {"wait": {"state": state}} if state else {}
    nova.driver.delete_instance_files(nova.change(host="third"))  # as after an evacuation
    assert nova.own.delete_instance_files.called == (state == "unknown")


def test_novas_own_migration_leaves_its_source_without_gangwayd(nova):
    fill(nova, "disk")
    nova.start()
    nova.driver.delete_instance_files(nova.change(task_state="migrating"))
    nova.own.delete_instance_files.assert_called_once()


@pytest.mark.parametrize("since", ["nothing", "evacuating", "unshelved"])
def test_novas_own_rollback_needs_no_destination_to_delete_its_bindings(nova, since):
    nova.start()
    instance, data = nova.instance(), unshared(migration=nova.migration("running"))
    if since == "evacuating":
        nova.migration("pre-migrating", kind="evacuation")
    nova.change(host="there" if since == "unshelved" else "here")
    nova.manager._rollback_live_migration(nova.context, instance, "there", data)
    calls = [each.kwargs for each in nova.own.network_api.setup_networks_on_host.call_args_list]
    assert calls == [{"host": "there", "teardown": True}] * (since == "nothing")


def test_a_source_does_not_touch_its_bases_during_a_move(nova):
    begin_to_leave(nova)
    nova.driver.manage_image_cache(nova.context, [])
    nova.own.manage_image_cache.assert_not_called()


# ---- At the destination


@pytest.fixture
def prepared(nova, monkeypatch):
    """The migration for which this host has made the folder."""
    monkeypatch.setattr(driver.LibvirtDriver, "_ensure_console_log_for_instance", lambda *_: None)
    nova.change(host="there", node="there")
    nova.start()
    nova.gangwayd |= NO_MOVE
    return prepare(nova)


def prepare(nova):
    migration, data = nova.migration("running", "there", "here"), unshared()
    arguments = GANGWAYS, nova.instance(), migration.uuid, data
    with nova.driver._block_migrations.preparing(*arguments):
        assert data.is_shared_block_storage, "Nova would make empty disks"
        if nova.folder.exists():
            raise exception.DestinationDiskExists(path=nova.folder)
        fill(nova, *OF_NOVA)
    assert not data.is_shared_block_storage
    return migration


def end(migration, status="failed"):
    migration.status = status
    migration.save()


def test_a_destination_removes_its_folder_once_the_migration_has_failed(nova, prepared):
    fill(nova, *SPARE)
    nova.poll()
    assert nova.folder.exists()
    end(prepared)
    nova.make_manager()
    nova.start()
    nova.poll()
    assert names_in(nova.folder.parent) == SPARE


@pytest.mark.parametrize(
    "obstacle",
    [
        lambda nova: fill(nova, "disk"),
        lambda nova: fill(nova, ".gangway-1-0-disk.whole"),
        lambda nova: nova.domains.append(nova.uuid),
        lambda nova: nova.change(host="here"),
        lambda nova: nova.migration("pre-migrating", "there", "here", "resize"),
        lambda nova: nova.gangwayd.update(may_start={"allowed": False}),
        lambda nova: nova.gangwayd.pop("may_start"),
        lambda nova: nova.gangwayd.update(wait={"state": "pending"}),
    ],
)
def test_a_folder_that_may_be_in_use_stays(nova, prepared, obstacle):
    end(prepared)
    obstacle(nova)
    nova.poll()
    assert set(OF_NOVA) <= set(names_in(nova.folder))


def test_the_next_attempt_need_not_wait_for_the_sweep(nova, prepared):
    end(prepared)
    fill(nova, "stale")
    prepare(nova)
    nova.poll()
    assert names_in(nova.folder) == OF_NOVA


def test_a_folder_that_was_there_before_stays(nova, prepared):
    end(prepared)
    nova.poll()
    fill(nova, "mine")
    with pytest.raises(exception.DestinationDiskExists):
        prepare(nova)
    for migration in driver.history.unfinished():
        end(migration)
    nova.poll()
    assert names_in(nova.folder) == ["mine"]


def test_the_image_cache_keeps_the_base_of_an_arriving_instance(nova, prepared):
    end(prepared, "error")
    nova.domains = [nova.uuid]
    nova.poll()
    nova.driver.manage_image_cache(nova.context, [])
    nova.own.manage_image_cache.assert_not_called()
    nova.change(host="here")
    nova.poll()
    nova.driver.manage_image_cache(nova.context, [])
    assert [each.uuid for each in nova.own.manage_image_cache.call_args.args[1]] == [nova.uuid]


@pytest.mark.parametrize("is_gangways", [True, False])
def test_novas_own_rollback_deletes_only_its_own_folder(nova, prepared, is_gangways):
    end(prepared)
    if not is_gangways:
        nova.poll()
    fill(nova, "disk")
    assert is_rolled_back(nova, nova.migration("error", "there", "here")) != is_gangways


def is_rolled_back(nova, migration):
    """The driver's part, which comes after the gate's check and after calls to Neutron."""
    data, roll_back = (
        unshared(migration=migration),
        nova.driver.rollback_live_migration_at_destination,
    )
    roll_back(nova.context, nova.instance(), [], {}, destroy_disks=True, migrate_data=data)
    return nova.own.rollback_live_migration_at_destination.called


def fail_to_list(nova):
    """As an error of the disk would, this makes each look at the folder fail."""
    nova.folder.parent.rename(nova.folder.parent.with_name("elsewhere"))
    nova.folder.parent.symlink_to(nova.folder.parent)


@pytest.mark.parametrize(
    "obstacle",
    [
        lambda nova: nova.migration("running", "there", "here"),
        lambda nova: nova.migration("error", "there", "here"),
        lambda nova: nova.gangwayd.update(wait={"state": "pending"}),
        lambda nova: nova.gangwayd.update(may_start={"allowed": False}),
        lambda nova: nova.gangwayd.pop("wait"),
        lambda nova: nova.gangwayd.pop("may_start"),
        fail_to_list,
    ],
    ids="later later-failed unsettled moving no-gangwayd no-ledger no-look".split(),
)
def test_novas_own_rollback_deletes_nothing_that_may_be_in_use(nova, prepared, obstacle):
    end(prepared)
    nova.poll()
    own = nova.migration("failed", "there", "here")
    fill(nova, "disk")
    obstacle(nova)
    assert not is_rolled_back(nova, own)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_only_a_deletion_takes_the_disks_that_a_move_has_brought(nova, prepared, is_deleted):
    end(prepared, "error")
    fill(nova, "disk")
    nova.driver.delete_instance_files(nova.change(task_state="deleting" if is_deleted else None))
    assert nova.own.delete_instance_files.called == is_deleted


@pytest.mark.parametrize(
    "names, has",
    [
        (["disk"], "owned"),
        (["disk", ".gangway-1-0-disk.whole"], "whole"),
        (["disk", ".gangway-1-0-disk.partial"], ""),
        (SPARE, ""),
    ],
)
def test_a_destination_says_which_disks_it_has(nova, prepared, names, has):
    fill(nova, *names)
    assert nova.manager.gangway_has_disks(nova.context, instance=nova.instance()) == has


@pytest.mark.parametrize("holder", ["here", "third"])
def test_an_evacuation_goes_only_to_the_host_that_has_the_disks(nova, prepared, holder):
    end(prepared, "error")
    if holder == "here":
        fill(nova, "disk")
    else:
        end(nova.migration("running", "there", "third"), "error")
    nova.gangwayd["may_start"] = {"allowed": True, "reason": ""}
    nova.queue.call.side_effect = lambda _, ask, **__: ask == "gangway_has_disks" and "owned"
    instance = nova.change(task_state="rebuilding")
    if holder == "here":
        assert nova.driver.instance_exists(instance) is False
    else:
        with pytest.raises(exception.ComputeResourcesUnavailable, match="evacuate it to that"):
            nova.driver.instance_exists(instance)


@pytest.mark.parametrize("remedy", ["shared storage", "forced down"])
def test_an_evacuation_waits_for_a_silent_host_that_may_have_the_disks(nova, remedy):
    nova.start()
    instance = nova.change(host="lost", task_state="rebuilding")
    nova.migration("error", "lost", "there")
    nova.gangwayd["may_start"] = {"allowed": True, "reason": ""}
    nova.queue.call.side_effect = TimeoutError
    with pytest.raises(exception.ComputeResourcesUnavailable, match="may have its local disks"):
        nova.driver.instance_exists(instance)
    fill(nova) if remedy == "shared storage" else nova.change_service("there", forced_down=True)
    nova.driver.instance_exists(instance)
