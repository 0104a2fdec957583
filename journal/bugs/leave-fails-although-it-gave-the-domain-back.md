# `gangwayd leave` fails although it has given the domain back
Cause: chance. State: fixed.

**Found by.** A developer, while running the end-to-end tests with slow disks on the control hosts.
**How it showed.** `gangwayd leave` exited with "may not make that change", on a host that was to start a lost domain. The domain had gone back to its own host all the same.
**What caused it.** A call that takes over 100 ms is sent to a second control host. One copy gave the domain back, so the other was denied, and that answer came first.
**The fix.** After a denial the command reads its assignments again, and fails only if the domain is still its own.
**The test.** `test_a_host_leaves_although_its_domain_has_been_given_back_already` stops the command with `strace`, and gives the domain back meanwhile.
`test_a_host_that_leaves_gives_back_a_domain_that_it_was_to_start` shows it only by chance. With its steps in a loop and 40 ms added to each sync of the store, the command failed 7 times of 59 before, and never in 120 after.
