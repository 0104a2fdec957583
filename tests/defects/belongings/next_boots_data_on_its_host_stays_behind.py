"""Running domains have data on their host that only their next boot uses: an NVDIMM, a directory, a
writable loader, and the backing file of a QED image. The other host allows those paths, and has
other files there. The drain moves the domains. With `control` they are shut off, and all stay.
"""

from rounds_lab import CONTROL

from common import attempt
from disk_jobs import disk_xml, sh
from domains import xml
from small import A, B, drain, image, run, var_lib

DATA = "/var/lib/data"
NVDIMM = f"""<memory model='nvdimm'><source><path>{DATA}/nvdimm</path></source>
    <target><size unit='MiB'>2</size><node>0</node></target></memory>"""
SLOT = """<maxMemory slots='1' unit='GiB'>1</maxMemory>
    <cpu><numa><cell cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
FOLDER = f"<filesystem><source dir='{DATA}'/><target dir='{DATA}'/></filesystem>"
LOADER = f"<loader readonly='no' type='pflash'>{DATA}/flash</loader></os>"
PARTS = [
    "devices/filesystem[mount]",
    "devices/memory",
    "source/path",
    "filesystem/source",
    "filesystem/target",
]


def case(lab, fleet):
    for host in A, B:
        for name in "nvdimm", "flash", "base":
            image(var_lib(lab, host) / "data" / name, host.encode(), 2 << 20)
    qed = lab.layout.guests / "top.qed"
    sh("qemu-img", "create", "-uf", "qed", "-b", f"{DATA}/base", "-F", "raw", qed, "2M")
    next_boots = {
        "nvdimm": xml("nvdimm", SLOT, NVDIMM),
        "folder": xml("folder", devices=FOLDER),
        "loader": xml("loader").replace("</os>", LOADER),
        "qed": xml("qed", devices=disk_xml(qed, "qed")),
    }
    for name, text in next_boots.items():
        domain = fleet.start(A, name)
        uuid = f"</name><uuid>{domain.UUIDString()}</uuid>"
        fleet.connection(A).defineXML(text.replace("</name>", uuid))
        if CONTROL:
            domain.destroy()
    fleet.wait_until_listed({} if CONTROL else dict.fromkeys(next_boots, A))
    print(*attempt(lab, "drain", "r01", "--dry-run"))
    status, said = drain(lab, "r01", "--move-definitions")
    assert status in (0, 3), said
    moved = [name for name in next_boots if fleet.copy(B, name)]
    return moved, f"the drain exited with {status}, and has moved {moved}"


run(case, hosts=(1, 1), allow=[DATA, *PARTS])
