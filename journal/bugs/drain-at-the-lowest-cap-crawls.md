# A drain at a full rack's lowest cap uses a sixth of it
Cause: cap. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** 96 guests of 128 KiB were drained into a rack of 32 hosts at 4 Mbps. After 330 s, 70 had moved.

**What caused it.** [The reserve for hosts' calls to the ledger](calls-to-the-ledger-pass-the-cap.md) takes 3.3 Mbps of that rack's cap, whether it is used or not.

And the calls for which it is kept took grants from the rest, or were charged to the rest.

**The fix.** A small call uses its host's share first, up to a third of it. What crosses within a share is counted, and no longer charged. That drain now ends, after about 265 s (one run).

**Its cost.** When a leader is lost, a third of each share may be in use already, for up to a second.

**What that left.** Pages still got only what the reserve leaves, a sixth of that cap. The shares cannot be lent to them, since a host must be able to use its own at any moment, without asking.
So [a cap under twice the reserve is now refused](../lowest-cap.md).

**The test.** `LedgerPacerTest.SmallCallTakesNoRoomBesideTheReserve`, `test_pages_get_half_of_a_full_racks_lowest_cap` in `tests/e2e/test_cap.py`, and `tests/defects/cap/thin_cap_is_passed_in_a_full_rack.py`.
