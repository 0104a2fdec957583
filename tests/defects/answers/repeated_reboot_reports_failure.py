"""api.md: "Every request is safe to repeat", and `gangway` repeats one whose reply was lost. A
repeated `vm reboot` fails with 409.
"""

from common import lab_up
from harness import scenario, vms
from steps import judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(1,))) as lab:
        spec = lab.layout.guest_spec("web-0001")
        lab.gangway("vm", "delete", "web-0001")
        hidden = spec.rename(spec.with_suffix(".hidden"))
        lab.gangway("vm", "create", lab.layout.definitions, status=1)  # it fails to start
        hidden.rename(spec)
        first, second = (last_line(lab, "vm", "reboot", "web-0001") for _ in range(2))
        print("first:", first, "\nrepeated:", second)
        assert first[0] == 0
        return second[0] != 0, f"the reboot took effect, and its repetition exits with {second[0]}"


judge(case)
