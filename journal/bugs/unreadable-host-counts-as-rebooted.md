# A host whose record is unreadable counts as rebooted
Cause: safe. State: fixed.

**Found by.** Reading, while the holds were written.
**How it showed.** A stopped roll's rack could be uncordoned although a host's reboot was due.
**What caused it.** An unreadable host had an empty boot id, like one that was forgotten.
**The fix.** `BootOf` tells the two apart, and an unknown boot ends no wait.
**The test.** `PlacesTest.AHostWhoseRecordIsUnreadableHasNotRebooted`
