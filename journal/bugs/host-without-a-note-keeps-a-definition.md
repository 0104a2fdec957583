# A host that is lost as it takes a domain up keeps a definition that can start a second copy
Cause: doubled. State: fixed.

**Found by.** The tenth independent check of the promises.
**How it showed.** A host lost power 0.4 s after `virsh start`. The domain was booted elsewhere. The host came back and kept its definition, with no guard, and `virsh start` there ran a second copy.
**What caused it.** The ledger had the record, and the host had no note yet. Such a domain waited for its host only if it had autostart.
**The fix.** Every such domain waits for its host.
**Its cost.** A domain that is lost in the moment in which it is taken up stays down until its host returns, or until `gangway vm reboot`. After that command, undefine it on its first host yourself.
**The test.** `tests/defects/doubled/host_without_a_note_keeps_a_definition.py`
**Later.** `host_without_a_note_keeps_a_definition.py` was deleted with the feature that it tested.
