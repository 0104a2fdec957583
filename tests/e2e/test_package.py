"""What the package holds, as far as that shows without installing it. See also tests/package."""

import re
import subprocess

import pytest
from harness import BIN

# Each has kept its name and interface for years, and Debian and Enterprise Linux both have it.
STABLE = "ld-linux-x86-64 libc libm libgcc_s libssl libcrypto liblz4 libzstd libxxhash libvirt libvirt-qemu"


@pytest.mark.parametrize("program", ["gangway", "gangwayd"])
def test_the_programs_load_only_libraries_with_a_stable_interface(program):
    dynamic = subprocess.check_output(["readelf", "--dynamic", BIN / program], text=True)
    needed = set(re.findall(r"NEEDED.*\[(.*)\.so", dynamic))
    if "__sanitizer_" in subprocess.check_output(["nm", "-D", BIN / program], text=True):
        pytest.skip("a build with a sanitizer is never packaged")
    assert "libc" in needed
    assert needed <= set(STABLE.split()), "add the others to `archives` in src/CMakeLists.txt"
