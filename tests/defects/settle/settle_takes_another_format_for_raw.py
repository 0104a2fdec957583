"""`vm settle --disk` names a QED, VMDK, VDI or VHDX image, and the domain gets it as a raw disk.
With `control` it names only a raw one.
"""

from ownership_lab import CONTROL, Bug, run
from settle_lab import lose_source, settle

from disk_jobs import sh, top_of


def case(lab):
    domain, file = lose_source(lab)
    for form in [] if CONTROL else ["qed", "vmdk", "vdi", "vhdx"]:
        sh("qemu-img", "convert", "-O", form, file, file.with_suffix(f".{form}"))
        status, said = settle(lab, file.with_suffix(f".{form}"))
        if status == 0 and f"type='{form}'" not in domain.XMLDesc():
            raise Bug(f"db has its {form} image as a raw disk")
        assert "another format" in said, said
    sh("cp", file, file.with_suffix(".raw"))
    status, said = settle(lab, file.with_suffix(".raw"))
    assert status == 0 and top_of(domain).endswith(".raw"), said
    return "only a raw image is taken for one"


run(case)
