# `certs revoke --superseded` revokes the current certificate of a name's other role
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** Three machines were control hosts and hosts for guests, each under one name. A rotation took all control hosts off.
**What caused it.** The authority kept the last certificate of each name, and did not record roles.
**The fix.** It records them in `roles.txt`, and keeps the last of each of those two roles. The role of a certificate that an earlier release issued is not known, so rotate both roles the first time.
**The test.** `tests/defects/answers/superseded_revokes_the_other_roles_certificate.py`
