# A renamed host destroys and undefines its running domains
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host got a new name and certificate. Its daemon ended every domain.
**What caused it.** A record with another owner was taken for "it has left", though it named this very instance.
**The fix.** That is a contradiction. The guest runs on as unmanaged, and its definition stays. This holds for emulated guests too.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_renamed_host_ends_none_of_its_domains`
