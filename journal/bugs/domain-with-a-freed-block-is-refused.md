# A domain is refused until its daemon restarts, after a DIMM was unplugged
Cause: meanwhile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d286d05` first describes it.
**How it showed.** `test_libvirt_can_act_on_what_a_guest_does_in_its_last_rounds` failed under load: the drain left the domain behind, because "its RAM blocks have changed".

**What caused it.** The domain was taken up again 21 ms after its move was aborted. QEMU frees a DIMM's block later than libvirt drops it from the XML, so the daemon's view had a block too many, for good.

**The fix.** Before a move, the source compares its view with the process, and adopts the process again if they differ. That domain's pages are then hashed again.

**The test.** `tests/e2e/test_domain_events.py::test_a_domain_moves_although_it_was_taken_up_with_a_block_that_has_since_gone`
