# A second `confirm-off` accepts a host whose address answers
Cause: doubled. State: fixed.

**Found by.** An independent review of cordons and of "safe".
**How it showed.** A host was confirmed off, booted again and started its domain, but its daemon failed to start. A second `confirm-off` exited with 0. The domain was then started elsewhere, and ran twice.
**What caused it.** The command tried the host's address only if no confirmation was stored for the boot that the store knew.
**The fix.** It always tries the address.
**Its cost.** A repeat takes up to 200 ms more, and fails while the host is booting.
**The test.** `tests/defects/doubled/second_confirm_off_accepts_a_host_that_answers.py`
