# `after_move` is told that a guest has stopped, although it was started again
Cause: answers. State: fixed.

**Found by.** A review of a record of clients' requests, whose load met it twice.
**How it showed.** A guest was stopped and started at its destination as its move ended. The hook ran 1.3 s after that start, and was told `stopped`.
**What caused it.** The coordinator asked the destination once, and then waited 2 s for another host to list the domain. It answered with what it had heard before that wait.
**The fix.** It asks the destination again last.
**The test.** `test_the_second_hook_is_told_of_a_start_while_the_guest_was_looked_for`
