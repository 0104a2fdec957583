# A drain at a full rack's lowest cap uses a sixth of it
Cause: cap. State: open.

**How it showed.** 96 guests of 128 KiB were drained into a rack of 32 hosts at 4 Mbps. After 330 s, 70 had moved.

**What caused it.** [The reserve for hosts' calls to the ledger](calls-to-the-ledger-pass-the-cap.md) takes 3.3 Mbps of that rack's cap, whether it is used or not.

**What was tried.** Nothing. It is the cost of keeping the cap, and a higher cap avoids it.

**The test.** `tests/defects/cap/thin_cap_is_passed_in_a_full_rack.py`, which runs only with `GANGWAY_SLOW_SCRIPTS=1`
