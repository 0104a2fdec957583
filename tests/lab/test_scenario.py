from pathlib import Path

import pytest
from gangway_lab import scenario
from gangway_lab.errors import BadInput

REFERENCES = sorted(Path(__file__).parents[2].glob("scenarios/*.toml"))

GOOD = """\
[core]
link = "10Gbps"
cap = "2.5Gbps"
[[racks]]
name = "r01"
hosts = 2
host_memory = "1GiB"
[[racks]]
name = "r02"
hosts = 1
host_memory = "1GiB"
[pools.debian]
size = "8MiB"
[[vms]]
name = "web"
rack = "r01"
count = 3
memory = "16MiB"
pools = { debian = 0.5 }
[[vms]]
name = "db"
rack = "r01"
count = 1
memory = "32MiB"
zero = 0.25
dirty = "200kB/s"
writes = { patch = 0.5, untracked = 0.5 }
burst = { every = "20s", for = "3s", dirty = "100MB/s" }
[drain]
racks = ["r01"]
[[faults]]
at = "40%"
do = "kill"
target = "r02-h01"
for = "500ms"
"""


def load(tmp_path, text):
    (tmp_path / "s.toml").write_text(text)
    return scenario.load(tmp_path / "s.toml")


@pytest.mark.parametrize("file", REFERENCES, ids=lambda file: file.stem)
def test_the_repositorys_scenarios_load(file):
    assert scenario.load(file).leaving()


def test_values_defaults_and_dealing(tmp_path):
    loaded = load(tmp_path, GOOD)
    assert (loaded.cap, loaded.tenants, loaded.max_pause) == (2_500_000_000, 0, 0.3)
    assert (loaded.after, loaded.deadline, loaded.destinations()) == (10, 600, ("r02",))
    assert [(guest.name, guest.host) for guest in loaded.guests] == [
        ("web-0001", "r01-h01"),
        ("web-0002", "r01-h02"),
        ("web-0003", "r01-h01"),
        ("db-0001", "r01-h02"),
    ]
    db = loaded.guests[-1].family
    assert (db.dirty, db.writes["fresh"], db.burst.lasts) == (200_000, 0, 3)
    assert loaded.faults == (scenario.Fault("kill", "r02-h01", lasts=0.5, share=0.4),)


@pytest.mark.parametrize(
    "old, new, complaint",
    [
        ('cap = "2.5Gbps"', 'cap = "0Gbps"', ":3: core.cap: '0Gbps' is out of range"),
        ('cap = "2.5Gbps"', 'cap = "2GB/s"', ":3: core.cap: expected a link rate"),
        ('cap = "2.5Gbps"', "", ":1: core.cap: this key is required"),
        ("hosts = 1", "hostz = 1", ":10: racks.hostz: unknown key"),
        ("hosts = 1", "hosts = true", ":10: racks.hosts: expected an integer"),
        ('name = "r02"', 'name = "r01"', ":9: racks.name: r01 is taken"),
        ("zero = 0.25", "zero = 1.25", ":25: vms.zero: 1.25 is out of range"),
        ("zero = 0.25", "colour = 1", ":25: vms.colour: unknown key"),
        ("zero = 0.25", 'image = "absent.raw"', ":25: vms.image: no file"),
        ("debian = 0.5", "ubuntu = 0.5", ":19: vms.pools.ubuntu: unknown key"),
        ("count = 3", "count = 3\nzero = 0.6", ":20: vms.pools: these shares and zero add up"),
        ("count = 3", "count = 300", ":17: vms.count: these guests exceed the host_memory"),
        ("patch = 0.5", "patch = 0.4", ":27: vms.writes: the shares add up to 0.9"),
        ('for = "3s"', 'for = "30s"', ":28: vms.burst.for: '30s' is out of range"),
        ('racks = ["r01"]', 'racks = ["r09"]', ":30: drain.racks: 'r09' is out of range"),
        ('at = "40%"', 'at = "140%"', ":32: faults.at: expected"),
        ('target = "r02-h01"', 'target = "r02-h02"', ":34: faults.target:"),
        ('do = "kill"', 'do = "slow-link"', ":31: faults.rate: this key is required"),
        ('do = "kill"', 'do = "kill"\ncores = 1', ":34: faults.cores: unknown key"),
        ('at = "40%"', 'at = "start"\nrate = "1Mbps"', ":33: faults.rate: unknown key"),
        ("[drain]", "[drain", ":29: "),
    ],
)
def test_a_complaint_names_the_file_the_line_and_the_key(tmp_path, old, new, complaint):
    with pytest.raises(BadInput) as raised:
        load(tmp_path, GOOD.replace(old, new))
    assert f"s.toml{complaint}" in str(raised.value)


LOCAL_DISKS = Path(__file__).parents[2].joinpath("scenarios/local-disks.toml").read_text()


def test_local_disks_have_their_values_and_defaults(tmp_path):
    overlay, raw = load(tmp_path, LOCAL_DISKS).guests[-1].family.disks
    assert (overlay.device, overlay.base.racks, overlay.dirty) == ("vda", ("r01", "r02"), 0)
    assert (overlay.pools, overlay.hot) == ({"packages": 0.5}, 0.05)
    assert (raw.device, raw.format, raw.base, raw.uses) == ("vdb", "raw", None, 2 << 30)


@pytest.mark.parametrize(
    "old, new, complaint",
    [
        ('uses = "2GiB"', 'uses = "9GiB"', "vms.disks.uses: '9GiB' is out of range"),
        ('uses = "2GiB"', 'uses = "4KiB"', "vms.disks.uses: '4KiB' is out of range"),
        ('format = "raw"', 'format = "vmdk"', "vms.disks.format: 'vmdk' is out of range"),
        ("hot = 0.1", 'base = "debian"', "vms.disks.base: only a qcow2 disk can have a base"),
        ("hot = 0.1", 'base = "ubuntu"', "vms.disks.base: 'ubuntu' is out of range"),
        ("hot = 0.1", "pools = { debian = 0.6, packages = 0.6 }", "vms.disks.pools: these shares"),
        ("hot = 0.1", "cold = 0.9", "vms.disks.cold: unknown key"),
        ("[bases.debian]", '[bases."../etc"]', "bases.../etc: '../etc' is out of range"),
    ],
)
def test_a_complaint_about_a_disk_names_its_own_line(tmp_path, old, new, complaint):
    line = LOCAL_DISKS.splitlines().index(old) + 1
    with pytest.raises(BadInput) as raised:
        load(tmp_path, LOCAL_DISKS.replace(old, new))
    assert f"s.toml:{line}: {complaint}" in str(raised.value)


@pytest.mark.parametrize(
    "old, new, complaint",
    [
        (
            "[bases.debian]",
            '[bases.debian]\nracks = ["r02"]',
            "the hosts of r01 do not have debian",
        ),
        ('size = "10GiB"', 'size = "512MiB"', "debian is larger than this disk"),
        ('qemu = { role = "scripted", uses = "320MiB" }', "", "only a domain with the role"),
    ],
)
def test_a_disk_that_cannot_be_made_is_refused(tmp_path, old, new, complaint):
    with pytest.raises(BadInput, match=complaint):
        load(tmp_path, LOCAL_DISKS.replace(old, new))
