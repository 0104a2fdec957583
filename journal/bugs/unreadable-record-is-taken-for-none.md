# An unreadable record of a host, a group or a cordon is taken for no record
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `export-image` crashed the coordinator, guests of a `--separate-hosts` group shared a host, and moves were opened into a drained rack.

**What caused it.** The accessors gave an empty record, or a null pointer that nobody checked.

**The fix.** An unreadable cordon is a cordon, with the lowest cap. The guests of an unreadable group or host are refused, with that reason. A host counts as live only if it has a record.

**The test.** `tests/integration/control/answers_test.cc`, `AnUnreadableCordonIsACordon`, `TheGuestsOfAGroupWithUnreadableRulesStay` and `AHostWithAnUnreadableRecordIsNotAskedForAnImage`
