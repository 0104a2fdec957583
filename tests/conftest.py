import contextlib

import pytest
from gangway_lab import process_ids


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    """All labs of a run share one PID namespace. Without root there is no libvirt that needs it."""
    if not hasattr(config, "workerinput"):
        with contextlib.suppress(PermissionError):
            process_ids.enter_own()
