# `store remove` says "Removed", and leaves the seat
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** A member died as it rejoined, and was removed. No other could rejoin afterwards.
**What caused it.** Its new seat had no name yet, and the removal went by name.
**The fix.** If no seat has that name, one without a name at an unlisted address is removed. If a listed member might own that one, the command fails and gives its id.
**The test.** `Supervisor.ASeatWithoutANameIsRemovedWithItsHost`
