# A coordinator that starts after a record was damaged breaks the rules that it held
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `f20c487` first describes it.
**How it showed.** Found by reading. Guests of a group could join the unreadable guest on its host, or move beside it. A silent control host's `restart_domains = false` and higher `copies` no longer counted.
**What caused it.** Such a coordinator has no last readable version, and took that for no rule. A cache that was loaded again also forgot the version that it had.
**The fix.** The guest may be of any group: guests of groups with rules are refused, with the record's key, and those that need separate hosts get no new one, not even for a restart. The settings may be the strictest: restarts of domains wait, unless `vm reboot` insists, and no sound replica is removed. That lasts until the record is repaired. New images get the highest `copies` that is known.
**The test.** `tests/integration/control/missing_answers_test.cc::AGuestThatWasNeverReadMayBeOfAnyGroupThatHasRules`, `SettingsThatWereNeverReadMayForbidRestarts`, `SettingsThatWereNeverReadMayWantEveryReplica`
