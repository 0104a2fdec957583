"""guarantees.md: "Clocks may show different times". r01 is drained while the control hosts' clocks
are 2 hours ahead, and they are then put right. A drain of r02 follows, and leaves its guests
behind. `drains watch` and the web page, which go by the latest drain, say "Safe to switch off".
With `control` the clocks are right throughout.
"""

import time

from common import lab_up
from harness import scenario, vms
from ops import CONTROL, WITH_TRIGGER, clocks_set, judge, last_line, within


def case():
    from browser import open_page

    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(1, 2))) as lab, clocks_set(
        lab
    ) as set_clock:
        for offset, rack, expected in (2 if WITH_TRIGGER else 0, "r01", 0), (0, "r02", 3):
            for name in CONTROL:
                set_clock(name, offset)
            time.sleep(3)
            status, line = last_line(lab, "drain", rack, "--max-pause", "60s")
            print(f"drain {rack}:", status, line)
            assert status == expected
        status, line = last_line(lab, "drains", "watch")
        print("drains watch:", status, line)
        with open_page(lab) as page:
            text = lambda name: page.find_element("id", name).text
            assert within(120, lambda: text("verdict"))
            print("web page:", text("title"), "/", text("verdict"))
            wrong = status == 0 or text("verdict") == "Safe to switch off"
        return (
            wrong,
            "an earlier drain is taken for the latest, and is called safe"
            if wrong
            else "the latest drain is shown",
        )


judge(case)
