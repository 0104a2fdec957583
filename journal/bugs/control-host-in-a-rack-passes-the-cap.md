# Nothing counts a control host's traffic on its own rack's uplink
Cause: cap. State: open.

**How it showed.** A rack with the coordinator in it carried 1.15 times its cap during a drain between other racks, and 6.7 times during an export.

**What caused it.** The API, the ledger and the store's members ask no rack's leader for grants.

**What was tried.** Nothing yet.

**The test.** `tests/defects/cap/control_host_in_a_rack_passes_the_cap.py`
