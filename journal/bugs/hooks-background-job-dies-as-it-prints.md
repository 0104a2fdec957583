# A hook's background job dies as it prints
Cause: answers. State: fixed.

**Found by.** A review of the clients.
**How it showed.** The manual tells `after_move` to leave `virsh start` to a background job. That job died of SIGPIPE at its first line of output, and nothing was logged.
**What caused it.** The daemon closed the pipe of the hook's output when the hook exited.
**The fix.** If the pipe still has a writer then, a `cat` reads it to its end.
**The test.** `Command.LeavesAJobThatCanGoOnPrinting`
