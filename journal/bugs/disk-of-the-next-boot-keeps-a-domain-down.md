# A disk that only the definition has keeps a domain down
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** A disk was added with `--config`, and was older than its backing file. After a loss of power no host started the domain.
**What caused it.** [A fix](stale-overlay-is-booted-after-a-commit.md) refuses such a disk unless its host has listed that backing file. The host listed only those of the running domain.
**The fix.** It lists the definition's too.
**The test.** `tests/defects/down/disk_of_the_next_boot_keeps_a_domain_down.py`
**Later.** `disk_of_the_next_boot_keeps_a_domain_down.py` was deleted with the feature that it tested.
