# Root writes a source's firmware variables through a link
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** A file of variables was replaced by a link after its check. The destination's daemon then overwrote the link's target, as root, with the bytes that the source had sent.
**What caused it.** The path was checked when the move began, and opened again by name when it ended.
**The fix.** The destination notes where the path leads, and checks that. It writes only if the file that it has opened is still there, with the same size. It costs nothing.
**The test.** `tests/unit/guest/libvirt_variables_test.cc::AreNotWrittenThroughALinkThatWasMadeAfterTheCheck`
