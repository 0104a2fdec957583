# Documents that are read once

## The guarantees

**Problem.** `docs/guarantees.md` had grown to 297 lines and 4,300 words, since every review had added its exception there. An independent
review found that it mixed what an operator is promised with how the kernel is asked, and quoted sentences that it had to read twice.

| option | why not |
|---|---|
| keep only the six promises | each would then say more than the code does |
| one more page with all the small print | it would be the old page under another name |
| **each promise and each exception in a sentence, with a link to the page of its subject** | chosen |

It now has about 110 lines and 1,200 words. The exact rules went to `drains.md`, `recovery.md` and `cap.md`, which are new, and to `tracking.md`,
`vault.md` and `security.md`. The lists of tests went to `tests/README.md`.

Three exceptions had been only in other documents, so the old page promised too much. They are now listed: an accepted store, a domain's
second copy that is resumed by hand, and a libvirtd that hangs during a pause.

## What had become false

Every path, option, configuration key, metric and link in the documents was looked up in the source. All existed, but some sentences no longer held:

- The README said that a hostile host's definitions give it root on another host. That XML is now checked.
- The alert `GangwayRecordUnreadable` was missing from the operations guide.
- The checker's list said that nothing had run under KVM, and `scaling.md` still said "names" and "shares" for fingerprints and shards.
