# 512 silent connections shut a host off
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With no certificate and no bandwidth, they kept every move from reaching a host.
**What caused it.** A daemon allowed 512 handshakes, and dropped the newest connection.
**The fix.** It now ends the oldest handshake of the address that has the most, at 128 from one address or 2,048 in all.
**The test.** `tests/unit/net/connection_test.cc::SilentOnesKeepNobodyOut`
