# What a broken `virsh migrate` leaves on its destination keeps a lost domain down
Cause: down. State: open.

**How it showed.** In the check of the promises, the source's libvirtd was killed in a `virsh migrate`, and libvirt kept an empty, paused QEMU on the destination. Minutes later the domain's own host lost power. The domain stayed down, and a drain waited for it. It was restarted 2 s after a `virsh destroy` of that copy.
**What caused it.** A domain that is active on any host is not restarted, even after `gangway vm reboot`. One that is still arriving is never taken up.
**What was tried.** Only the message, which now names the remedy. Such a copy may hold the guest's whole state and yet be resumed, so Gangway neither destroys it nor boots beside it. `gangway vm reboot` could be allowed to end it.
**The test.** `tests/defects/down/abandoned_incoming_copy_keeps_a_domain_down.py`
