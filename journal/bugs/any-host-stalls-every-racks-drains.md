# Any host stalls the drains into any rack
Cause: hostile. State: partly fixed.

**How it showed.** After 500 small calls from a host of a third rack, nothing entered the destination rack for 60 s.
**What caused it.** A leader granted to every host, counted a grant until it was released, and believed any report of extra bytes.
**The fix.** The coordinator tells each leader which racks its drains are emptying. Any other rack may hold a quarter of a second's bytes, is believed for 15% of the cap, and gets 35% while another rack wants the uplink (`rack/strangers.h`).
So an image that is copied in from such a rack during a drain gets at most 35% of the cap.
**What is left.** A rack that is itself being drained has no such limit towards that drain's destinations, since it would hold up its paused guests. That needs a queue for each rack in `rack/budget.cc`.
**The test.** `tests/unit/rack/uplink_test.cc::RackWithNoPartInADrainCannotHoldOrBlockTheUplink`. `tests/defects/hostile/drained_rack_stalls_the_other_sources.py` shows what is left.
