import os
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import Lab


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    item.failed = (yield).get_result().failed or getattr(item, "failed", False)


@pytest.fixture
def lab(request):
    """Its folder is on a disk, and is kept if the test fails."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    made = Lab(Path(tempfile.mkdtemp(prefix="gangway-test-", dir=scratch)))
    made.folder.chmod(0o711)  # for a QEMU that is not root
    yield made
    made.down()
    if request.node.failed:
        print(f"the logs are in {made.folder}")
    else:
        shutil.rmtree(made.folder)
