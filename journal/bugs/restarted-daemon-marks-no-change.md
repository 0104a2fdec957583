# A daemon that is restarted while its host is cut off marks no change
Cause: boot. State: fixed.

**Found by.** An independent review of the fixes for domains.
**How it showed.** A host was cut off, and its daemon was restarted. A disk was attached, and the power failed. After `confirm-off` the domain was booted elsewhere without that disk.
**What caused it.** The daemon watched libvirt only once it had registered, and compared a domain only with what it had published itself.
**The fix.** It keeps the guard and the marks from its start. For a domain that it has not published, it compares with the stamp beside the note.
**The test.** `tests/defects/boot/restarted_daemon_marks_no_change.py`; `tests/defects/boot/no_mark_before_the_first_answer.py`, for a host that is cut off after it has registered
**Later.** `no_mark_before_the_first_answer.py` was deleted with the feature that it tested. `restarted_daemon_marks_no_change.py` was deleted with the feature that it tested.
