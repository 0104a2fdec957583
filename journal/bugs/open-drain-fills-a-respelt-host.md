# An open drain, or `vm settle`, fills a respelt host of a safe rack
Cause: safe. State: fixed.

**Found by.** An independent review under faults.
**How it showed.** One host of the drained `r01` came back with `--rack r1`. A drain that was open already gave it guests.
**What caused it.** Spellings were compared only as a drain started.
**The fix.** That check is gone. The host [is cordoned](../rack-identity.md) from the moment that it registers.
**The test.** `AnOpenDrainLeavesARespeltHostOfASafeRackAlone` and `AColleagueCannotGiveADomainToASafeHostThatIsRespeltOrUnreadable` in `tests/integration/control/places_test.cc`
