"""The command line of nova-lab: `up` and `down`."""

import argparse
import contextlib
import multiprocessing
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from gangway_lab import linux, reaper
from gangway_lab.errors import BadInput, LabError

from . import computes, controller, settings
from .instances import Launcher
from .site import Site

_HERE = Path(__file__).resolve().parent
_SOURCE = _HERE.parents[1]
_BIN = Path(os.environ.get("GANGWAY_BIN", _SOURCE / "build/bin")).resolve()
_GUEST_PARTS = _BIN.parent / "lib/gangway-lab"
_PACKAGES = _BIN.parent / "openstack"
_INSTANCES = {"vm-1": "r01-h01", "vm-2": "r01-h01", "vm-3": "r02-h01"}


def up(site: Site) -> None:
    if site.root.exists() and any(site.root.iterdir()):
        raise BadInput(f"{site.root} is not empty; if it has a cloud, take that down first")
    if not (_GUEST_PARTS / "kernel").exists():
        raise LabError(f"{_GUEST_PARTS} has no guest; run `make linux-guest` first")
    if not (_PACKAGES / "usr").exists():
        print(f"nova-lab: unpacking OpenStack into {_PACKAGES}", flush=True)
        linux.tool(_SOURCE / "tools/unpack-openstack", _PACKAGES)
    site.create(_PACKAGES, settings.environment(site, _PACKAGES))
    # A process can be ended in mid-step. Threads would go on starting services during the clean-up.
    builder = multiprocessing.Process(target=_build, args=[site])
    for number in reaper.STOP_SIGNALS:
        signal.signal(number, signal.default_int_handler)
    try:
        linux.tool(_BIN / "gangway-lab", "up", _HERE / "hosts.toml", "--dir", site.lab.root)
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
    print(f"nova-lab: up; try `{site.on_controller} openstack server list`")
    print(f"nova-lab: use GANGWAY_CONFIG={site.lab.client_config}")


def _build(site: Site) -> None:
    began = time.monotonic()

    def say(news: str) -> None:
        print(f"nova-lab: {news} after {time.monotonic() - began:.0f} s", flush=True)

    try:
        hosts = site.computes()
        settings.write_all(site, hosts)
        computes.connect(site, hosts)
        controller.start(site)
        say("the controller runs")
        computes.start(site, hosts)
        say(f"{len(hosts)} hosts have joined")
        Launcher(site, _GUEST_PARTS).launch(_INSTANCES)
        say(f"{len(_INSTANCES)} instances answer")
    except LabError as error:
        sys.exit(f"nova-lab: {error}")


def _stop(site: Site) -> None:
    site.kill_all()
    if site.lab.settings.exists():
        linux.tool(_BIN / "gangway-lab", "down", "--dir", site.lab.root)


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


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs OpenStack on the lab's libvirt hosts.")
    commands = parser.add_subparsers(dest="command", required=True)
    starting = commands.add_parser("up", help="start a cloud with a few instances")
    ending = commands.add_parser("down", help="end a cloud, and remove its directory")
    for command in (starting, ending):
        command.add_argument("--dir", type=Path, required=True, help="the cloud's directory")
    ending.add_argument("--keep-logs", action="store_true", help="leave the directory")
    arguments = parser.parse_args()
    try:
        if os.geteuid() != 0:
            raise LabError("libvirt hosts need root")
        if arguments.command == "up":
            up(Site(arguments.dir))
        else:
            down(Site(arguments.dir), arguments.keep_logs)
    except (LabError, OSError) as error:
        print(f"nova-lab: {error}", file=sys.stderr)
        sys.exit(getattr(error, "status", LabError.status))
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
