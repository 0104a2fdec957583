# A namesake overwrites a saved definition, and hides a stranded domain
Cause: answers. State: fixed.

**Found by.** An independent check of `gangway vm settle`, before its release.
**How it showed.** `vm definition web` printed another domain's XML. A stranded domain left `vm list` when a namesake started, and lost its only definition when that one moved.

**What caused it.** Definitions and moves were found by the guest's name. That was a lasting key while every domain had a record. Now a name passes from one domain to another.

**The fix.** A definition is stored under the domain's unique name, and a move is found by its UUID. A stranded domain whose name is taken is listed under its unique name. A name that no known domain has is looked up among the saved ones, and refused if several have had it. The bare UUID would not do as the key, since a dead host's domain is asked for by name. A definition that an earlier release saved under a plain name counts for a known domain only if its XML has that UUID.

**Test.** `test_a_namesake_takes_nothing_from_a_stranded_domain` in `tests/e2e/test_domain_settling.py`.
