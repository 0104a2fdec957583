"""Writes what Gangway and the guests are configured with: see docs/configuration.md."""

import dataclasses
import uuid

from . import linux, tables, tiny
from .layout import guest_parts, program, write_json
from .scenario import CONTROL_HOSTS, ON_EMULATED_MACHINE

ADMINISTRATOR = "lab"


def bit_rate(bits_per_second):
    return f"{bits_per_second / 1e6:.6f}".rstrip("0").rstrip(".") + "Mbps"


def issue_certificates(layout, scenario, addresses):
    def issue(options, names):
        named = [f"{name}={addresses[name]}" if name in addresses else name for name in names]
        linux.tool(program("gangway"), "certs", "issue", layout.certificates, *options, *named)

    linux.tool(program("gangway"), "certs", "init", layout.certificates)
    batches = [(["--role", "control"], CONTROL_HOSTS), (["--role", "admin"], [ADMINISTRATOR])]
    batches += [(["--role", "host", "--rack", r.name], r.hosts) for r in scenario.racks.values()]
    linux.in_parallel(lambda batch: issue(*batch), batches)


def _tls(layout, name):
    folder = layout.certificates
    return {
        "authority": folder / "ca.pem",
        "certificate": folder / f"{name}.pem",
        "key": folder / f"{name}.key",
        "revoked": folder / "revoked.pem",
    }


def for_host(layout, scenario, name, addresses, ports):
    def endpoint(host, service):
        return f"{addresses[host]}:{ports[service]}"

    files = layout.host(name)
    config = {
        "name": name,
        "address": endpoint(name, "host"),
        "data_dir": files.data_dir,
        "boot_id_file": files.boot_id,
        "tls": _tls(layout, name),
    }
    if ON_EMULATED_MACHINE:
        config["failure_timeout"] = "30s"
    if rack := scenario.rack_of(name):
        config |= {
            "rack": rack,
            "control_hosts": [endpoint(host, "host") for host in CONTROL_HOSTS],
            "memory": f"{scenario.racks[rack].host_memory // 1024}KiB",
            "run_dir": files.run_dir,
            "guests": {"emulated_program": program("gangway-guest"), "libvirt_uri": "none"},
            "log": {"arrivals": files.arrivals},
        }
        if scenario.racks[rack].libvirt:
            config["guests"]["libvirt_uri"] = "qemu:///system"
            patterns = {guest.family.pattern for guest in scenario.guests} - {None}
            folders = layout.guests, layout.memory, guest_parts()
            config["guests"]["allow"] = [*map(str, folders), *patterns, *scenario.libvirt.allow]
    else:
        config["rack"] = "outside"
        config["control"] = {
            "api": endpoint(name, "api"),
            "default_cap": bit_rate(scenario.cap),
        }
        config["store"] = {"members": {host: endpoint(host, "store") for host in CONTROL_HOSTS}}
    return config


def write_host(files, config):
    """With a new boot id."""
    files.home.mkdir(parents=True, exist_ok=True)
    files.config.write_text(tables.dumps(config))
    write_boot_id(files)


def write_boot_id(files):
    files.boot_id.write_text(f"{uuid.uuid4()}\n")


def write_client(layout, file, endpoints):
    api = [f"{address}:{port}" for address, port in endpoints]
    file.write_text(tables.dumps({"api": api, "tls": _tls(layout, ADMINISTRATOR)}))


def write_specs(layout, scenario, witness):
    """See lab/guest/README.md."""
    layout.guests.mkdir(exist_ok=True)
    pools = {name: dataclasses.asdict(pool) for name, pool in scenario.pools.items()}
    for guest in scenario.guests:
        spec = {
            "seed": scenario.seed,
            "name": guest.name,
            "number": guest.number,
            "witness": witness,
            "log": str(layout.guest_log(guest.name)),
            "side_log": str(layout.guest_side_log(guest.name)),
            "counter": str(layout.guest_counter(guest.name)),
            "vms": _describe(guest.family),
            "pools": pools,
        }
        if guest.family.uses:
            spec["vms"]["memory"] = guest.family.uses
        elif guest.family.is_tiny():
            spec["vms"] |= {"memory": tiny.FILLED_BYTES, "compress": 1}
            spec["halts"] = True
        elif guest.family.qemu:
            spec["vms"]["image"] = str(layout.guest_snapshot(guest.name))
        write_json(layout.guest_spec(guest.name), spec)


def write_definitions(layout, scenario, spec_of):
    """The file for `gangway vm create`."""
    definitions = [
        {
            "name": guest.name,
            "host": guest.host,
            "memory": f"{guest.family.memory // 1024}KiB",
            "tenant": guest.family.tenant or None,
            "isolated": guest.family.isolated,
            "emulated": {"arguments": ["--spec", spec_of(guest.name)]},
        }
        for guest in scenario.created()
    ]
    layout.definitions.write_text(tables.dumps({"vm": definitions}))


def _describe(family):
    table = {key: value for key, value in dataclasses.asdict(family).items() if value is not None}
    del table["disks"]  # each has a spec of its own
    if family.burst:
        table["burst"]["for"] = table["burst"].pop("lasts")
    return table
