# Isolating a staged domain makes its neighbours' pages cross twice
Cause: resends. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** 16,100 pages crossed again with no fault, and the report blamed a disk.
**What caused it.** The guest's old fingerprints were read under its new dedup domain, failed their check, and were erased.
**The fix.** A staged layout belongs to one dedup domain.
**The test.** `tests/defects/resends/isolating_a_staged_domain_resends_its_neighbours_pages.py`
