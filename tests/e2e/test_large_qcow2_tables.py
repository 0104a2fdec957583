"""Each pause reads the tables of a local qcow2 image, and virt-install preallocates them all."""

import re
from pathlib import Path

import pytest
from harness import needs_root
from local_files import DESTINATION, IMAGES, MIB, SOURCE, LocalFleet, drive

pytestmark = [needs_root, pytest.mark.long]

TABLES = 128 * MIB  # of one TiB


def peak_of_source(lab):
    status = Path(f"/proc/{lab.hosts()[SOURCE]['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


def test_an_empty_terabyte_is_refused_for_its_tables_and_moves_under_a_longer_limit(lab):
    fleet = LocalFleet(lab)
    options = ["-f", "qcow2", "-o", "preallocation=metadata,lazy_refcounts=on"]
    fleet.tool(SOURCE, "qemu-img", "create", *options, IMAGES / "db", "1T")
    fleet.start(SOURCE, "db", devices=drive("db", form="qcow2"))
    fleet.wait_until_listed({"db": SOURCE})
    said = lab.gangway("drain", "r01", "--dry-run", "--max-pause", "10ms", status=3).stdout
    assert "tables of its large qcow2 image" in said

    before = peak_of_source(lab)
    fleet.drain("r01")
    assert fleet.domain(DESTINATION, "db").isActive()
    assert peak_of_source(lab) - before < 2 * TABLES
