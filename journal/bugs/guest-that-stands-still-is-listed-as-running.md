# A guest that stands still is listed as running
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** A source or a destination lost its way to the ledger in a pause, while its leader still heard from it. The guest stayed paused, or crashed, and `vm list` said `running` on a live host, with no reason. So it did for a suspended domain, one that libvirt had paused for a disk error, and any domain whose libvirtd was silent.
**What caused it.** The list went by the ledger alone, which says where a guest may run. In the text of `vm list`, a move also hid the reason why a guest was down.
**The fix.** Hosts tell their leaders which guests have stood still for 3 s, and why (`agent/standstills.cc`). The list, `status` and the metrics show that, and a proof of loss that is not yet in the record (`control/recover/guest_state.cc`). It costs three new states that scripts may meet, up to 800 bytes in a host's report when they change, and one more call to libvirtd twice a second.
**The test.** `tests/sim/answers.cc`, in every run of the simulator; `tests/e2e/test_standstills.py`
