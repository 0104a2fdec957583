# The test of a live upgrade takes a host that was confirmed off for a silent one
Cause: chance. State: fixed.

**Found by.** `make test-upgrade`, from `872b4a4a`.
**How it showed.** `vm settle` succeeded where the test expected a refusal for a silent host.
**What caused it.** The test. That host had been confirmed off under the old release, and had not booted since, so the confirmation rightly outlived the upgrade. `test_upgrade.py` shares the check, and passes because its stored files have no records of power.
**The fix.** The live test kills another host's daemon. It expects a refusal that names that host alone, and success without `--ignore-silent-hosts` once it is back.
**The test.** `tests/e2e/upgrade_live.py`
