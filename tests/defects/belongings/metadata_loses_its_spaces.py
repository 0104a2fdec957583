"""A move drops the spaces between elements of a domain's metadata. The control uses `virsh migrate`."""

import xml.etree.ElementTree as ET


from field_lab import CONTROL, DESTINATION, SOURCE, move, run, virsh
from domains import Fleet

NOTE = (
    "<metadata><n:note xmlns:n='urn:note'>Ask <n:b>the</n:b> <n:i>owner</n:i></n:note></metadata>"
)


def case(lab):
    text_of = lambda domain: "".join(ET.fromstring(domain.metadata(2, "urn:note")).itertext())
    fleet = Fleet(lab)
    before = text_of(fleet.start(SOURCE, "web", more=NOTE))
    if CONTROL:
        options = f"--live --persistent --undefinesource --migrateuri unix://{lab.folder}/s"
        moved = virsh(lab, SOURCE, "migrate", *options.split(), "web", fleet.uris[DESTINATION])
    else:
        moved = move(lab, "web")
    assert moved[0] == 0, moved
    after = text_of(fleet.domain(DESTINATION, "web"))
    return after == before, f"its text was {before!r}, and is {after!r}"


run(case)
