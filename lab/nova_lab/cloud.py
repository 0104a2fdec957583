"""Starts and ends a whole cloud."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from gangway_lab import linux, reaper
from gangway_lab.errors import BadInput, LabError
from gangway_lab.scenario import CONTROL_HOSTS

from . import computes, controller, instances, packages, settings
from .settings import Sections
from .site import BIN, Site

HOSTS = Path(__file__).resolve().with_name("hosts.toml")
_GUEST_PARTS = BIN.parent / "lib/gangway-lab"


def stop_on_signals() -> None:
    """Makes each signal to stop an exception, so that a cloud is ended on the way out."""
    for number in reaper.STOP_SIGNALS:
        signal.signal(number, signal.default_int_handler)


@contextlib.contextmanager
def temporary(
    servers: Mapping[str, str],
    hosts: Path = HOSTS,
    local_disks: bool = False,
    **changes: Mapping[str, object],
) -> Iterator[Site]:
    """Its logs are kept after an exception."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    site = Site(Path(tempfile.mkdtemp(prefix="gangway-nova-", dir=scratch)))
    site.root.chmod(0o711)  # for a QEMU that is not root
    up(site, servers, hosts, local_disks, **changes)
    try:
        yield site
    except BaseException:
        down(site, keep_logs=True)
        print(f"nova-lab: the logs are in {site.root}", file=sys.stderr)
        raise
    down(site, keep_logs=False)


def up(
    site: Site,
    servers: Mapping[str, str],
    hosts: Path = HOSTS,
    local_disks: bool = False,
    **changes: Mapping[str, object],
) -> None:
    """`servers` has each instance's host, by its name. `changes` are sections of OpenStack's settings."""
    if os.geteuid() != 0:
        raise LabError("libvirt hosts need root")
    if site.root.exists() and any(site.root.iterdir()):
        raise BadInput(f"{site.root} is not empty; if it has a cloud, take that down first")
    if not (_GUEST_PARTS / "kernel").exists():
        raise LabError(f"{_GUEST_PARTS} has no guest; run `make linux-guest` first")
    if local_disks and not shutil.which("genisoimage"):
        raise LabError("config drives need genisoimage; install that package first")
    openstack = packages.openstack()
    site.create(openstack, packages.DRIVER, settings.environment(site, openstack))
    if local_disks:
        site.local_disks.touch()
    if newer := packages.newer_nova():
        packages.write_way_in(newer, site.newer_nova.parent)
        packages.copy_traits(newer, site.home / packages.MODULES)
    # A process can be ended in mid-step. Threads would go on starting services during the clean-up.
    builder = multiprocessing.Process(target=_build, args=[site, servers, changes])
    try:
        site.tell_lab("up", hosts)
        builder.start()
        builder.join()
    finally:
        if builder.is_alive():
            builder.kill()
            builder.join()
        if builder.exitcode != 0:
            _stop(site)
    if builder.exitcode != 0:
        raise LabError(f"the cloud did not come up; `down` removes its logs from {site.root}")


def _build(site: Site, servers: Mapping[str, str], changes: Sections) -> None:
    began = time.monotonic()

    def say(news: str) -> None:
        print(f"nova-lab: {news} after {time.monotonic() - began:.0f} s", flush=True)

    try:
        hosts = site.computes()
        settings.write_all(site, hosts, changes)
        computes.connect(site, hosts)
        controller.start(site)
        say("the controller runs")
        _introduce_gangway(site)
        computes.start(site, hosts)
        say(f"{len(hosts)} hosts have joined")
        instances.prepare(site, _GUEST_PARTS)
        linux.in_parallel(lambda item: instances.launch(site, *item), servers.items(), threads=4)
        say(f"{len(servers)} instances answer")
    except LabError as error:
        sys.exit(f"nova-lab: {error}")


def _introduce_gangway(site: Site) -> None:
    for name in (*CONTROL_HOSTS, *(host.name for host in site.computes())):
        settings.add_to_gangway(site, name, name in CONTROL_HOSTS)
        site.tell_lab("strike", "kill", name)
    site.tell_lab("undo")


def _stop(site: Site) -> None:
    site.kill()
    if site.lab.settings.exists():
        site.tell_lab("down")


def down(site: Site, keep_logs: bool) -> None:
    if not site.exists():
        raise BadInput(f"there is no cloud in {site.root}")
    _stop(site)
    if keep_logs:
        return
    site.on_controller.unlink(missing_ok=True)
    for folder in filter(Path.exists, (site.lab.root, site.home)):
        shutil.rmtree(folder)
    with contextlib.suppress(OSError):  # the user may have put files there
        site.root.rmdir()
