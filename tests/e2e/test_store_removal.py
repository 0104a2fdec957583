"""A control host is removed for good, by the two procedures of docs/store.md."""

import json
import shutil
import subprocess
import tomllib

from gangway_lab import tables
from harness import BIN, execute, needs_root, scenario, vms, wait_for

pytestmark = needs_root
CONTROL = {"control-1", "control-2", "control-3"}


def attempt(*command):
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


def status(lab, *options):
    return attempt(BIN / "gangway", "--config", lab.layout.client_config, "status", *options)


def healthy(lab):
    store = json.loads(status(lab, "--json").stdout or '{"store": []}')["store"]
    return {member["name"] for member in store if member["healthy"]}


def on(lab, host, *command):
    return attempt("ip", "netns", "exec", lab.hosts()[host]["netns"], *command)


def config_of(lab, host):
    return tomllib.loads(lab.layout.host(host).config.read_text())


def edit(lab, host, change):
    change(config := config_of(lab, host))
    lab.layout.host(host).config.write_text(tables.dumps(config))


def restart(lab, host):
    lab.command("strike", "kill", host)
    lab.command("undo")


def ask_member(lab, host, *arguments):
    config = config_of(lab, host)
    tls, address = config["tls"], config["store"]["members"][host]
    command = ["etcdctl", "--cacert", tls["authority"], "--cert", tls["certificate"]]
    return on(
        lab, host, *command, "--key", tls["key"], "--endpoints", f"https://{address}", *arguments
    )


def remove(lab, host, member):
    config = lab.layout.host(host).config
    return on(lab, host, BIN / "gangwayd", "store", "remove", member, "--config", config)


def keep_its_certificates(lab, host):
    """That host gets no later list or authority."""
    own = shutil.copytree(lab.layout.certificates, lab.folder / "kept")
    files = {"authority": "ca.pem", "revoked": "revoked.pem"}
    files |= {"certificate": f"{host}.pem", "key": f"{host}.key"}
    edit(lab, host, lambda config: config.update(tls={key: own / files[key] for key in files}))
    restart(lab, host)
    wait_for(lambda: healthy(lab) == CONTROL)


def check_is_cut_off(lab, gone, survivor):
    wait_for(lambda: ask_member(lab, survivor, "put", "/later", "secret").returncode == 0)
    assert "secret" not in ask_member(lab, gone, "get", "--consistency=s", "/later").stdout
    assert ask_member(lab, gone, "put", "/later", "forged").returncode != 0
    assert "secret" in wait_for(lambda: ask_member(lab, survivor, "get", "/later").stdout)


def test_a_revoked_control_host_is_cut_off_and_fails_the_status_until_it_is_removed(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    gone = json.loads(status(lab, "--json").stdout)["coordinator"]
    first, second = sorted(CONTROL - {gone})
    keep_its_certificates(lab, gone)
    execute("gangway", "certs", "revoke", lab.layout.certificates, gone)

    def status_fails():
        said = status(lab)
        return said.returncode == 1 and f"{gone} is revoked or unlisted" in said.stdout

    wait_for(status_fails)
    for host in first, second:
        logs = lab.layout.host(host).log.parent
        wait_for(lambda: any("stopping etcd" in log.read_text() for log in logs.glob("*.log")))
    check_is_cut_off(lab, gone, second)
    for host, obstacle in (
        (first, f"still names {gone}"),
        (second, f"of {second} runs with other"),
    ):
        assert obstacle in remove(lab, first, gone).stderr
        edit(lab, host, lambda config: config["store"]["members"].pop(gone))
        restart(lab, host)
        wait_for(lambda: healthy(lab) == {first, second})
    wait_for(status_fails)
    assert remove(lab, first, "control-9").returncode == 2

    removed = remove(lab, first, gone)
    assert removed.returncode == 0, removed.stderr
    check_is_cut_off(lab, gone, second)
    assert "2 of 2 healthy" in lab.gangway("status").stdout
    assert gone not in ask_member(lab, first, "get", "--prefix", "--keys-only", "/gangway/s").stdout
    lab.drain("r01")


def test_the_store_is_rebuilt_without_a_member_that_obstructs_its_removal(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    gone, survivors = "control-3", ["control-1", "control-2"]
    keep_its_certificates(lab, gone)
    guests = lab.vms()
    # With a fourth seat that nobody fills, the other two are no majority.
    seat = f"--peer-urls=https://{lab.hosts()[gone]['address']}:7999"
    assert ask_member(lab, gone, "member", "add", "empty", seat).returncode == 0

    for host in survivors:
        lab.command("strike", "kill", host)
    pki, new = lab.layout.certificates, lab.folder / "new-pki"
    execute("gangway", "certs", "revoke", pki, gone)
    execute("gangway", "certs", "init", new)
    for file in ("ca.pem", "revoked.pem"):
        (pki / "draft").write_text((pki / file).read_text() + (new / file).read_text())
        (pki / "draft").rename(pki / file)
    store_of = lambda host: lab.layout.host(host).data_dir / "store"
    backup = shutil.copy(store_of(survivors[0]) / "etcd/member/snap/db", lab.folder / "backup.db")
    port = json.loads(lab.layout.description.read_text())["ports"]["store"] + 1
    urls = {host: f"https://{lab.hosts()[host]['address']}:{port}" for host in survivors}
    for host in survivors:
        address = lab.hosts()[host]["address"]
        execute("gangway", "certs", "issue", new, "--role", "control", f"{host}={address}")
        for file in new.glob(f"{host}.*"):
            shutil.copy(file, pki)
        edit(lab, host, lambda config: config["store"]["members"].pop(gone))
        store_of(host).rename(store_of(host).with_name("old-store"))
        command = ["etcdctl", "snapshot", "restore", backup, "--skip-hash-check", "--name", host]
        command += ["--data-dir", store_of(host) / "etcd"]
        command += ["--initial-cluster", ",".join(f"{name}={url}" for name, url in urls.items())]
        subprocess.run([*command, "--initial-advertise-peer-urls", urls[host]], check=True)
    lab.command("undo")

    def is_accepted():
        now = json.loads(lab.gangway("status", "--json").stdout)
        if now["disputes"]:
            lab.gangway("store", "accept", now["store_id"])
        return now["disputes"]

    wait_for(lambda: healthy(lab) == set(survivors))
    check_is_cut_off(lab, gone, survivors[0])
    assert lab.vms().keys() == guests.keys()
    wait_for(is_accepted)
    drain = lab.start_drain("r01")
    wait_for(lambda: drain.poll() is not None)
    assert drain.returncode == 0
