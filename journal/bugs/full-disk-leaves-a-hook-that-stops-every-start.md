# A full disk leaves an empty hook, and no domain starts on that host
Cause: down. State: fixed.

**Found by.** An independent review of the design.
**How it showed.** /etc/libvirt was full as a daemon wrote its hook. Every start then failed, even with room again, until a daemon ran.
**What caused it.** libvirt runs every program in `hooks/qemu.d`, and the empty draft was one.
**The fix.** The draft becomes a program only once it is whole and synced. A draft in another directory would do too, unless that is on another mount. It cost nothing.
**The test.** `StartHook.LeavesNoBrokenProgramOnAFullDisk`
