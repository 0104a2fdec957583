# A power probe that is wrong for one host doubles its guests
Cause: doubled. State: gone with its feature.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** The probe said "off" for one live host, and "on" for the others. That host's rack was cut off, and its domain was started in another rack while it ran on.
**What caused it.** Unless `gangway doctor` is run, the probe is asked about a host only once that is silent, or as another's witness.
**The fix.** Each coordinator tries the probe on every live host, at once and then every minute, with or without libvirt. If it says "off" and the host then answers, the store notes that, and "off" counts for
that host only after an "on". Nor does it count while the host's kernel answers the coordinator, even with a refusal. That costs one run of the probe for each host in a minute, and 0.2 s for each restart.
A probe that goes wrong in the last minute before its host is cut off is still believed: [nothing tells that](../unobserved-hosts.md) from a loss of power.
**The test.** `tests/e2e/test_restart_gate.py::test_a_probe_that_has_called_a_live_host_off_is_not_believed_about_it`, `tests/e2e/test_restart_unobserved.py::test_a_probe_is_not_believed_while_the_hosts_address_answers`; for what is open, `tests/defects/doubled/probe_that_is_wrong_for_one_host_doubles_a_domain.py`
**How it ended.** The power probe is gone. A site's fencing calls `gangway host confirm-off`.
