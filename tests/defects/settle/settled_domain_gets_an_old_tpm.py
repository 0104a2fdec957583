"""`vm settle` names a host that has an older definition. The domain gets that host's old TPM, and
nothing says so. With `control` it has no TPM.
"""

import shutil

from ownership_lab import CONTROL, Bug, run
from settle_lab import THIRD, UUID, lose_source, settle
from small import var_lib

from domains import TPM


def case(lab):
    older, file = lose_source(lab, "" if CONTROL else TPM)
    if not CONTROL:
        status, said = settle(lab, file)
        if status == 0:
            raise Bug("db is settled, with the TPM that it had before its last run")
        assert f"/var/lib/libvirt/swtpm/{UUID}" in said, said
        shutil.rmtree(var_lib(lab, THIRD) / "libvirt/swtpm" / UUID)
        status, said = settle(lab, file)
        if status == 0:
            raise Bug("db is settled with a blank TPM, on the word of an older definition")
        assert "has a TPM" in said, said
        older.connect().defineXML(lab.gangway("vm", "definition", "db").stdout)
        if settle(lab, file)[0] == 0:
            raise Bug("db is settled with a blank TPM, on the word of a definition's date")
    status, said = settle(lab, file, *([] if CONTROL else ["--accept-state"]))
    assert status == 0, said
    return "db is settled only without an old TPM"


run(case)
