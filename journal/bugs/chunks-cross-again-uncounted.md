# Chunks of local files cross again, uncounted, after a host's failure
Cause: resends. State: fixed.

**Found by.** A reading of the code.
**How it showed.** After one of three hosts had restarted, 101 of 256 chunks crossed again, although their holder was well. When the holder itself restarted, all 256 crossed, and 183 were reported.
**What caused it.** A rebuilt shard of the index listed no chunks, and only the index knew that a chunk had been claimed before.
**The fix.** Hosts list their chunks for a rebuilt shard. Sources record the chunks that they send, beside the pages, and the count at the drain's end reads those records. A source that is lost too takes its record along.
**A first fix was too narrow.** It listed only chunks that were written and still there. A benchmark without faults then had 276 resends, and reported 159. A host that is found slow gives its shards away, and in a test 64 chunks that were on their way crossed twice. Hosts now list all that they were told to pull. That the benchmark had such a verdict is a guess.
**The test.** `tests/e2e/test_shared_chunk_faults.py`
