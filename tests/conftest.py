import contextlib
import os
from pathlib import Path

import pytest
from gangway_lab import process_ids
from own_cores import own_cores

# A small lab keeps about one core busy. With only one, its daemons would move one domain at a time.
CORES_OF_A_LAB = 2
CORES_OF_A_LARGE_LAB = 6


def pytest_addoption(parser):
    parser.addoption("--own-cores", metavar="FOLDER", help="see tests/own_cores.py")
    parser.addoption("--stage", default="pytest", help="names this run in the log of --own-cores")


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    """All labs of a run share one PID namespace. Without root there is no libvirt that needs it."""
    if not hasattr(config, "workerinput"):
        with contextlib.suppress(PermissionError):
            process_ids.enter_own()
    else:
        os.setsid()  # Linux shares the cores out by sessions, and each lab has one of its own


def cores_for(item):
    """0 for a test that starts no lab. Waiting for a core would take longer than it runs."""
    if mark := item.get_closest_marker("cores"):
        return mark.args[0]
    if item.get_closest_marker("large"):
        return CORES_OF_A_LARGE_LAB
    return CORES_OF_A_LAB if "lab" in item.fixturenames or item.get_closest_marker("long") else 0


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    folder, stage = item.config.option.own_cores, item.config.option.stage
    with contextlib.ExitStack() as stack:
        if folder and (count := cores_for(item)):
            stack.enter_context(own_cores(Path(folder), count, stage, item.nodeid))
        yield
