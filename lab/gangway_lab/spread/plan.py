"""The directory that every machine is given: the scenario, the addresses and the certificates."""

import json
import socket
from typing import Any

from .. import configs
from .. import scenario as scenarios
from ..errors import BadInput
from ..layout import Layout, claim_directory


def prepare(arguments):
    scenario = scenarios.load(arguments.scenario).with_seed(arguments.seed)
    if any(guest.family.disks for guest in scenario.guests):
        raise BadInput("local disks need a lab on one machine; use `gangway-lab run`")
    names = [*scenarios.CONTROL_HOSTS, *scenario.hosts()]
    listed = arguments.addresses.read_text().split()
    if len(listed) < len(names):
        raise BadInput(
            f"{arguments.addresses} has {len(listed)} addresses; {len(names)} are needed"
        )
    addresses = dict(zip(names, map(_resolve, listed)))
    claim_directory(arguments.dir)
    layout = Layout(arguments.dir)
    layout.save_scenario(arguments.scenario, scenario, arguments.witness, addresses=addresses)
    configs.issue_certificates(layout, scenario, addresses)
    for rack in scenario.racks.values():
        print(
            f"{rack.name}: machines {names.index(rack.hosts[0])} to {names.index(rack.hosts[-1])}"
        )
    return 0


def _resolve(name):
    try:
        return socket.gethostbyname(name)
    except OSError:
        raise BadInput(f"{name} is unknown here; certificates need its IP address") from None


class BootLayout(Layout):
    """One boot's logs. A domain's XML names its console, so all boots share the consoles."""

    def consoles(self):
        return self.root.parent / "consoles"

    def guest_console(self, name):
        return self.consoles() / name


class Plan:
    def __init__(self, directory):
        self._shared = Layout(directory)
        settings = self._shared.load_settings() if self._shared.settings.exists() else {}
        if "addresses" not in settings:
            raise BadInput(f"{directory} was not made by `gangway-lab prepare`")
        self.scenario = self._shared.load_scenario()
        self.witness = settings["witness"]
        self.addresses = settings["addresses"]  # by host, in the order of the list
        self.floor_file = directory / "floor.json"

    def floor(self, terms: dict[str, Any]) -> dict[str, Any] | None:
        """As in the report, for a drain with those terms; or None if it has not been worked out."""
        found = json.loads(self.floor_file.read_text()) if self.floor_file.exists() else {}
        if not found or sorted(found.pop("to")) != sorted(terms["to"]):
            return None
        return found | {"floor_seconds": found["floor_seconds"] * self.scenario.cap / terms["cap"]}

    def layout(self, directory):
        """Of a new folder of logs."""
        directory.mkdir(parents=True, exist_ok=True)
        layout = BootLayout(directory)
        layout.certificates = self._shared.certificates
        return layout
