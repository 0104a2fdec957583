# A control host whose `rack` resembles no rack counts as outside all
Cause: safe. State: fixed.

**Found by.** A search for more cases of a misspelt `rack`.
**How it showed.** With `rack = "row-b"` for two control hosts that stand in r03, that rack was called safe.
**What caused it.** Any name was allowed for a rack without hosts for guests, so a mistake looked like such a rack.
**The fix.** Only `"outside"` says that. With another unknown name the control host may be in any rack, as with none, and the refusal says what to set.
**Its cost.** A site with control hosts in racks of their own must change that line before it drains a whole rack. A wrong name that is another rack's, or a wrong `"outside"`, still cannot be seen.
**The test.** `StoreQuorumTest.AControlHostWhoseRackIsUnknownMayBeInAny`
