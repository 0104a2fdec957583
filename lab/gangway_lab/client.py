"""The real `gangway` command, as the lab uses it."""

import contextlib
import json
import subprocess
import time

from .errors import LabError
from .layout import program


class Client:
    def __init__(self, config, entered=contextlib.nullcontext):
        """`entered` makes a context in which the control hosts can be reached."""
        self._config = config
        self._entered = entered

    def start(self, *arguments, **options):
        command = [program("gangway"), "--config", self._config, *arguments]
        with self._entered():
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, text=True, **options)

    def run(self, *arguments, timeout=10, statuses=(0,)):
        process = self.start(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            output, complaint = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            output, complaint = process.communicate()[0], f"no answer in {timeout:.0f} s"
        if process.returncode not in statuses:
            raise LabError(f"gangway {' '.join(map(str, arguments))}: {complaint.strip()}")
        return output

    def status(self):
        return json.loads(self.run("status", "--json"))

    def vms(self, timeout=10):
        return json.loads(self.run("vm", "list", "--json", timeout=timeout))

    def create_guests(self, scenario, definitions):
        if scenario.created():
            memory = sum(guest.family.memory for guest in scenario.guests)
            self.run(
                "vm", "create", definitions, timeout=120 + len(scenario.guests) + memory / 20e6
            )

    def wait_for_guests(self, names, timeout):
        """Until Gangway lists those domains."""
        deadline = time.monotonic() + timeout
        while names and (
            names := set(names)
            - {vm["name"] for vm in self.vms(timeout) if vm["state"] == "running"}
        ):
            if time.monotonic() > deadline:
                raise LabError(f"Gangway does not list {', '.join(sorted(names))}")
            time.sleep(0.1)

    def wait_for_hosts(self, count, timeout, check=lambda: None):
        """Until the coordinator answers and knows of that many live hosts. `check` may raise."""
        deadline = time.monotonic() + timeout
        while True:
            try:
                live = sum(bool(host.get("live")) for host in self.status().get("hosts", []))
                trouble = f"only {live} of {count} hosts are live"
                if live >= count:
                    return
            except LabError as error:
                trouble = error
            check()
            if time.monotonic() > deadline:
                raise LabError(f"the cluster did not come up in {timeout:.0f} s: {trouble}")
            time.sleep(0.1)
