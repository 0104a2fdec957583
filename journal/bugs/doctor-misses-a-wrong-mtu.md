# The doctor calls a network ready that drops large packets
Cause: answers. State: fixed.

**Found by.** An independent reviewer, who rebuilt situations from public reports.
**How it showed.** With jumbo frames on the hosts and not in the core, the doctor said "Ready". Every move then aborted, because its destination "was silent for 2.0 s".
**What caused it.** The doctor's test was one handshake, which has no packet of the full size.
**The fix.** After the handshake it sends one full segment. If the peer falls silent, it does both again, so that a peer which has just died is not taken for a wrong MTU.
The ordinary pacer would not do: under a low cap a grant has 8 KiB, so a packet of 9,000 bytes would go in two. The packet is paid for with several grants first, and its retransmissions are charged afterwards.
**The test.** `tests/e2e/test_doctor.py::test_it_names_a_core_that_drops_jumbo_frames`
