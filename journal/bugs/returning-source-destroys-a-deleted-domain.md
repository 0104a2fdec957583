# A returning source destroys a running domain whose record was deleted
Cause: deleting. State: fixed.

**Found by.** An independent review of the fixes to the handover.
**How it showed.** A source's daemon died in a pause, and libvirt let the guest run on. An administrator ran `gangway vm delete`, which leaves a domain as it is. The next daemon destroyed the guest.
**What caused it.** With no record, a daemon asks how the instance's last move ended. Any ending was taken to mean that the instance was a spare copy.
**The fix.** The answer says if the guest never left its source. If it runs there, it is taken up again. If it is still paused, it is left to the administrator, who may have started it elsewhere. The script then still failed 3 times in 7: the host had taken the domain up anew before it found the note of the hold. [That case](namesake-gets-a-deleted-domain-destroyed.md) is covered too.
**The test.** `tests/defects/arrival/returning_source_destroys_a_deleted_domain.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `returning_source_destroys_a_deleted_domain.py`.
