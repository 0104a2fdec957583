# A returned domain's destination undefines it before the source has reported
Cause: deleting. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** The source's libvirtd was down during a return. The destination came back, and undefined the only definition that had the guest's second disk. An event named the kept copy.
**What caused it.** `show_verdict()` clears `source_is_fenced` when the source reads the verdict, and the source reports its wait only after libvirt has answered. In between, `awaits_keeper()` is false.
**The fix.** The wait begins when the source reads the verdict, and a source without a definition does not end it.
**The test.** `tests/defects/settle/loser_undefines_before_a_returned_domains_source_reports.py`
