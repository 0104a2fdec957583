"""The runs behind docs/benchmarks.md, and how each is made."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Run:
    scenario: str
    options: str = ""  # of `gangway-lab run`
    fault: str = ""  # added to the scenario
    baseline: bool = False
    limits: bool = False  # measure the machine's beside it


def _with_fault(do, target, lasts=None):
    fault = f'[[faults]]\nat = "50%"\ndo = "{do}"\ntarget = "{target}"\n'
    return Run("standard", fault=fault + (f'for = "{lasts}"\n' if lasts else ""))


COMPARED = ("baseline", "standard")  # timed alternately, several times; the others run once
RUNS = {
    "baseline": Run("standard", baseline=True),
    "standard": Run("standard"),
    "incompressible": Run("incompressible"),
    "nothing-shared": Run("nothing-shared"),
    "deep": Run("deep", limits=True),
    "dedup-host": Run("standard", "-- --dedup host"),
    "dedup-off": Run("standard", "-- --dedup off"),
    "compress-off": Run("standard", "-- --compress off"),
    "kill-dedup-server": _with_fault("kill", "dedup-server", "3s"),
    "kill-rack-lead": _with_fault("kill", "rack-lead", "3s"),
    "kill-coordinator": _with_fault("kill", "coordinator", "3s"),
    "ext4": Run("standard", "--ext4"),
    "holder-power-loss": _with_fault("power-loss", "holder"),
    "tight": Run("tight"),
    "funnel": Run("funnel"),
    "clones": Run("clones"),
}


def build(names, folder):
    """This tree, and the baseline's if it is wanted. All before any run, which they would slow."""
    trees = [ROOT]
    if "baseline" in names:
        trees.append(tree := folder / "baseline")
        if not tree.exists():
            commit = (ROOT / "bench/BASELINE").read_text().strip()
            subprocess.run(["git", "clone", "--quiet", "--no-checkout", ROOT, tree], check=True)
            subprocess.run(["git", "-C", tree, "checkout", "--quiet", commit], check=True)
    for tree in trees:
        subprocess.run(["make", "-C", tree, "build"], check=True, stdout=subprocess.DEVNULL)
    if any(RUNS[name].limits for name in names):
        command = ["cmake", "--build", ROOT / "build", "--target", "bench-hash-and-compress"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def make(name, seed, folder):
    """Leaves the report in `folder` and returns it. None if the lab made none."""
    run, stem = RUNS[name], folder / f"{name}.{seed}"
    scenario, file, log = (Path(f"{stem}.{kind}") for kind in ("toml", "json", "log"))
    scenario.write_text((ROOT / f"scenarios/{run.scenario}.toml").read_text() + run.fault)
    file.unlink(missing_ok=True)
    lab = (folder / "baseline" if run.baseline else ROOT) / "build/bin/gangway-lab"
    with open(log, "w") as output:
        command = [lab, "run", scenario, "--seed", str(seed), "--report", file]
        subprocess.run(command + run.options.split(), stdout=output, stderr=output)
    if not file.exists():
        print(f"{name}: {log.read_text()[-300:]}", file=sys.stderr)
        return None
    report = json.loads(file.read_text())
    if run.limits:
        rates = subprocess.check_output([ROOT / "bench/limits/measure.py", scenario])
        report["limits"] = json.loads(rates)
        file.write_text(json.dumps(report))
    return report


def load(folder):
    """For each run that has been made, its reports by seed."""
    found = {name: sorted(folder.glob(f"{name}.*.json")) for name in RUNS}
    return {
        name: [json.loads(file.read_text()) for file in files]
        for name, files in found.items()
        if files
    }
