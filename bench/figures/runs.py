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
    tree: str = ""  # "baseline", or this tree with a patch of bench/variants; or this tree
    folder: str = "scenarios"
    limits: bool = False  # measure the machine's beside it


def _with_fault(do, target, lasts=None):
    fault = f'[[faults]]\nat = "50%"\ndo = "{do}"\ntarget = "{target}"\n'
    return Run("standard", fault=fault + (f'for = "{lasts}"\n' if lasts else ""))


COMPARED = ("baseline", "standard")  # timed alternately, several times; the others run once
RUNS = {
    "baseline": Run("standard", tree="baseline"),
    "standard": Run("standard"),
    "incompressible": Run("incompressible"),
    "nothing-shared": Run("nothing-shared"),
    "busy-hosts": Run("busy-hosts", limits=True),
    "verify-full": Run("busy-hosts", "-- --verify full --max-pause 1s"),
    "giant": Run("giant"),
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
    "mixed": Run("mixed"),
    "writers": Run("writers"),
    "no-deltas": Run("writers", tree="no-deltas"),
    "real-files": Run("real-files", folder="bench"),
    "level-3": Run("real-files", folder="bench", tree="level-3"),
}


def _check_out(name, tree):
    commit = (ROOT / "bench/BASELINE").read_text().strip() if name == "baseline" else "HEAD"
    subprocess.run(["git", "clone", "--quiet", ROOT, tree], check=True)
    subprocess.run(["git", "-C", tree, "checkout", "--quiet", commit], check=True)
    if name != "baseline":
        patch = ROOT / f"bench/variants/{name}.patch"
        subprocess.run(["git", "-C", tree, "apply", patch], check=True)


def build(names, folder):
    """This tree, and the others that are wanted. All before any run, which they would slow."""
    others = sorted({RUNS[name].tree for name in names} - {""})
    for name in others:
        if not (folder / name).exists():
            _check_out(name, folder / name)
    for tree in [ROOT, *(folder / name for name in others)]:
        subprocess.run(["make", "-C", tree, "build"], check=True, stdout=subprocess.DEVNULL)
    if any(RUNS[name].scenario == "real-files" for name in names):
        subprocess.run([ROOT / "bench/make-images"], check=True)
    if any(RUNS[name].limits for name in names):
        command = ["cmake", "--build", ROOT / "build", "--target", "bench-hash-and-compress"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def make(name, seed, folder):
    """Leaves the report in `folder` and returns it. None if the lab made none."""
    run, stem = RUNS[name], folder / f"{name}.{seed}"
    scenario, file, log = (Path(f"{stem}.{kind}") for kind in ("toml", "json", "log"))
    text = (ROOT / run.folder / f"{run.scenario}.toml").read_text()
    scenario.write_text(text.replace('"../', f'"{ROOT}/') + run.fault)
    file.unlink(missing_ok=True)
    lab = (folder / run.tree if run.tree else ROOT) / "build/bin/gangway-lab"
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
