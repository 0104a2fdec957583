# A domain is returned to its source, although a third host has it
Cause: doubled. State: fixed.

**Found by.** The simulator: seeds 20007976 and 20031163, with `--domains`.
**How it showed.** Others migrated a domain on before its move's commit, and its destination was then confirmed off. The source got the definition back, so two hosts could start the domain.
**What caused it.** The search for the domain had two holes. It passed over hosts that were confirmed off, although those keep their definitions. And it took answers of different times
for one moment, so a domain that was migrated between two answers was in neither.
**What was considered.** To keep others from migrating the domain until its commit. libvirt calls no hook at a migration's source. A job would block all other commands too, for as long as the
store is down, and a mark in the live XML would be copied into snapshots.
**The fix.** Every other host with libvirt must say, in one round of questions, that it has not had the domain since the round began (`control/controllers/domain_search.h`). Each list names the domains that have just gone.
**What it costs.** While any other host is off, `host confirm-off` does not return a domain by itself. `vm list` names those hosts, and the `vm settle` that returns it.
**The test.** Two in `tests/integration/control/domain_troubles_test.cc`, and one in `tests/e2e/test_domain_unsettled.py`. The simulator has lost its excuse for such domains.
