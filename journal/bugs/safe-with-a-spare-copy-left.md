# A rack is called safe while the spare copy of a committed move is paused there
Cause: safe. State: open.

**Found by.** The ninth independent check of the promises.
**How it showed.** An emulated guest's paused copy lived for 0.9 s after its rack was called safe. On a source that is cut off it lives until the cut ends. Promise E1 is worded "no paused copy".
**What caused it.** "Safe" goes by the ledger, which drops the source at the commit. For domains the source's libvirt is asked too.
**What was tried.** Nothing was built. The answer is true: nothing needs that copy, and the guest kept both replicas when the source's power was cut. drains.md has always spoken only of moves that are not yet committed.
To meet the list's words, a source of emulated guests that is silent would have to be confirmed off before its rack could be switched off.
**The test.** `tests/defects/safe/safe_with_a_spare_copy_left.py`
