# A power probe that is wrong for one host doubles its guests
Cause: doubled. State: open.

**How it showed.** The probe said "off" for one live host, and "on" for the others. That host's rack was cut off, and its domain was started in another rack while it ran on.
**What caused it.** Unless `gangway doctor` is run, the probe is asked about a host only once that is silent, or as another's witness.
**What was tried.** ["Off" counts only with an "on" for another host](broken-power-probe-doubles-a-guest.md), which this probe gives. The coordinator could ask about each host while it is live, and disbelieve a probe that has never said "on" for it.
**The test.** `tests/defects/doubled/probe_that_is_wrong_for_one_host_doubles_a_domain.py`
