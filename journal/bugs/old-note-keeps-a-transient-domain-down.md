# After an upgrade, a host refuses its own transient domain
Cause: down. State: fixed.

**Found by.** An independent tester of the clients and the operator's tools.
**How it showed.** 3253054 had taken up a transient domain with a local disk. After the upgrade and a loss of power, its host refused to start it, as that release does.
**What caused it.** That release did not note that a domain [was taken up here](host-refuses-its-own-transient-domain.md).
**The fix.** As it [completes the note](old-note-lets-a-backup-undefine-a-domain.md), the host adds that, if the record still has the instance that was taken up.
**The test.** `tests/defects/deleting/note_of_an_earlier_release_stays_incomplete.py`. The tester's case, with that release's programs, passes too.
