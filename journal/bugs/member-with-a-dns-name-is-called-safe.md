# The machine of a member that has a DNS name is called safe
Cause: safe. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** Found by reading. A control host that is known by a DNS name also had guests, under an IP address. A drain of that host alone was called safe while another member was down.
**What caused it.** Machines are matched by the text of their addresses.
**The fix.** If one address is a name and the other a number, the control host may be any host of its rack. So a drain of such a host is refused when the store could not spare that member.
**The test.** `tests/integration/control/store_quorum_test.cc::AMemberWithADnsNameMayBeAnyHostOfItsRackThatHasAnIpAddress`
