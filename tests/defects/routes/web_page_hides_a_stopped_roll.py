"""Two rolls are open. The first has stopped, with its rack cordoned. The web page shows only the second.

The control has no second roll.
"""


from faults_lab import Bug, CONTROL, attempt, run, spawn, within
from domains import Fleet
from harness import wait_for


def case(lab):
    from browser import open_page

    Fleet(lab, hosts=(1, 1, 1))
    assert attempt(lab, "roll", "r01", "--reboots=false", "--run", "false")[0] == 1
    if not CONTROL:
        spawn(
            lab, "roll", "r02", "--reboots=false", "--run", f"touch {lab.folder}/began; sleep 300"
        )
        wait_for((lab.folder / "began").exists)
    with open_page(lab) as page:
        text = lambda: page.execute_script("return document.body.innerText").lower()
        wait_for(lambda: "racks done" in text(), 30)
        if not within(5, lambda: "stopped at r01" in text()):
            raise Bug(f"of the rolls, the page shows only {page.find_element('id', 'roll').text!r}")
    return "the page shows the stopped roll"


run(case)
