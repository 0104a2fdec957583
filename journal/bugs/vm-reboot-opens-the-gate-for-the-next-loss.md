# `vm reboot` also lets the next restart pass a silent host
Cause: doubled. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** A domain was started with `gangway vm reboot`, and was lost again within a minute. It was restarted without waiting for a silent host.
**What caused it.** The administrator's word lasted 60 s, whatever happened meanwhile.
**The fix.** It ends as soon as the guest runs.
**The test.** `tests/e2e/test_restart_evidence.py::test_an_administrators_word_counts_for_one_restart`
