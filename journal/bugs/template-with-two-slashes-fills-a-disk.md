# `template='//dev/urandom'` fills the destination's disk
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** libvirtd copied 256 MiB in about 4 s, and went on.
**What caused it.** The guard compared the spelling with `/dev/`.
**The fix.** The path is judged after it has been resolved.
**The test.** `tests/defects/guards/template_of_variables_fills_the_destinations_disk.py`
