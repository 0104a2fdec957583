# `vm definition` prints a renamed domain's XML under its old name
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The new domain of that name was on a lost host, and had never moved.
**What caused it.** A saved definition was looked up by the name that it had at its move.
**The fix.** A domain that a host lists under another name no longer answers to its old one.
**The test.** `tests/defects/settle/definition_of_a_lost_domain_is_its_running_namesakes.py`
