"""A lab that stays up: `up`, `down`, and the commands that reach its worker through a socket."""

import contextlib
import json
import os
import random
import signal
import socket
import socketserver
import sys
import threading
import time

from . import configs, errors, final_check, isolation, processes, reaper, relay, report, resources
from . import scenario as scenarios
from .cluster import Cluster
from .faults import NotYet, FaultInjector
from .layout import Layout, claim_directory, write_json
from .network import UPLINK
from .schedule import strike_now
from .tables import Table


def up(arguments):
    scenario = scenarios.load(arguments.scenario, needs_drain=False).with_seed(arguments.seed)
    claim_directory(arguments.dir)
    resources.check(scenario, arguments.dir)
    layout = Layout(arguments.dir)
    layout.save_scenario(arguments.scenario, scenario, arguments.witness)
    layout.reaper_log.touch()
    work = lambda: _serve(layout, scenario, arguments)
    pid = reaper.start(layout, work, outlive=True, keep_logs=lambda _: True)
    for number in reaper.STOP_SIGNALS:
        signal.signal(number, lambda number, _: processes.send([pid], number))
    while not layout.description.exists():
        if os.waitpid(pid, os.WNOHANG)[0]:
            sys.stderr.write(layout.reaper_log.read_text())
            report.print_warnings(layout)
            return errors.ERROR
        time.sleep(0.05)
    sys.stdout.write(layout.reaper_log.read_text())
    print(f"lab: up; use GANGWAY_CONFIG={layout.client_config}")
    return 0


def down(arguments):
    """Leaves the record: logs, configurations and certificates."""
    layout = _existing(arguments.dir)
    with contextlib.suppress(FileNotFoundError):
        pid = processes.Process(int(layout.reaper_pid.read_text()))
        if "up" in processes.arguments(pid):  # and not some later owner of that id
            processes.send([pid], signal.SIGTERM)
            processes.wait_until(lambda pid: not processes.is_alive(pid), [pid])
    processes.kill(_strays(layout))
    reaper.remove_all_but_logs(layout)
    return 0


def _strays(layout):
    """Its daemons and guests, if the reaper was killed or somebody restarted a daemon by hand."""

    def is_ours(words):
        pairs = zip(words, words[1:])
        return any(
            (flag == "--config" and path.startswith(f"{layout.hosts}/"))
            or (flag == "--spec" and path.startswith(f"{layout.guests}/"))
            for flag, path in pairs
        )

    def is_on_a_libvirt_host(pid):
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{pid}/root/etc/libvirt/lab-guests") == str(layout.guests)

    return [
        pid
        for pid in processes.descendants(1)
        if is_ours(processes.arguments(pid)) or is_on_a_libvirt_host(pid)
    ]


def _existing(directory):
    layout = Layout(directory)
    if not layout.settings.exists():
        raise errors.BadInput(f"there is no lab in {directory}")
    return layout


def strike(arguments):
    request = {key: getattr(arguments, key) for key in ("do", "target", "lasts", "wait", "confirm")}
    given = {key: value for key in ("rate", "cores") if (value := getattr(arguments, key))}
    options = Table(given, "the command line", {})
    request["limit"] = scenarios.read_limit(options, arguments.do)
    options.finish()
    print(" ".join(_ask(_existing(arguments.dir), "strike", **request)))
    return 0


def undo(arguments):
    _ask(_existing(arguments.dir), "undo", do=arguments.do, target=arguments.target)
    return 0


def audit(arguments):
    layout = _existing(arguments.dir)
    if layout.reaper_socket.exists():
        _ask(layout, "final_check", timeout=arguments.wait)
    return report.conclude(layout, arguments.report)


@contextlib.contextmanager
def _socket_path(layout):
    """A short name for it, however long the directory's is."""
    directory = os.open(layout.root, os.O_PATH)
    try:
        yield f"/proc/self/fd/{directory}/{layout.reaper_socket.name}"
    finally:
        os.close(directory)


