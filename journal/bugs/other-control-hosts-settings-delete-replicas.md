# A new coordinator's own settings delete replicas
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With `copies = 1` on another control host, a change of coordinator dropped one replica of every image.
**What caused it.** Each control host went by its own file, and nothing compared them.
**The fix.** Each publishes `copies` and `restart_domains`. The safest counts, and `status` and `doctor` name the difference. So lowering `copies` takes effect only when all have it.
**The test.** `tests/e2e/test_control_settings.py::test_the_safest_setting_counts_whoever_coordinates`
