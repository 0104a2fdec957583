"""Gangway is reinstalled while an emulated guest runs on. A guest of the same name is created in
another rack before the first one's daemon is back, and that daemon then ends its own guest.
"""

import shutil
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms, wait_for
from small import A, B, B2, CONTROL, soon
from steps import all_live, judge


def case():
    with lab_up(scenario(vms(count=1, memory="4MiB"), hosts=(1, 2))) as lab:
        process = Path(f"/proc/{wait_for(lambda: lab.log('web-0001'))[0]['pid']}/exe")
        assert process.exists()
        for host in (A, B, B2):
            lab.command("strike", "kill", host)
            for entry in Path(lab.hosts()[host]["data_dir"]).iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        for name in CONTROL:
            lab.command("strike", "power-loss", name)
            shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
        lab.command("undo", "power-loss")
        for host in (B, B2):
            lab.command("undo", "kill", host)
        all_live(lab, 2)
        file = lab.layout.definitions
        file.write_text(file.read_text().replace("r01", "r02"))
        lab.gangway("vm", "create", file)
        assert process.exists()
        lab.command("undo")
        wait_for(lambda: len(ask(lab, "status")["hosts"]) == 3)
        has_ended = bool(soon(lambda: not process.exists(), 15))
        return has_ended, f"the first guest {'was ended' if has_ended else 'runs on'}"


judge(case)
