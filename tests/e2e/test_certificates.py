"""Certificates are rotated and revoked under running guests."""

import base64
import json
import ssl
import subprocess

import pytest
from harness import BIN, execute, scenario, vms, wait_for
from https import Api, issue


def revoke(lab, *arguments):
    execute("gangway", "certs", "revoke", lab.layout.certificates, *arguments)


def silent_hosts(lab):
    hosts = json.loads(lab.gangway("host", "list", "--json").stdout)
    return [host["name"] for host in hosts if not host["live"]]


def test_every_certificate_is_replaced_without_a_restart(lab):
    lab.up(scenario(vms(count=2)))
    hosts = lab.hosts()
    old = Api(lab)
    assert old.status("GET /healthz") == 200

    def leaders_lost():
        logs = (lab.layout.host(name).log for name in hosts if hosts[name]["rack"])
        return [log.read_text().count("lost the rack's leader") for log in logs]

    before = leaders_lost()
    for name, host in hosts.items():
        if host["rack"]:
            issue(lab, "host", name, "--rack", host["rack"])
        else:
            issue(lab, "control", f"{name}={host['address']}")
    issue(lab, "admin", "lab")
    revoke(lab, "--superseded", "lab", *hosts)

    wait_for(lambda: old.status("GET /healthz") == 403)
    logs = [lab.layout.host(name).log for name in hosts]
    wait_for(lambda: all("loaded the new" in log.read_text() for log in logs))
    # Old connections are cut a little later. In a drain, that could make pages cross again.
    wait_for(lambda: all(now > then for now, then in zip(leaders_lost(), before)))
    wait_for(lambda: not silent_hosts(lab))
    lab.drain("r01")
    report = lab.audit()
    assert report["moves"]["committed"] == 2 and report["moves"]["rebooted"] == 0
    assert lab.hosts() == hosts


@pytest.mark.long
def test_a_revoked_host_is_cut_off_and_its_guest_runs_on(lab):
    lab.up(scenario(vms(count=2)))
    viewer = issue(lab, "viewer", "vera")
    revoke(lab, "r01-h02", viewer)
    wait_for(lambda: silent_hosts(lab) == ["r01-h02"])
    with pytest.raises((ssl.SSLError, ConnectionError)):
        Api(lab, viewer).status("GET /v1/status")
    config = lab.folder / "vera.toml"
    config.write_text(lab.layout.client_config.read_text().replace("/lab.", "/vera."))
    assert "revoked" in execute("gangway", "--config", config, "status", status=1).stderr

    issue(lab, "host", "r01-h02", "--rack", "r01")
    wait_for(lambda: not silent_hosts(lab))
    assert lab.audit()["pauses"] == []


@pytest.mark.long
def test_the_authority_is_replaced(lab):
    """As docs/certificates.md says."""
    lab.up(scenario(vms(count=2)))
    old, new = lab.layout.certificates, lab.folder / "new"
    hosts = lab.hosts()
    controls = [name for name in hosts if not hosts[name]["rack"]]

    def install(*files, append=False):
        for file in files:
            (old / "draft").write_text(append * (old / file).read_text() + (new / file).read_text())
            (old / "draft").rename(old / file)

    def reissue(name, *arguments):
        execute("gangway", "certs", "issue", new, "--role", *arguments)
        install(f"{name}.pem", f"{name}.key")

    def restart(names):
        for name in names:
            lab.command("strike", "kill", name)
        lab.command("undo")

    execute("gangway", "certs", "init", new)
    install("ca.pem", "revoked.pem", append=True)
    for name in hosts.keys() - controls:
        reissue(name, "host", "--rack", hosts[name]["rack"], name)
    for name in controls:
        reissue(name, "control", f"{name}={hosts[name]['address']}")
    reissue("lab", "admin", "lab")
    restart(controls)
    wait_for(lambda: not silent_hosts(lab))
    install("ca.pem", "revoked.pem")
    restart(hosts.keys() - controls)
    lab.drain("r01")
    assert lab.audit()["moves"]["committed"] == 2


