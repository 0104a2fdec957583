# A hostile host erases another's list of unmanaged guests
Cause: hostile. State: fixed.

**Found by.** An independent review of the last fixes to the control hosts.
**How it showed.** It registered with the victim's boot id and name. The victim was then called safe while it ran such a guest.
**What caused it.** [The first fix for former names](guest-waits-for-its-hosts-former-name.md) took an equal boot id for proof of one machine, and wrote the other record.
**The fix.** That was undone, with the field that it needed. A host writes only its own record.
**The test.** `tests/defects/hostile/host_erases_anothers_unmanaged_guests.py`
