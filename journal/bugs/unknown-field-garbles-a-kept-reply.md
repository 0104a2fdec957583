# A field that a host does not know garbles its list of assignments
Cause: vault. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** After a step back to 3253054 and a second upgrade, hosts logged "a malformed reply", and lost replicas were not rebuilt.
**What caused it.** A host keeps its last list, so that an unchanged one need not be sent again. It kept the list without the fields that it did not know, under the digest of the whole. The server then sent what seemed to be the rest.
**The fix.** A host keeps the bytes as they came, and only if they have that digest.
**The test.** `tests/unit/rack/ledger_pacer_test.cc`, `ReplyWithAnUnknownFieldCanBeReadAgain`
