"""Certificates are rotated and revoked under running guests."""

import json
import ssl

import pytest
from harness import execute, scenario, vms, wait_for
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
