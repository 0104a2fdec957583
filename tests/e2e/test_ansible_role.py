"""The role's steps that need no host. `tests/package/check DEB SUITE role` runs all of it."""

import os
import re
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import BIN, execute

pytestmark = pytest.mark.slow  # they need ansible-core

ROOT = Path(__file__).resolve().parents[2]
ROLE = ROOT / "packaging/ansible/gangway"
FLEET = """
[all:vars]
ansible_python_interpreter=/usr/bin/python3
gangway_package=gangway.deb
gangway_default_cap=25Gbps
gangway_address=10.0.0.0/8
[gangway_control]
control.dc.example gangway_address=10.0.0.1 gangway_rack=12
"""
WRITE_SETTINGS = f"""
    - template:
        src: {ROLE}/templates/settings.toml.j2
        dest: "{{{{ inventory_dir }}}}/{{{{ inventory_hostname }}}}.toml"
      vars:
        settings: "{{{{ gangway_control_toml if gangway_is_control else gangway_host_toml }}}}"
"""


@pytest.fixture(autouse=True, scope="module")
def ansible():
    subprocess.run([ROOT / "tools/install-packages", "ansible"], check=True)


def play(folder, hosts, step, *options, then=""):
    """Returns the message of each host that has failed."""
    (folder / "inventory.ini").write_text(FLEET + hosts)
    (folder / "play.yml").write_text(
        "- hosts: all\n  gather_facts: false\n  connection: local\n  tasks:\n"
        f"    - import_role: {{name: {ROLE}, tasks_from: {step}}}\n{then}"
    )
    done = subprocess.run(
        ["ansible-playbook", "-i", folder / "inventory.ini", folder / "play.yml", *options],
        env=os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}", "LC_ALL": "C.UTF-8"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    failures = dict(re.findall(r"^fatal: \[(.*?)\]: (.*)", done.stdout, re.MULTILINE))
    assert failures or done.returncode == 0, done.stdout + done.stderr
    return failures


def test_values_are_read_as_people_type_them(tmp_path):
    hosts = """
[rack_07]
plain
empty gangway_host_settings=
[rack_12]
tuned gangway_rack=12
[rack_12:vars]
gangway_host_settings={memory: 80%, guests: {allow: [/dev/guests]}}
"""
    assert play(tmp_path, hosts, "inventory", then=WRITE_SETTINGS) == {}
    written = {file.stem: tomllib.loads(file.read_text()) for file in tmp_path.glob("*.toml")}
    racks = {name: settings["rack"] for name, settings in written.items()}
    assert racks == {"control.dc.example": "12", "plain": "07", "empty": "07", "tuned": "12"}
    assert written["empty"] == written["plain"] | {"name": "empty"}
    assert written["tuned"]["memory"] == "80%"
    assert written["tuned"]["guests"] == {"libvirt_uri": "qemu:///system", "allow": ["/dev/guests"]}


def test_a_wrong_value_is_refused_with_its_cause(tmp_path):
    hosts = """
group gangway_address=10.0.0.2 gangway_rack=rack_r01
[rack_r01]
ipv6 gangway_address=fd00::/64
rack gangway_rack=outside
port gangway_address=10.0.0.5:7420
brackets gangway_address=[fd00::4]
pki gangway_pki=pki
"""
    causes = {
        "group": "without the rack_ of its group",
        "rack": "names another rack",
        "port": "without a port",
        "brackets": "without brackets",
        "pki": "an absolute path",
    }
    failures = play(tmp_path, hosts, "inventory")
    assert failures.keys() == causes.keys()
    assert all(cause in failures[host] for host, cause in causes.items()), failures


def test_the_administrators_certificate_is_renewed_unless_it_is_revoked(tmp_path):
    def files():
        return [(tmp_path / "pki" / name).read_text() for name in ("admin.key", "admin.pem")]

    assert play(tmp_path, "", "authority") == {}
    key, certificate = files()
    assert play(tmp_path, "", "authority") == {} and files() == [key, certificate]
    assert play(tmp_path, "", "authority", "-e", "gangway_renew_days=900") == {}
    assert files()[0] == key and files()[1] != certificate

    execute("gangway", "certs", "revoke", tmp_path / "pki", "admin")
    revoked = files()
    (tmp_path / "pki/client.toml").unlink()
    assert "admin is revoked" in str(play(tmp_path, "", "authority"))
    assert files() == revoked and (tmp_path / "pki/client.toml").exists()
