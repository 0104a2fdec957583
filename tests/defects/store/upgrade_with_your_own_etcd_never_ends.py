"""With an etcd of your own, the API never answers again after the upgrade from protocol 6.

The coordinator converts the old records only once each control host answers in the new protocol. It
takes the names in `store.members` for control hosts, and so waits for "etcd-1" for ever.
Every domain stays fenced: one that is shut down cannot be started again.
With `control`, the members have the control hosts' names. It needs 872b4a4a's programs: see OldSite.
"""

# Slow: it needs an earlier release, and takes over a minute.

import os

import libvirt
from restore_lab import Bug, CONTROLS, IS_CONTROL, OldSite, run, say, within
from domains import Fleet
from harness import wait_for
from virt import move_files

# Runs before each gangwayd of the lab. It starts a plain etcd in place of a supervisor.
OWN_ETCD = """#!/usr/bin/python3
import os, sys, tomllib
from pathlib import Path
sys.path.insert(0, {lab!r})
from gangway_lab import tables

file = Path(sys.argv[-1])
config = tomllib.loads(file.read_text())
addresses = [at for _, at in sorted(config.get("store", {{}}).get("members", {{}}).items())]
members = {{f"{prefix}-{{i + 1}}": at for i, at in enumerate(addresses)}}
if "store" in sys.argv:
    name, tls = "{prefix}-" + config["name"][-1], config["tls"]
    split = {{each: at.split(":") for each, at in members.items()}}
    peers = {{each: f"https://{{ip}}:{{int(port) + 1}}" for each, (ip, port) in split.items()}}
    flags = {{"name": name, "data-dir": file.with_name("own-etcd")}}
    flags["initial-cluster"] = ",".join(map("=".join, peers.items()))
    flags["listen-client-urls"] = flags["advertise-client-urls"] = "https://" + members[name]
    flags["listen-peer-urls"] = flags["initial-advertise-peer-urls"] = peers[name]
    for side in "", "peer-":
        flags[side + "cert-file"], flags[side + "key-file"] = tls["certificate"], tls["key"]
        flags[side + "trusted-ca-file"] = Path(tls["authority"]).with_name("control-ca.pem")
        flags[side + "client-cert-auth"] = "true"
    os.execvp("etcd", ["etcd", *(f"--{{flag}}={{value}}" for flag, value in flags.items())])
if members:
    config["store"] = {{"external": True, "members": members}}
    file.with_name("draft").write_text(tables.dumps(config))
    file.with_name("draft").rename(file)
os.execv({daemon!r}, sys.argv)
"""


def case(lab):
    site = OldSite(lab)
    daemon = (site.mixed / "gangwayd").rename(site.mixed / "old-or-new")
    prefix = "control" if IS_CONTROL else "etcd"
    script = OWN_ETCD.format(lab=os.path.abspath("lab"), prefix=prefix, daemon=str(daemon))
    (site.mixed / "gangwayd").write_text(script)
    (site.mixed / "gangwayd").chmod(0o755)
    fleet = Fleet(lab)
    web = fleet.start("r01-h01", "web", autostart=True)
    wait_for(lambda: [vm["state"] for vm in lab.vms().values()] == ["running"])
    assert site.show("status").returncode == 0

    for host in CONTROLS:
        site.install(host)
        site.stop(host, is_store=False)
        site.start(host, False, programs=site.mixed)
        wait_for(lambda: fleet.log(host).count("is control host") == 2)
    for host in fleet.uris:
        site.upgrade(host)
    site.install_client()
    answers = within(60, lambda: site.gangway("vm", "list", timeout=10).returncode == 0)
    if answers:
        wait_for(lambda: not move_files(lab))
    web.destroy()
    try:
        web.create()
    except libvirt.libvirtError as error:
        say("virsh start web:", error)
    if answers and web.isActive():
        return "the API answers, and the domain starts"
    say(*(line for host in CONTROLS for line in fleet.log(host).splitlines() if "waits" in line))
    raise Bug("a minute after the last host was upgraded, the API does not answer")


run(case)
