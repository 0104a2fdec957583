# A repeated `vm reboot` fails after it took effect
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** `gangway` repeats a request whose reply was lost. The second `vm reboot` found the guest running, and exited with 1.

**What caused it.** Only a guest that was down could be named.

**The fix.** A running guest whose latest event is its reboot is left alone, and the request succeeds.

**The test.** `tests/defects/answers/repeated_reboot_reports_failure.py`
