"""The disks of a failed migration of Nova's own, whose rollback has not deleted them."""

import pytest
from folder_cases import NO_MOVE, OF_NOVA, SPARE, end, fill, names_in, nova, prepare, unshared
from nova import exception
from small_nova import driver

__all__ = ["nova"]


def copy_half(nova):
    migration = nova.migration("running", "there", "here")
    arguments = nova.context, nova.instance(), migration.uuid, unshared()
    with nova.driver._block_migrations.preparing(*arguments):
        fill(nova, "disk")
    return migration


@pytest.fixture
def started(nova):
    nova.change(host="there", node="there")
    nova.start()
    nova.gangwayd |= NO_MOVE | {"may_start": {"allowed": True, "reason": ""}}


@pytest.fixture
def copying(nova, started):
    return copy_half(nova)


def test_they_go_once_their_migration_has_failed(nova, copying):
    fill(nova, *SPARE)
    nova.poll()
    assert nova.folder.exists()
    end(copying)
    nova.migration("running", "there", "third")
    nova.make_manager()
    nova.start()
    nova.poll()
    assert names_in(nova.folder.parent) == SPARE


@pytest.mark.parametrize(
    "obstacle",
    [
        lambda nova, own: end(own, "completed"),
        lambda nova, _: nova.change(host="here"),
        lambda nova, _: nova.domains.append(nova.uuid),
        lambda nova, _: nova.migration("migrating", "there", "here", "resize"),
        lambda nova, _: fill(nova, ".gangway-1-0-disk.whole"),
        lambda nova, _: nova.gangwayd.update(wait={"state": "pending"}),
        lambda nova, _: nova.gangwayd.update(may_start={"allowed": False}),
        lambda nova, _: nova.gangwayd.pop("wait"),
        lambda nova, _: nova.gangwayd.pop("may_start"),
    ],
    ids="completed home domain resize whole unsettled moving no-gangwayd no-ledger".split(),
)
def test_they_stay_if_they_may_be_in_use(nova, copying, obstacle):
    end(copying, "error")
    obstacle(nova, copying)
    nova.poll()
    assert "disk" in names_in(nova.folder)


def test_disks_that_were_there_before_stay(nova, started):
    fill(nova, "disk")
    end(copy_half(nova))
    nova.poll()
    assert "disk" in names_in(nova.folder)


def test_they_do_not_block_a_move_of_gangways(nova, copying, monkeypatch):
    monkeypatch.setattr(driver.LibvirtDriver, "_ensure_console_log_for_instance", lambda *_: None)
    end(copying)
    prepare(nova)
    assert names_in(nova.folder) == OF_NOVA


@pytest.mark.parametrize("status", ["failed", "running"])
def test_no_evacuation_boots_from_them(nova, copying, status):
    end(copying, status)
    nova.migration("pre-migrating", "there", "here", "evacuation")
    instance, answer = nova.change(task_state="rebuilding"), nova.gangwayd.pop("wait")
    with pytest.raises(exception.ComputeResourcesUnavailable, match="half-copied"):
        nova.driver.instance_exists(instance)
    nova.gangwayd["wait"] = answer
    nova.driver.instance_exists(instance)
    assert not nova.folder.exists()


def arrive(nova, claim):
    """An unshelving or a cold migration. Says whether Nova's own claim was reached."""
    kind = exception.InstanceFaultRollback if claim == "resize_claim" else exception.NovaException
    if claim == "resize_claim":
        nova.migration("pre-migrating", "there", None, "migration")
    try:
        getattr(nova.manager.rt, claim)(
            nova.context, nova.change(host="there" if claim == "resize_claim" else None)
        )
    except kind as error:
        assert "has left disks" in str(error)
        return False
    return True


@pytest.mark.parametrize("claim", ["instance_claim", "resize_claim"])
def test_no_unshelving_or_cold_migration_finds_them(nova, copying, claim):
    end(copying)
    answer = nova.gangwayd.pop("wait")
    assert not arrive(nova, claim) and "disk" in names_in(nova.folder)
    nova.gangwayd["wait"] = answer
    assert arrive(nova, claim) and not nova.folder.exists()


@pytest.mark.parametrize("claim", ["instance_claim", "resize_claim"])
@pytest.mark.parametrize("name", ["disk", ".gangway-1-0-disk.moving"])
def test_nor_do_they_find_the_old_disks_that_a_move_has_left(nova, started, claim, name):
    nova.driver._block_migrations.folders.add(nova.instance(), nova.migration("completed").uuid)
    fill(nova, *OF_NOVA, *SPARE, name)
    assert not arrive(nova, claim)
    (nova.folder / name).unlink()
    assert arrive(nova, claim)


def test_a_resize_on_its_own_host_keeps_its_disks(nova, started):
    nova.driver._block_migrations.folders.add(nova.instance(), nova.migration("failed").uuid)
    fill(nova, "disk")
    nova.manager.rt.resize_claim(nova.context, nova.change(host="here"))
    assert names_in(nova.folder) == ["disk"]
