"""Stagings, what may befall their pages, and the drains that adopt them."""

import time
from pathlib import Path

from .rolls import LIMITS, ThreeRacks
from .story import ERASED


class Stagings(ThreeRacks):
    def stage(self, rack, to=None, mbps=None, *more):
        words = ["stage", rack, *["--to", to] * bool(to), *["--cap", f"{mbps}Mbps"] * bool(mbps)]
        args = dict(places=[rack], to=to and [to], cap=mbps and mbps * 10**6)
        return self.cli("stage", *words, *more, **args)["reply"]["id"]

    def vault_bytes(self):
        """On the host that has most."""
        vaults = (Path(self.hosts[host]["data_dir"]) / "vault" for host in self.uris)
        try:
            return max(sum(f.stat().st_blocks * 512 for f in v.rglob("*")) for v in vaults)
        except FileNotFoundError:  # it was erased just now
            return self.vault_bytes()

    def await_erasure(self, after, staged):
        self.soon(60, lambda: self.vault_bytes() < ERASED)
        self.saw("erasure", after=after, staged=staged, left=self.vault_bytes())

    def stage_and_drain(self, meanwhile):
        rack = self.fullest()
        self.stage(rack, to := self.others(rack)[0], 4)
        meanwhile(rack, to)
        staged = self.vault_bytes()
        self.cli("staged-plan", "drain", rack, "--dry-run", *LIMITS, places=[rack])
        self.await_drain(self.begin_drain([rack]))
        self.lab.command("undo")
        self.await_erasure("its drain", staged)

    def all_running(self):
        """Keeps the owners away."""
        self.rest()
        for name, found in self.r["rests"][-1]["libvirt"].items():
            for host, copy in found["copies"].items():
                if verb := {"paused": "resume", "shut off": "start"}.get(copy["state"]):
                    self.act(name, host, "state", "running", [verb, name])
        time.sleep(6)

    def staged_calmly(self):
        def meanwhile(rack, to):
            self.stage(rack)
            self.move([next(vm["name"] for vm in self.vms() if vm["rack"] == rack)], to)

        self.all_running()
        self.stage_and_drain(meanwhile)

    def staged_with_restarts(self):
        def meanwhile(_, to):
            self.strike("kill", to), self.strike("kill", "coordinator")
            self.rest()

        self.all_running()
        self.stage_and_drain(meanwhile)

    def staged_and_damaged(self):
        def meanwhile(_, to):
            one, other = self.random.sample([f"{to}-h01", f"{to}-h02"], 2)
            self.strike("corrupt", one)
            self.strike(self.random.choice(("wipe", "stale-disk", "corrupt")), other)
            self.rest()

        self.all_running()
        self.stage_and_drain(meanwhile)

    def staged_beside_owners(self):
        def meanwhile(rack, _):
            storm = self.upset()
            time.sleep(5)
            self.stage(rack)
            storm.join()

        self.stage_and_drain(meanwhile)

    def staged_in_vain(self):
        self.all_running()
        rack = self.fullest()
        staging, staged = self.stage(rack, to := self.others(rack)[0], 20), self.vault_bytes()
        self.strike("kill", f"{to}-h01")
        self.cli("cancel-staging", "drains", "cancel", staging, places=[rack])
        self.lab.command("undo")
        self.await_erasure("its cancellation", staged)
        self.rest()
        self.stage(rack, to, 20, "--keep", "5s")
        self.await_erasure("--keep", self.vault_bytes())
