"""A short campaign against the real system: one calm round, and two with faults."""

import shutil
import tempfile
from pathlib import Path

import pytest

from independent import campaign, record, rules
from independent.lab import Unsupported


@pytest.mark.long
@pytest.mark.cores(4)
def test_promises_hold_while_nodes_fail():
    scratch = Path(tempfile.mkdtemp(prefix="gangway-checker-", dir="/var/tmp"))
    try:
        campaign.run(scratch / "lab", seed=1, rounds=3)
    except Unsupported as why:
        shutil.rmtree(scratch)
        pytest.skip(str(why))
    seen = record.load(scratch / "lab")
    violations = "\n".join(map(str, rules.check(seen)))
    assert not violations, f"{violations}\nThe record is in {scratch}/lab"
    assert seen.faults and seen.batches and seen.proofs and seen.uplinks and len(seen.rests) == 4
    shutil.rmtree(scratch)
