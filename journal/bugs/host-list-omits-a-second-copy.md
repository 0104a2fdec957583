# `host list` omits a second copy
Cause: answers. State: fixed.

**Found by.** The checks of the fixes for release 0.3.0.
**How it showed.** A domain ran on two hosts, and only one of them counted it.
**What caused it.** The counts come from the records, which have each domain on one host.
**The fix.** The status adds the other copies to their hosts and racks, as soon as it says `RUNS TWICE`.
**The test.** The test of a doubled domain in `tests/integration/control/inventory_test.cc`
