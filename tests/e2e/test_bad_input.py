"""Bad input gets a clear error, and no guest is harmed."""

import json
import socket
import ssl

import pytest
from gangway_lab.breakpoints import Breakpoints
from harness import execute, scenario, vms
from https import Api


def test_a_malformed_scenario(lab):
    file = lab.write(scenario(vms(colour="red")))
    line = file.read_text().splitlines().index('colour = "red"') + 1
    complaint = execute("gangway-lab", "run", file, status=2).stderr
    assert f"{file}:{line}: vms.colour: unknown key" in complaint


def test_a_scenario_too_large_for_this_machine(lab):
    file = lab.write(scenario(vms(memory="64TiB"), host_memory="1024TiB"))
    assert "of memory" in execute("gangway-lab", "run", file, status=1).stderr


def test_a_new_authority_replaces_no_file_of_a_hosts_own(tmp_path):
    (trusted := tmp_path / "ca.pem").write_text("the fleet's")
    assert "ca.pem" in execute("gangway", "certs", "init", tmp_path, status=1).stderr
    assert trusted.read_text() == "the fleet's" and list(tmp_path.iterdir()) == [trusted]


def test_bad_commands_and_configurations_harm_no_guest(lab):
    lab.up(scenario(vms(count=2)))
    for arguments, named in (
        (["r09"], "r09"),
        (["r01", "--to", "r09"], "r09"),
        (["r01", "--to", "r01"], "r01"),
        (["r01", "--cap", "0Mbps"], "cap"),
        (["r01", "--cap", "fast"], "fast"),
    ):
        assert named in lab.gangway("drain", *arguments, status=2).stderr
    both = lab.gangway("vm", "label", "vm", "--shared", "--isolated", status=2)
    assert "--isolated" in both.stderr

    config = lab.folder / "bad.toml"
    config.write_text('colour = "red"\n' + lab.layout.host("r01-h01").config.read_text())
    complaint = execute("gangwayd", "--config", config, status=2).stderr
    assert f"{config}:1" in complaint and "colour" in complaint

    assert lab.audit()["pauses"] == []
    assert {vm["rack"] for vm in lab.vms().values()} == {"r01"}


def test_a_peer_without_a_certificate_is_refused_everywhere(lab):
    execute(
        "gangway-lab",
        "up",
        lab.write(scenario(vms(count=1))),
        "--dir",
        lab.layout.root,
        "--loopback",
    )
    hosts, ports = lab.hosts(), json.loads(lab.layout.description.read_text())["ports"]
    context = ssl.create_default_context(cafile=lab.layout.certificates / "ca.pem")
    context.check_hostname = False
    doors = [("r01-h01", ports["host"]), *(("control-1", ports[name]) for name in ("host", "api"))]
    doors += [("control-1", ports["store"] + offset) for offset in range(3)]
    for host, port in doors:
        with socket.create_connection((hosts[host]["address"], port), timeout=30) as plain:
            with pytest.raises((ssl.SSLError, ConnectionError)), context.wrap_socket(plain) as peer:
                peer.sendall(b"GET /v1/vms HTTP/1.1\r\nHost: x\r\n\r\n")
                if not peer.recv(100):
                    raise ConnectionError("closed without a word")
    lab.drain("r01")
    lab.audit()


def test_the_api_takes_only_finite_numbers(lab):
    lab.up(scenario(vms(count=1)))
    api = Api(lab)
    for number in ("NaN", "Infinity", "-Infinity"):
        for route in ("POST /v1/plans", "POST /v1/drains"):
            for field in ("cpu_cores", "deadline_seconds", "cap_bits_per_second", "max_pause_us"):
                assert api.status(route, {"places": ["r01"], field: number}) == 400, (field, number)
        assert api.status("POST /v1/images/prune", {"older_than_seconds": number}) == 400
    assert api.json("GET /v1/drains")["drains"] == []


def test_a_request_id_is_not_answered_with_the_drain_of_other_places(lab):
    lab.up(scenario(vms(count=1), hosts=(2, 2, 2)))
    api, breakpoints, (guest,) = Api(lab), Breakpoints(lab.layout), lab.vms()
    breakpoints.set(guest, "paused", None)
    request = {"places": ["r01"], "to": ["r02"], "max_pause_us": 60_000_000}
    for number in (1, 2):  # the first starts a drain, and the second joins it
        assert api.status("POST /v1/drains", request | {"request_id": number}) == 200
        assert api.status("POST /v1/drains", {"places": ["r03"], "request_id": number}) == 409
    assert len(api.json("GET /v1/drains")["drains"]) == 1
    breakpoints.release(guest, "paused", None)
