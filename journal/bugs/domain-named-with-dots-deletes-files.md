# A domain that is called `..` deletes its new neighbours' files
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** The destination defined it, and libvirt deleted the tree `snapshot/..`, with other domains' variables, saves and snapshots.
**What caused it.** A name was checked only for `/` and NUL.
**The fix.** `is_dots()` names the two other dangerous names. A plan leaves such a domain, and says why, and a destination refuses its XML on every path. `check_domain()` still accepts it, since an inventory drops what that refuses, and the domain must stay listed.
**The test.** `tests/defects/guards/domain_named_with_dots_deletes_its_new_neighbours_files.py`
