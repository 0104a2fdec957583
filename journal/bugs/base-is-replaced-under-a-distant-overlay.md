# A backing file is replaced although another's overlay reaches it through a second layer
Cause: disks. State: fixed.

**Found by.** An independent test of the fix that lets [a backing file give way](../left-backing-files.md). It was never released.
**How it showed.** A move had brought both layers of a template for one domain. That domain was later merged into the lower one, and returned. Another domain's old copy stood on the upper one, and then silently read the first domain's data. So did an overlay that no domain named.
**What caused it.** The search for overlays looked only at each file's own header, and left out the layers that were noted as the domain's.
**The fix.** It follows each other file's whole chain. A chain that cannot be followed counts as a use.
**The test.** `test_a_base_stays_if_an_overlay_reaches_it_through_the_domains_own_layer` in `tests/e2e/test_merged_backing_files.py`
