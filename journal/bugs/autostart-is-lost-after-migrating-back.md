# A domain that is migrated back and stopped loses its autostart
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** It was migrated back while the old source's daemon was down. The next daemon took the autostart from its only definition.
**What caused it.** A rewritten definition was disarmed even if no record had the domain elsewhere.
**The fix.** It is then left as it is, within one boot.
**The test.** `tests/unit/agent/domain_rules_test.cc::KeepTheirAutostartIfOthersBroughtThemBackAndNoRecordHasThem`
