from pathlib import Path

from harness import needs_namespaces, scenario, vms

pytestmark = needs_namespaces


def test_a_core_of_a_daemon_would_have_none_of_its_memory(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 1)))
    pid = lab.hosts()["r01-h01"]["pid"]
    assert int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16) == 0
