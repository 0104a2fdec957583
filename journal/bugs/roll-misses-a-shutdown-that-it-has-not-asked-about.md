# A roll misses a shutdown on a control host, on a silent host, or during its check
Cause: safe. State: fixed.

**Found by.** A search for places in which a roll takes a missing sign for proof.
**How it showed.** Without `--reboots`, a rack could be uncordoned, and its control host counted as a vote, although a shutdown was scheduled there.
**What caused it.** The roll asked only hosts for guests, and only until the check began. A host that did not answer counted as one with no shutdown.
**The fix.** Control hosts are asked too, and all are asked again after the check. One that is silent in its old boot holds its rack.
**Its cost.** A roll waits for its rack's control daemon, even one that was down before. `--no-reboot` gives that up.
**The test.** `AHostThatIsSilentAfterTheCommandHoldsItsRackUntilItAnswers`, `AShutdownThatIsScheduledDuringTheCheckHoldsItsRack` and `ItsScheduledShutdownHoldsItsRack`, in `tests/integration/control/roll_test.cc`, and `RolledRackTest.AHostThatFallsSilentInTheCheckHoldsIt`
