# A loss of power during `virsh blockcommit` keeps a domain down
Cause: down. State: fixed.

**Found by.** An independent tester of the core and of libvirt's domains.
**How it showed.** A host lost power while a backup was committed into a qcow2 base. No other host restarted the domain, not even after `gangway vm reboot`.
**What caused it.** The base had grown since its host had last described it, and other hosts had to have a file of the old size.
**The fix.** That need holds only for moves. A restart already demands the very same file, or a copy with its time of change. The record has a new field, `needs_of_moves_alone`.
**The test.** `tests/defects/down/commit_into_a_base_keeps_a_domain_down.py`
