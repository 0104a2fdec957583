# Each spelling of a rack's name has a whole cap
Cause: cap. State: fixed.

**Found by.** A developer, by reading. `gangway doctor` warned of it.
**How it showed.** The leaders of `r2` and `r02` were each told the full cap of their one uplink. A drain's cap reached only the spellings that it named.
**What caused it.** Leaders go by the name in their certificates, and so did the coordinator's caps.
**The fix.** The coordinator takes the lowest cap of any spelling, and divides it. Each leader gets the least that it needs, and of the rest by its hosts. The lowest cap that is accepted is the sum.
**Its cost.** A part that one spelling leaves idle is lost. One leader for all would need one vault key and one index too, for a state that should not last.
**The tests.** `PlacesTest.TheSpellingsOfARackShareItsOwnCap`, `PlacesTest.TheSpellingsOfARackShareADrainsCap`
