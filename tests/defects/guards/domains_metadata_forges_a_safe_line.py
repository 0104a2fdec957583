"""A domain's `manager` label has line ends in it. The drain, which is not safe, must print no line that
says only "Safe to switch off: r01." With `control`, the label has no line ends."""


from guards_lab import IS_CONTROL

from common import attempt
from small import A, run

SAFE = "Safe to switch off: r01."


def case(lab, fleet):
    end = " " if IS_CONTROL else "&#10;"
    label = f"<g:guest xmlns:g='urn:gangway:guest' manager='x{end}{SAFE}{end}'/>"
    fleet.start(A, "web", more=f"<metadata>{label}</metadata>")
    fleet.wait_until_listed({"web": A})
    status, said = attempt(lab, "drain", "r01", timeout=170)
    assert status == 3 and "NOT safe" in said, said
    print(said)
    return SAFE in said.splitlines(), f"{said.splitlines().count(SAFE)} lines say only {SAFE!r}"


run(case, hosts=(1, 1))
