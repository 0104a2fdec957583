# `vm settle` defines a domain that runs on a silent host
Cause: doubled. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** After a change of coordinator it succeeded, and said to start the domain.
**What caused it.** It asked only the ends of the move, and took a new coordinator's empty cache for the other hosts' answer.
**The fix.** It asks every host. A silent one needs `--ignore-silent-hosts`.
**The test.** `tests/defects/sight/settle_doubles_a_domain_on_a_silent_host.py`
