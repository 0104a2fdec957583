"""The command line of nova-lab: `up`, `down` and `demo`."""

import argparse
import signal
import subprocess
import sys
from pathlib import Path

from gangway_lab.errors import LabError

from . import cloud, servers
from .site import Site

_SERVERS = {"vm-1": "r01-h01", "vm-2": "r01-h01", "vm-3": "r01-h02"}


def up(site: Site, local_disks: bool) -> None:
    cloud.up(site, _SERVERS, local_disks=local_disks)
    print(f"nova-lab: up; try `{site.on_controller} openstack server list`")
    print(f"nova-lab: use GANGWAY_CONFIG={site.lab.client_config}")


def demo() -> None:
    def show(command: str) -> None:
        print(f"\n$ {command}", flush=True)
        program, *words = command.split()
        line = site.gangway() if program == "gangway" else [site.on_controller, program]
        if subprocess.run([*line, *words]).returncode:
            raise LabError(f"`{command}` failed")

    with cloud.temporary(_SERVERS) as site:
        watched = servers.watch_all(site)
        listing = "openstack server list -c Name -c Status -c Host"
        for command in (listing, "gangway drain r01", listing, "openstack compute service list"):
            show(command)
        for server in watched:
            server.check(rack="r02")
    print("Nova, Placement, Neutron and Cinder agree, and every instance kept its TCP connection.")


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs OpenStack on the lab's libvirt hosts.")
    commands = parser.add_subparsers(dest="command", required=True)
    starting = commands.add_parser("up", help="start a cloud with a few instances")
    ending = commands.add_parser("down", help="end a cloud, and remove its directory")
    commands.add_parser("demo", help="start a cloud, drain a rack of it, and end it")
    for command in (starting, ending):
        command.add_argument("--dir", type=Path, required=True, help="the cloud's directory")
    starting.add_argument("--local-disks", action="store_true", help="share no instances' folder")
    ending.add_argument("--keep-logs", action="store_true", help="leave the directory")
    arguments = parser.parse_args()
    cloud.stop_on_signals()
    try:
        if arguments.command == "demo":
            demo()
        elif arguments.command == "up":
            up(Site(arguments.dir), arguments.local_disks)
        else:
            cloud.down(Site(arguments.dir), arguments.keep_logs)
    except (LabError, OSError) as error:
        print(f"nova-lab: {error}", file=sys.stderr)
        sys.exit(getattr(error, "status", LabError.status))
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
