# A small offer takes all of its destination's memory
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** An offer of 17 KB became 10 MB of XML before anything had checked it. That grows with the square of the offer, which could have 32 MiB.
**What caused it.** The backing chain of a live disk was copied into every offered disk of the same name, and nothing limited the XML of an offer or a cookie.
**The fix.** A chain is copied once. XML from another host may have 1 MiB, 20,000 nodes and 256 levels, so a larger domain cannot move.
**The test.** `tests/unit/guest/libvirt_access_test.cc::XmlCannotTakeMuchMemoryOrTime`
