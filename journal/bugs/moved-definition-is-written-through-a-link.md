# QEMU's user makes root overwrite any file
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** It put a link `web_VARS.fd.new` among the variables, and `--move-definitions` wrote through it.
**What caused it.** `replace_file()` opened whatever had its draft's name.
**The fix.** Every draft is made with `O_EXCL`. `base/guarded_file.h` is the one way into another user's directory: it follows only root's links, and then opens with `RESOLVE_NO_SYMLINKS`. To refuse all links would have broken sites that link `/var/lib/libvirt` to another disk.
**The test.** `tests/defects/guards/qemus_user_makes_root_overwrite_any_file.py`, and `GuardedFile` in `tests/unit/base`
