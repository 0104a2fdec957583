# A source that returns with an empty disk takes a domain's last definition
Cause: deleting. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** Both ends lost power after a handover, and the domain was returned to its source. That came back without the definition and the move file. The destination came back whole, and undefined the domain. `vm list` said nothing, and `vm settle` refused.
**What caused it.** `end_move_without_file()` reports a keeper as settled without looking whether it has the domain.
**The fix.** The wait begins when the source reads the verdict, and a source without a definition does not end it.
**The test.** `tests/defects/settle/source_with_an_empty_disk_takes_the_last_definition.py`
