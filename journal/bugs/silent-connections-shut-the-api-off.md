# 64 silent connections end an administrator's handshake
Cause: hostile. State: fixed.

**Found by.** A developer, while checking docs/security.md against the code.
**How it showed.** Connections without a certificate, from another address, ended an administrator's handshake at the API's port.
**What caused it.** The API allowed 64 handshakes, and ended the oldest, whoever's it was. [The fix for the daemons' ports](silent-connections-shut-a-host-off.md) had left it out.
**The fix.** All those ports have one rule, in `net/handshakes.h`: the oldest handshake of the address that has the most is ended.
**The cost.** The API can hold 2,048 handshakes, where it held 64.
**The test.** `tests/unit/api/server_test.cc::SilentConnectionsEndNoHandshakeFromAnotherAddress`
