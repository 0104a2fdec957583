# The dry run passes a pool's volume that has other content at each destination
Cause: answers. State: fixed.

**Found by.** An independent review of the dry run.
**How it showed.** A domain's read-only medium was a volume of a local pool, and each destination's differed from its first byte. The dry run exited with 0, and each move was refused.
**What caused it.** Only a file that the XML named by its path had the need `content`.
**The fix.** A volume has that need too, as `POOL/VOLUME`, and each host looks up its own path for it. It binds moves alone, so restarts are as before.
**Its cost.** Such volumes are sampled and read like other files. Block devices and the data files of base images are [still compared only by the move](../refusals.md).
**The test.** `tests/defects/answers/dry_run_misses_a_volume_of_other_content.py`
