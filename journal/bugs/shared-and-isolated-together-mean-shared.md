# `vm label --shared --isolated` shares a guest's pages
Cause: answers. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** The command exited with 0, and the guest was not isolated.
**What caused it.** The two flags are one option, whose values were added up.
**The fix.** The option may be given only once.
**The test.** `test_bad_commands_and_configurations_harm_no_guest`, in `tests/e2e/test_bad_input.py`.
