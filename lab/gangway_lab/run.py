"""`gangway-lab run`: one scenario from nothing to its report."""

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from . import (
    disk_check,
    drain,
    errors,
    final_check,
    isolation,
    linux,
    local_disks,
    processes,
    qemu_guests,
    reaper,
    report,
    resources,
)
from . import scenario as scenarios
from .cluster import Cluster
from .faults import FaultInjector
from .layout import Layout, claim_directory
from .schedule import Schedule

_RECOVERY_TIMEOUT = 90  # seconds, after the last fault has been undone


def run(arguments):
    scenario = scenarios.load(arguments.scenario).with_seed(arguments.seed)
    _, terms = drain.command_for(scenario, arguments.witness, arguments.options, "")  # or refuses
    if arguments.stage is not None:
        drain.staging_for(scenario, terms, arguments.stage_cap)
    elif arguments.stage_cap is not None:
        raise errors.BadInput("--stage-cap needs --stage")
    if arguments.report and not arguments.report.absolute().parent.is_dir():
        raise errors.BadInput(f"--report {arguments.report}: there is no such directory")
    # Not /tmp, which is often a tmpfs: the vaults must be on a disk.
    scratch = Path(os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp"))
    if arguments.keep:
        claim_directory(arguments.keep)
    resources.check(scenario, arguments.keep or scratch)
    layout = Layout(arguments.keep or tempfile.mkdtemp(prefix="gangway-lab-", dir=scratch))
    layout.save_scenario(arguments.scenario, scenario, arguments.witness)

    def keep_logs(status):
        return arguments.keep or status in (errors.ERROR, errors.VIOLATION)

    linux.adopt_orphans()  # in case the reaper itself is killed
    work = reaper.with_enough_ids(scenario, lambda: _work(layout, scenario, arguments))
    status = reaper.wait(reaper.start(layout, work, outlive=False, keep_logs=keep_logs))
    processes.kill_descendants()
    reaper.remove_all_but_logs(layout)
    if not keep_logs(status):
        shutil.rmtree(layout.root, ignore_errors=True)
    return status


def _work(layout, scenario, arguments):
    try:
        cluster = _start(layout, scenario, arguments)
        _drain(cluster, arguments)
    except errors.LabError:
        report.print_warnings(layout)
        raise
    with cluster.lock:  # for good: the record is complete, and the replays can have the cores
        everything = [pid for pids in cluster.processes_by_host().values() for pid in pids]
        processes.kill(everything)
        return report.conclude(layout, arguments.report)


def _start(layout, scenario, arguments):
    isolated = isolation.enter(private_mounts=True, allow_namespaces=not arguments.loopback)
    need_ext4 = (*scenarios.POWER_FAULTS, "disk-full")
    disk_limits = [fault.limit for fault in scenario.faults if fault.do == "slow-disk"]
    wanted = arguments.ext4 or any(disk_limits) or any(f.do in need_ext4 for f in scenario.faults)
    wanted = wanted or any(rack.host_disk for rack in scenario.racks.values())
    slow = not all(disk_limits)
    print(
        f"lab: starting {len(scenario.hosts())} hosts and {len(scenario.guests)} guests", flush=True
    )
    cluster = Cluster(layout, scenario, isolated, want_ext4=wanted, want_slow_disks=slow)
    cluster.start(arguments.witness)
    cluster.watch(restart=True)
    return cluster


def _stage(cluster: Cluster, command: list[str], cap: float) -> None:
    print(f"lab: gangway {' '.join(command)}", flush=True)
    cluster.events.add("stage", cap=cap)
    status = drain.wait(cluster.client.start(*command), cluster.scenario.deadline)
    cluster.events.add("staged", status=status)
    if status == errors.BAD_INPUT:
        raise errors.BadInput("gangway stage has refused its options")
    if status not in (errors.DRAINED, errors.INCOMPLETE):
        raise errors.LabError("gangway stage has failed, or has passed the scenario's deadline")


def _drain(cluster, arguments):
    layout, scenario, events = cluster.layout, cluster.scenario, cluster.events
    command, terms = drain.command_for(
        scenario, arguments.witness, arguments.options, layout.drain_reports / "drain.json"
    )
    injector = FaultInjector(cluster)
    time.sleep(scenario.after)
    if arguments.stage is not None:
        _stage(cluster, *drain.staging_for(scenario, terms, arguments.stage_cap))
        time.sleep(arguments.stage)
    qemu_guests.take_snapshots(layout, cluster.real_guests)
    schedule = Schedule(cluster, injector)
    print(f"lab: gangway {' '.join(command[:-2])}", flush=True)
    disks = {
        "disk_writes": {g.name: disk_check.flushed_writes(layout, g) for g in scenario.domains()},
        "disk_bytes": local_disks.allocated_bytes(layout, scenario.leaving()),
    }
    events.add("command", writes=final_check.count_writes(layout, scenario), **disks, **terms)
    process = cluster.client.start(*command)
    schedule.begin()
    status = drain.wait(process, scenario.deadline)
    events.add("returned", status=status)
    if status == errors.DRAINED:
        with cluster.lock:
            injector.cut_power(
                [host for rack in scenario.drained for host in scenario.racks[rack].hosts]
            )
    elif status is None:
        print(f"lab: gave up on the drain after {scenario.deadline:.0f} s", file=sys.stderr)
    schedule.finish()
    final_check.take(cluster, injector.has_power, _RECOVERY_TIMEOUT if status is not None else 0)
    cluster.note_usage()
