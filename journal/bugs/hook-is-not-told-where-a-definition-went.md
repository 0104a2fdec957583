# `after_move` is not told where a shut-off domain has gone
Cause: answers. State: fixed.

**Found by.** A review of the clients.
**How it showed.** After `--move-definitions` the hook got `stopped` and no host, just as after a veto.
**What caused it.** `GANGWAY_HOST` was the host that runs the guest, which such a domain never has.
**The fix.** For a domain that was shut off, it is the host that has its definition. The outcome stays `stopped`, on which existing hooks may rely.
**The test.** `test_the_second_hook_is_told_where_a_shut_off_domain_is_defined`
