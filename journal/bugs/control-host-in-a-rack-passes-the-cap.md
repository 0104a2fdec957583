# Nothing counts a control host's traffic on its own rack's uplink
Cause: cap. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A rack with the coordinator in it carried 1.15 times its cap during a drain between other racks, and 6.7 times during an export.

**What caused it.** The API, the ledger and the store's members asked no rack's leader for grants.

**The fix.** Exports and long replies of the API wait for that rack's grants. The rest is read from the kernel every 25 ms and charged, and a reserve covers the delay. The coordinator begins no more moves a second than that rack's cap can carry the store's traffic for.
It costs such a rack 4 Mbps of its cap, or 5% if that is more, and its lowest cap is 8 Mbps higher.

**The test.** `tests/defects/cap/control_host_in_a_rack_passes_the_cap.py`
