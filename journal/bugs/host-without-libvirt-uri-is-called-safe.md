# A host without `libvirt_uri` is called safe while it runs a domain
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With that line missing, a drain ended as safe while a domain ran there. A domain that had been taken up earlier stayed `running` after it had stopped.

**What caused it.** The coordinator asked only hosts with the setting, and the daemon ignored the domains that it had adopted.

**The fix.** A host registers whether `/run/libvirt` exists. It is then asked like any other, and answers from libvirt's status files. Its adopted domains are unmanaged until they stop. `libvirt_uri = "none"` turns this off, which the lab needs.

**The test.** `tests/e2e/test_safe.py::test_a_host_without_libvirt_uri_is_not_safe_while_a_domain_runs_there`
