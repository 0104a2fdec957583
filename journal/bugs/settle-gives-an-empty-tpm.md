# `vm settle` gives a stranded domain an empty TPM
Cause: answers. State: fixed.

**Found by.** An independent check of `gangway vm settle`, before its release.
**How it showed.** The source lost power in the pause. After the advised command, the domain booted with a new TPM and new firmware variables, and nothing said so.

**What caused it.** That state travels in the handover, and the store has only the XML. libvirt makes new state if it finds none.

**The fix.** `vm settle` refuses to define such a domain, before it writes a verdict. The state is on the lost host, so no command can bring it. An administrator who can do without it defines the domain, and settles it then.

**Test.** `test_a_stranded_domain_is_not_given_an_empty_tpm` in `tests/e2e/test_domain_settling.py`.
