# A domain that `virsh migrate` moved in a cut-off rack is started a second time
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A rack was cut off, a domain was migrated within it, and the empty host was switched off. Gangway booted the domain in another rack, and both copies ran on.
**What caused it.** Recovery took the silence of the other hosts for "it runs nowhere".
**The fix.** Every restart passes `RestartGate`, which asks all hosts. Each must answer or be known to be off. A rebooted host may start its own domain without that, since its hook notes any stop or migration.
It costs one round of questions, up to 5 s if a libvirtd hangs. One silent host holds up all restarts on other hosts, until `confirm-off`, `host forget` or `vm reboot`.
**The test.** `tests/e2e/test_restart_gate.py::test_a_domain_that_was_migrated_in_a_rack_that_is_cut_off_is_not_started_again`, and `test_a_rebooted_host_starts_all_that_it_still_had_although_another_is_silent`
