# An IPv6 address passes `--check`, and the daemon then cannot use it
Cause: answers. State: fixed.

**Found by.** An independent reviewer, who rebuilt situations from public reports.
**How it showed.** `gangwayd --check` called `address = "[::1]:7420"` valid. The daemon ended with "is not a known host and a port".
**What caused it.** The check looked only at the port, and the resolver asked only for IPv4. Behind that were more faults that nobody could reach: etcd's listening URL had no brackets, a control host counted only its IPv4 sockets for the cap, and every packet was charged 20 bytes too little, which is 1.3% at an MTU of 1500.
**The fix.** `net/address.h` parses and prints addresses for all. A configured IP address gets one spelling as it is read, since the store's members and the test for "the same machine" compare text. Each connection asks its socket for the size of its headers. To charge IPv6's size always was simpler, but would have cost every IPv4 site that 1.3%.
A name with both kinds of address still means its IPv4 address. The resolver's own order can differ between two hosts, and a daemon listens on one address.
**The test.** `tests/e2e/test_ipv6.py`, `tests/unit/net/address_test.cc`, `tests/unit/daemon/config_test.cc::ReadsIpv6AddressesAndSubnets`
