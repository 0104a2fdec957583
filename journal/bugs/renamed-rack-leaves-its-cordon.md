# The hosts of a safe rack get guests under a new name of that rack
Cause: safe. State: fixed.

**Found by.** Reading, in a search for other ways into a safe rack.
**How it showed.** A host of a drained rack that registered with any other `--rack` was no longer cordoned, although nobody had given up the cordon.
**What caused it.** A rack's cordon went by its name, and "safe to switch off" is about machines.
**The fix.** The registration [copies the cordon](../rack-identity.md) to the host, for the same holders.
**The test.** `AHostThatRegistersInAnotherRackTakesItsCordonAlong` in `tests/integration/ledger/service_test.cc`
