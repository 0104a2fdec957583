# One address freezes every control host
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A host published a name whose DNS server did not answer. There were 16 coordinators in a minute, and no drain ended.
**What caused it.** Each dial called `getaddrinfo` on the loop.
**The fix.** Each name is looked up in a thread of its own, and one peer's names can hold only eight (`net/resolve.h`). A lookup now has the dial's time limit.
**The test.** `tests/defects/hostile/a_host_name_freezes_the_control_hosts.py`
