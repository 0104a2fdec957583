# A hostile host's transient domain becomes its new host's own if it is taken up again
Cause: hostile. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** The host's `run_dir` was emptied, so it took the domain up anew. After a reboot the domain's changed image led QEMU to a local file, unchecked.
**What caused it.** That [the domain came from another host](hostile-transient-domain-counts-as-the-hosts-own.md) was kept only in its note, which goes when the domain is given up.
**The fix.** While such a domain has no note, the file `UUID.foreign` stands beside the notes: from before it arrives, and from when its note is erased. It goes with the next note, once the domain is not active, or once it has been [started anew](domain-that-is-made-anew-stays-foreign.md) (`DomainNotes::foreign`).
**Its cost.** One small file for each arrival, which is not synced. A host that cannot write it refuses the move.
**The test.** `tests/defects/hostile/transient_domain_becomes_native.py`
**Later.** `transient_domain_becomes_native.py` was deleted with the feature that it tested.
