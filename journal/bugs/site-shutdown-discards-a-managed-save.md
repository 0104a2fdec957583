# An orderly shutdown of the site discards saved memory, and starts stopped domains
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The control hosts went down first. Afterwards a saved domain was cold-booted and its image deleted, and a stopped one was started.
**What caused it.** A stop was noted only once the store had answered, and a boot passed `FORCE_BOOT`.
**The fix.** The host notes a stop on its own disk at once. It boots no domain that has that note or a managed save. If the host is found off first and the domain is started elsewhere, the image is kept, with an event.
**The test.** `tests/e2e/test_domain_definitions.py::test_what_was_stopped_or_saved_after_the_store_went_down_stays_so`
