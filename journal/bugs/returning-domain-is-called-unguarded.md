# A domain that returns within seconds is refused as unguarded
Cause: answers. State: fixed.

**Found by.** An independent review of the core, once, in a random load.
**How it showed.** A domain with autostart came back to a host that it had just left. It was then refused: "could not install the hook".
**What caused it.** By reading: every 5 s the watcher lists the notes whose files others have removed. It can catch the daemon itself as it erases one, and the list then stood until the next look.
**The fix.** A domain in that list counts as guarded if its note's file is there again.
**The test.** None. It was not reproduced, so the cause is not proven.
