# A machine that the store needs is called safe if its two daemons have different addresses
Cause: safe. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `f20c487` first describes it.
**How it showed.** Found by reading. A control host also had guests, under another name and address. A drain of that host was called safe while another member was down.
**What caused it.** Machines were matched by the text of names and addresses.
**The fix.** A control daemon publishes its boot id, and the hosts that have had the same one. It lists them until they are seen in another boot than its own, so a reboot that only one of the daemons survives hides nothing. A control host whose `rack` names another rack is believed. Its record of settings has two new fields.
**The test.** `tests/integration/control/store_quorum_test.cc::AHostUnderAControlDaemonsKernelIsItsMachineWhateverTheirAddresses`, `AControlDaemonListsTheHostsOfItsMachineUntilTheyAreSeenElsewhere`