def test_a_revoked_name_gets_no_certificate_for_a_request(tmp_path):
    pki, request = tmp_path / "pki", tmp_path / "own.csr"
    new_key = ["-noenc", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    files = ["-keyout", tmp_path / "own.key", "-out", request]
    subprocess.run(["openssl", "req", "-new", "-subj", "/CN=x", *new_key, *files], check=True)
    host, control = ["host", "--rack", "r01", "h1"], ["control", "h1=10.0.0.1"]

    def sign(*holder, status=0):
        command = ["certs", "issue", pki, "--request", request, "--role", *holder]
        return execute("gangway", *command, status=status).stderr

    execute("gangway", "certs", "init", pki)
    sign(*host)
    sign(*host)
    execute("gangway", "certs", "revoke", pki, "--superseded", "h1")
    sign(*host)

    execute("gangway", "certs", "revoke", pki, "h1")
    issued = (pki / "issued.txt").read_text()
    for holder in (host, control):
        assert "h1 is revoked" in sign(*holder, status=1)
    assert (pki / "issued.txt").read_text() == issued

    # One role of a name comes back without the other.
    sign(*control, "--readmit")
    sign(*control)
    assert "h1 is revoked" in sign(*host, status=1)


def test_a_signing_request_gives_its_key_and_nothing_else(tmp_path):
    pki, key, request = tmp_path / "pki", tmp_path / "own.key", tmp_path / "own.csr"

    def openssl(*arguments):
        return subprocess.check_output(["openssl", *arguments], stderr=subprocess.DEVNULL)

    def make_request(kind):
        claims = ["-subj", "/OU=admin/CN=alice", "-addext", "basicConstraints=CA:TRUE"]
        return openssl("req", "-new", "-noenc", "-newkey", kind, "-keyout", key, *claims)

    def sign(text, *names):
        request.write_bytes(text)
        options = ["--role", "host", "--rack", "r01", "--request", request]
        command = [BIN / "gangway", "certs", "issue", pki, *options, *names]
        return subprocess.run(command, capture_output=True, text=True)

    execute("gangway", "certs", "init", pki)
    weak, good = make_request("rsa:1024"), make_request("rsa:2048")
    signed = base64.b64decode(b"".join(good.splitlines()[1:-1])).replace(b"alice", b"carol")
    altered = b"%s\n%s%s\n" % (
        good.splitlines()[0],
        base64.encodebytes(signed),
        good.splitlines()[-1],
    )
    assert "2048 bits" in sign(weak, "h1").stderr
    assert "not signed by its key" in sign(altered, "h1").stderr
    assert f"reading {request}" in sign(key.read_bytes(), "h1").stderr
    assert "one name" in sign(good, "h1", "h2").stderr
    assert (pki / "issued.txt").read_text() == ""

    assert sign(good.replace(b"\n", b"\r\n"), "h1").returncode == 0
    show = ["x509", "-noout", "-in", pki / "h1.pem"]
    assert openssl(*show, "-pubkey") == openssl("pkey", "-pubout", "-in", key)
    assert openssl(*show, "-subject", "-nameopt", "RFC2253") == b"subject=CN=h1,OU=host,L=r01\n"
    assert b"CA:TRUE" not in openssl(*show, "-text")
    assert not (pki / "h1.key").exists()
    openssl("verify", "-CAfile", pki / "ca.pem", pki / "h1.pem")


def test_a_strict_client_accepts_the_certificates(tmp_path):
    execute("gangway", "certs", "init", tmp_path)
    for role, holder in (("control", "c=10.0.0.1"), ("admin", "a")):
        execute("gangway", "certs", "issue", tmp_path, "--role", role, holder)
        chain = f"{holder[0]}.pem"
        verify = ["openssl", "verify", "-x509_strict", "-CAfile", "ca.pem", "-untrusted", chain]
        subprocess.run([*verify, chain], cwd=tmp_path, check=True)
