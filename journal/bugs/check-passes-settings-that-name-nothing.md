# `--check` passes settings that name nothing
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** It said "valid" for `qemu://system`, for `devices/disk[netwrok]`, and for a hook that did not exist.
**What caused it.** All three were read as any text.
**The fix.** `--check` looks at the URI's form, at the hook's file, and at each word of an entry in libvirt's own schema. The daemon still starts with them, since it must settle its moves.
**The test.** `ACheckFindsSettingsThatNameNothing` in `tests/unit/daemon/config_test.cc`.
