# `vm list` advises a host that has only an old definition
Cause: boot. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The domain then started on the base of its overlay.
**What caused it.** Any host that listed the domain was taken for the administrator's choice, and its definition was never questioned.
**The fix.** Only a host that runs the domain is advised. A definition that is shut off needs its disks named, whoever made it.
**The test.** `tests/defects/sight/advised_settle_boots_an_old_definition.py`
