"""The plots of docs/benchmarks.md, from one report and the scenario that it ran."""

import numpy
from matplotlib import rcParams
from matplotlib.figure import Figure

rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})


def _axes(what):
    axes = Figure(figsize=(8, 2.8), dpi=110, layout="constrained").subplots()
    axes.set(xlabel="seconds since the command", ylabel=what)
    return axes


def _save(axes, file):
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncol=8, frameon=False)
    axes.figure.savefig(file)


def uplinks(report, scenario, file):
    axes, step = _axes("Mbps, in steps of 0.1 s"), report["uplinks"]["step_seconds"]
    for rack, series in report["uplinks"]["bits_per_second"].items():
        drained = rack in scenario.drained
        direction = "out" if drained else "in"
        use = numpy.array(series[direction]) / 1e6
        style = {"linewidth": 1.4} if drained else {"linewidth": 0.6, "alpha": 0.6}
        axes.plot((numpy.arange(len(use)) + 0.5) * step, use, label=f"{rack} {direction}", **style)
    axes.axhline(scenario.cap / 1e6, color="black", linewidth=0.7, linestyle="--", label="cap")
    axes.axvline(
        report["floor_seconds"], color="black", linewidth=0.7, linestyle=":", label="floor"
    )
    _save(axes, file)


def pauses(report, file):
    axes, families = _axes("pause, ms"), {}
    for pause in report["pauses"]:
        family = families.setdefault(pause["guest"].split("-")[0], [])
        family.append((pause["at_seconds"], pause["ms"]))
    for name, points in sorted(families.items()):
        axes.scatter(*zip(*points), s=14, label=name)
    _save(axes, file)
