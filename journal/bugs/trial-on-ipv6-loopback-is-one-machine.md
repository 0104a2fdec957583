# A trial on IPv6's loopback address is taken for one machine
Cause: answers. State: fixed.

**Found by.** A review of the code for IPv6 addresses.
**How it showed.** With every daemon on `[::1]`, each host counted as the machine of every control host. On `127.0.0.1` it did not.

**What caused it.** Three places compared the address with `127.` themselves.

**The fix.** They call `net::is_loopback()`.

**The test.** `tests/integration/control/store_quorum_test.cc`: `ATrialOnEitherLoopbackAddressCountsAsSeveralMachines`
