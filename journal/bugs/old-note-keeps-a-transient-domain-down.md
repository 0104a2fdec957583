# After an upgrade, a host refuses its own transient domain
Cause: down. State: gone with its feature.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** 3253054 had taken up a transient domain with a local disk. After the upgrade and a loss of power, its host refused to start it, as that release does.
**What caused it.** That release did not note that a domain [was taken up here](host-refuses-its-own-transient-domain.md).
**What was tried.** The host added that as it [completed the note](old-note-lets-a-backup-undefine-a-domain.md), if the record still had the instance that was taken up. The domain then started. It was undone: a tester showed that a hostile host's domain, which that release had taken up anew, became trusted too, and wrote to a local file.
**The test.** `tests/defects/down/old_note_keeps_a_transient_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
