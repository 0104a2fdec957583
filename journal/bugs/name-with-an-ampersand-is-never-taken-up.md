# A domain named `R&D` is never taken up
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A domain with `&` or `'` in its name was in no list, could not be drained, and was not restarted after a loss of power.
**What caused it.** libvirt escapes the name as for XML in the name of its pid file, and Gangway looked for the plain name.
**The fix.** One function names that file (`pid_file_of`).
**The test.** `tests/defects/down/name_with_an_ampersand_is_never_taken_up.py`, also with `quote`. The finder's script waited 30 to 45 s, and never failed for that. Ours waits the 120 s that is usual here, since no promise has a shorter limit.
