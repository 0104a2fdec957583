# An unreadable cordon has no holder, and makes a rack safe
Cause: safe. State: fixed.

**Found by.** Reading every use of a table.
**How it showed.** While a rack's record was unreadable, a colleague's `vm settle` could give it a domain. And a rack that had been uncordoned was safe again.
**What caused it.** An unreadable place stood for one that is cordoned by nobody. That is right for placing guests, and wrong for these two.
**The fix.** Both refuse, and name the record.
**The test.** `AColleagueCannotGiveADomainToASafeHostThatIsRespeltOrUnreadable` and `ARackWhoseCordonIsUnreadableIsNotSafe` in `tests/integration/control/places_test.cc`
