# A domain is shut down because the host that could run it is cordoned
Cause: down. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** With `--shut-down`, a drain pressed the power button of a domain that a cordoned host could have run.
**What caused it.** The refusals of the hosts that this drain might use counted as a lasting obstacle.
**The fix.** Every host outside the drain must have refused the domain. The others are asked too, and one that is silent spares it.
**The test.** `test_a_domain_is_spared_while_a_host_that_is_closed_for_now_could_run_it`
