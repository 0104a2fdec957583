"""Each rule about local disks accepts a true record, and objects to a false one."""

import pytest

from made_up import A, B, assert_caught, call, drain, objections, record
from verdicts.rules import local_disks


def moved(second=(2, B, 301, 0, 0), files={A: [".gangway-1-0-db.old"], B: ["db"]}):
    rest = dict(at=3, files=files, libvirt=dict(db=dict(copies={B: {}})))
    return record(writes=dict(db=[(1, A, 300, 0, 0), second]), rests=[rest])


def test_a_true_record_passes():
    assert not objections(local_disks, moved())


@pytest.mark.parametrize(
    "lie, promise, words",
    [
        (dict(second=(2, B, 299, 0, 0)), "Q4", "after 300"),
        (dict(second=(2, B, 301, 1, 0)), "Q1", "a wrong block"),
        (dict(files={A: ["db"], B: ["db"]}), "Q2", "its disk on"),
        (dict(files={A: [], B: []}), "Q3", "its disk on []"),
    ],
)
def test_a_lie_is_caught(lie, promise, words):
    assert_caught(local_disks, moved(**lie), promise, words)


@pytest.mark.parametrize("reported, is_true", [(2, True), (1, False)])
def test_a_chunk_that_crosses_again_must_be_reported(reported, is_true):
    r = moved() | dict(gangs=[dict(begin=2, chunks_twice=2)])
    call(r, "watch", 10, 11, drain("d-1", 1, 10, pages=dict(disk_bytes_resent=reported << 16)))
    assert (not objections(local_disks, r)) == is_true
