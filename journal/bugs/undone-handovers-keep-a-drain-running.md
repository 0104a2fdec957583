# A drain whose handovers are all undone gives up late
Cause: stalls. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** Another process locked a domain's disk in each pause, so no destination could resume it. The drain gave up after 410 s and 53 handovers, each with a pause. The guest ran on at its source.
**What caused it.** Each handover starts the 2 minutes again, and one that was undone was recorded like any other fault.
**The fix.** Such a move has the cause `HANDOVER_UNDONE`, and a guest is refused after three. Each goes to another host if there is one, and the third to another rack. The same case now ends after 15 s, with QEMU's reason.
**The test.** `tests/unit/control/leaving_guest_test.cc::GivesUpOnAGuestAfterThreeUndoneHandovers`, and `tests/unit/ledger/uncommitted_test.cc::ItGoesBackOnlyInTheSameBootAndBeforeItHasRun` for the cause.
