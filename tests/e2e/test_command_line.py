"""The command and the alerts, without a lab."""

import http.server
import json
import ssl
import subprocess
import threading
import time
from pathlib import Path

import pytest
from harness import execute


@pytest.fixture
def pki(tmp_path):
    execute("gangway", "certs", "init", tmp_path)
    execute("gangway", "certs", "issue", tmp_path, "--role", "admin", "alice")
    return tmp_path


def client(pki, port=1, timeout="1ms"):
    """The first arguments of a command. By default no coordinator answers it."""
    (pki / "client.toml").write_text(
        f'api = ["127.0.0.1:{port}"]\n'
        '[tls]\nauthority = "ca.pem"\ncertificate = "alice.pem"\nkey = "alice.key"\n'
    )
    return "gangway", "--config", pki / "client.toml", "--timeout", timeout


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("cores", ["nan", "inf", "-inf", "1e999"])
def test_cores_must_be_finite(pki, cores):
    for command in (
        ["drain", "r01", f"--cpu={cores}", "--dry-run"],
        ["drain", "r01", f"--cpu={cores}"],
        ["drains", "set-cpu", cores.lstrip("-")],
    ):
        assert "not a number of cores" in execute(*client(pki), *command, status=2).stderr


@pytest.mark.parametrize(
    "command",
    ["group set web --separate-hosts", "group set web --no-separate-hosts"]
    + ["vm label web --isolated", "vm label web --shared", "drain r01 --dry-run"],
)
def test_a_flag_is_true_or_false(pki, command):
    *words, flag = (*client(pki), *command.split())
    assert "neither true nor false" in execute(*words, flag + "=maybe", status=2).stderr
    for value in ("", "=true", "=false", "=Yes", "=off", "=1", "=0"):
        assert "no coordinator answered" in execute(*words, flag + value, status=1).stderr


@pytest.mark.parametrize(
    "words", ["--to r03 r01 r02", "--to=r03 r01 r02", "--dry-run --to r03 r04 r01 r02"]
)
def test_places_that_could_be_destinations_are_refused(pki, words):
    assert "put those first" in execute(*client(pki), "drain", *words.split(), status=2).stderr


@pytest.mark.parametrize(
    "words",
    ["r01 r02 --to r03 r04", "--to r03 r01", "--to r03 r04 --dry-run r01 r02"]
    + ["--to r03 r01 --dry-run", "--to r03 --to r04 r01 --cap 25G"],
)
def test_places_that_stand_apart_from_destinations_are_accepted(pki, words):
    said = execute(*client(pki), "drain", *words.split(), status=1).stderr
    assert "no coordinator answered" in said


@pytest.mark.parametrize("words", ["--to r03", "--to r03 --to r04 --dry-run", "r01 --to ,"])
def test_a_destination_is_never_taken_for_a_missing_place(pki, words):
    execute(*client(pki), "drain", *words.split(), status=2)


@pytest.mark.parametrize("bad", ["no/good=c2", "ca=c2", "c2", "c2=no/good"])
def test_a_bad_name_has_nothing_issued(pki, bad):
    before = contents(pki)
    execute("gangway", "certs", "issue", pki, "--role", "control", "c1=127.0.0.1", bad, status=2)
    assert contents(pki) == before


def test_a_control_host_whose_name_does_not_resolve_is_passed_over(pki):
    command, config = client(pki), pki / "client.toml"
    # The resolver rejects this name without asking a server.
    config.write_text(config.read_text().replace("api = [", 'api = ["no..name:7443", '))
    said = execute(*command, "status", status=1).stderr
    assert "looking up no..name" in said and "127.0.0.1:1" in said


def test_a_bad_name_has_nothing_revoked(pki):
    before = contents(pki)
    execute("gangway", "certs", "revoke", pki, "alice", "nobody", status=2)
    assert contents(pki) == before


def test_a_mistyped_ip_address_is_no_dns_name(pki):
    issue = "gangway", "certs", "issue", pki, "--role", "control"
    for address in ("10.0.0.300", "10.0.0", "10.0.0.1."):
        assert address in execute(*issue, f"c1={address}", status=2).stderr
    execute(*issue, "c1=10.0.0.30,::1,1st.example,c1")


def test_an_export_that_has_outlasted_the_timeout_is_tried_again(pki):
    execute("gangway", "certs", "issue", pki, "--role", "control", "c1=127.0.0.1")
    bodies = [b"a part of a longer image", b"the image"]

    class Coordinator(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = bodies.pop(0)
            self.send_response(200)
            self.send_header("Content-Length", 1000 if bodies else len(body))
            self.end_headers()
            self.wfile.write(body)
            if bodies:
                time.sleep(5.1)  # the timeout passes

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pki / "c1.pem", pki / "c1.key")
    with http.server.HTTPServer(("127.0.0.1", 0), Coordinator) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            execute(
                *client(pki, server.server_port, "5s"), "vm", "export-image", "web", pki / "image"
            )
        finally:
            server.shutdown()
    assert (pki / "image").read_bytes() == b"the image"


@pytest.mark.parametrize(
    "states, fires",
    [("sf" * 6, True), ("sfff" * 3, True), ("s" * 12, True), ("s" + "f" * 11, True)]
    + [("s" + "b" * 11, False), ("b" * 12, False), ("s" * 6 + "r" * 6, False)],
)
def test_the_alert_for_a_guest_whose_starts_fail(tmp_path, states, fires):
    """Each letter is the guest's state at one scrape: stopped, booting, booting after a start that has
    failed, or running."""
    values = {
        'gangway_guests{state="stopped"}': [letter == "s" for letter in states],
        'gangway_guests{state="booting"}': [letter in "bf" for letter in states],
        "gangway_guest_down_seconds": [15 * n * (each in "sf") for n, each in enumerate(states)],
    }
    series = [
        {"series": name, "values": " ".join(str(int(value)) for value in each)}
        for name, each in values.items()
    ]
    firing = 'max(ALERTS{alertname="GangwayGuestsDown",alertstate="firing",severity="critical"})'
    expected = [
        {"eval_time": moment, "expr": firing, "exp_samples": [{"labels": "{}", "value": 1}] * fires}
        for moment in ("135s", "150s", "165s")
    ]
    document = {
        "rule_files": [str(Path(__file__).resolve().parents[2] / "packaging/alerts.yml")],
        "evaluation_interval": "15s",
        "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": expected}],
    }
    (tmp_path / "test.yml").write_text(json.dumps(document))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
