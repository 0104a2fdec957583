# A loss of power during `virsh blockcommit` keeps a domain down
Cause: down. State: gone with its feature.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A host lost power while a backup was committed into a qcow2 base. No other host restarted the domain, not even after `gangway vm reboot`.
**What caused it.** The base had grown since its host had last described it, and other hosts had to have a file of the old size.
**The fix.** That need holds only for moves. A restart already demands the very same file, or a copy with its time of change. The record has a new field, `needs_of_moves_alone`.
**What is left.** That fix [let a stale overlay be booted](stale-overlay-is-booted-after-a-commit.md). So the restart waits if the base was written last, and after the host's last look: a commit that was under way then leaves the same files as one that had pivoted. Gangway now names both files, and a `touch` of the overlay lets it boot.
**The test.** `test_a_domain_is_restarted_though_its_shared_base_image_has_been_written_to`; for what is left, `tests/defects/down/commit_into_a_base_keeps_a_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