def _ask(layout, verb, **request):
    with socket.socket(socket.AF_UNIX) as connection, _socket_path(layout) as path:
        try:
            connection.connect(path)
        except OSError:
            raise errors.LabError(f"the lab in {layout.root} is not up") from None
        connection.sendall(json.dumps([verb, request]).encode() + b"\n")
        status, result = json.loads(connection.makefile().read() or '[1, "the lab went down"]')
    if status:
        raise (errors.BadInput if status == errors.BAD_INPUT else errors.LabError)(result)
    return result


def _serve(layout, scenario, arguments):
    listeners = [relay.listen() for _ in scenarios.CONTROL_HOSTS]
    isolated = isolation.enter(private_mounts=False, allow_namespaces=not arguments.loopback)
    cluster = Cluster(layout, scenario, isolated, want_ext4=True, want_slow_disks=True)
    if isolated.root:
        cluster.network.publish(layout.network_names())
    for listener, endpoint in zip(listeners, cluster.api_endpoints()):
        relay.serve(listener, cluster.network.core.entered, endpoint)
    configs.write_client(layout, layout.client_config, [each.getsockname() for each in listeners])
    cluster.start(arguments.witness)
    cluster.take_snapshots(list(cluster.hosts))
    cluster.watch(restart=False)
    worker = _Worker(cluster)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            verb, request = json.loads(self.rfile.readline())
            verbs = {
                "strike": worker.strike,
                "undo": worker.undo,
                "final_check": worker.final_check,
            }
            try:
                reply = [0, verbs[verb](**request)]
            except errors.LabError as error:
                reply = [error.status, str(error)]
            self.wfile.write(json.dumps(reply).encode())

    with _socket_path(layout) as path:
        server = socketserver.ThreadingUnixStreamServer(path, Handler)
    layout.reaper_socket.chmod(0o600)
    worker.describe()
    server.serve_forever()


class _Worker:
    def __init__(self, cluster):
        self._cluster = cluster
        self._injector = FaultInjector(cluster)
        self._random = random.Random(cluster.scenario.seed)

    def strike(self, do, target, lasts, wait, limit, confirm):
        try:
            scenario = self._cluster.scenario
            scenarios.parse_target(scenario.racks, scenario.guests)(target)
        except ValueError as error:
            raise errors.BadInput(f"target: {error}") from None
        deadline = time.monotonic() + wait
        while True:
            try:
                fault = scenarios.Fault(do, target, limit=limit)
                strike = strike_now(
                    self._cluster, self._injector, fault, self._random, confirm=confirm
                )
                break
            except NotYet:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.02)
        if lasts is not None:
            threading.Timer(lasts, self._undo, [[strike]]).start()
        self.describe()
        return strike.hosts

    def undo(self, do, target):
        self._undo(
            strike
            for strike in list(self._injector.in_force)
            if do in (None, strike.do) and target in (None, strike.target, *strike.hosts)
        )

    def _undo(self, strikes):
        for strike in strikes:
            self._injector.undo(strike)
        self.describe()

    def final_check(self, timeout):
        final_check.take(self._cluster, self._injector.has_power, timeout)
        self._cluster.note_usage()

    def describe(self):
        cluster, network = self._cluster, self._cluster.network

        def libvirt_entry(host):
            return {"libvirt_uri": host.uri, "enter": str(host.files.enter)}

        def entry(host):
            return {
                "name": host.name,
                "rack": host.rack,
                "address": network.addresses[host.name],
                "netns": network.site_of(host.name).name,
                "pid": next(iter(host.pids()), None),
                "data_dir": str(host.files.data_dir),
                "run_dir": str(host.files.run_dir),
                "config": str(host.files.config),
                "log": str(host.files.log),
            } | (libvirt_entry(host.libvirt) if host.libvirt else {})

        with cluster.lock:
            write_json(cluster.layout.description, {
                "hosts": [entry(host) for host in cluster.hosts.values() if host.rack],
                "control_hosts": [entry(host) for host in cluster.hosts.values() if not host.rack],
                "uplinks": [
                    {"rack": rack, "netns": network.sites[rack].name, "device": UPLINK}
                    for rack in network.core_devices
                ],
                "ports": network.ports,
                "unmeasured": cluster.unmeasured,
            }, indent=1)  # fmt: skip
