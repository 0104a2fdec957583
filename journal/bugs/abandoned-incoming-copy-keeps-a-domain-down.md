# What a broken `virsh migrate` leaves on its destination keeps a lost domain down
Cause: down. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, the source's libvirtd was killed in a `virsh migrate`, and libvirt kept an empty, paused QEMU on the destination. Minutes later the domain's own host lost power. The domain stayed down, and a drain waited for it. It was restarted 2 s after a `virsh destroy` of that copy.
**What caused it.** A domain that is active on any host is not restarted, even after `gangway vm reboot`. One that is still arriving is never taken up.
**The fix.** The copy's host destroys it, if libvirt has only prepared it and the ledger has had the domain as lost at two looks, 5 s apart. Until Finish the guest has never run in that copy, and a source that lives would only see its migration fail.
A copy in any later phase, or in post-copy, is left alone. Such a restart takes 5 to 10 s longer than another. The host makes two reads of the ledger every 5 s for each `virsh migrate` that it receives for over 5 s.
**The test.** `tests/defects/down/abandoned_incoming_copy_keeps_a_domain_down.py`
**Later.** `abandoned_incoming_copy_keeps_a_domain_down.py` was deleted with the feature that it tested.
