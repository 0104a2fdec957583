"""What a backup of the store has recorded is not taken for the present."""

import shutil
from pathlib import Path

import pytest
from harness import needs_root, scenario, vms, wait_for
from test_wrong_store import (
    CONTROL,
    await_check_ins,
    await_marks,
    disputing,
    exchange_store,
    status,
)

pytestmark = [needs_root, pytest.mark.long]


def restore_backup(lab):
    """Unlike exchange_store(), it undoes no other fault."""
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
    for name in CONTROL:
        store = Path(lab.hosts()[name]["data_dir"], "store")
        shutil.rmtree(store)
        shutil.copytree(lab.folder / "backup" / name, store)
    lab.command("undo", "power-loss")


def test_no_rack_is_safe_while_an_accepted_backup_lacks_a_host(lab):
    lab.up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2, 3)))
    late = "r03-h03"
    lab.command("strike", "kill", late)
    lab.gangway("host", "forget", late)
    exchange_store(lab, save_as="backup", put_back="backup")
    wait_for(lambda: late in lab.gangway("host", "list").stdout)
    await_marks(lab)
    lab.command("strike", "pause", late)
    restore_backup(lab)
    wait_for(lambda: len(disputing(lab)) == 5)
    store = status(lab)["store_id"]
    lab.gangway("store", "accept", store)
    wait_for(lambda: sum(host["live"] for host in status(lab)["hosts"]) == 5)
    await_check_ins(lab)
    assert "had other hosts" in lab.gangway("drain", "r03", status=3).stdout

    lab.gangway("store", "accept", store, "--no-hosts-missing")
    lab.gangway("drain", "r03")

    # A later acceptance waits again, and that ends by itself.
    lab.command("undo")
    wait_for(lambda: disputing(lab) == [late])
    lab.gangway("store", "accept", store)
    wait_for(lambda: "are known again" in lab.gangway("events").stdout)
