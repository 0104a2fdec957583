# A name that does not resolve stops every command, and keeps a daemon dead
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** With the first control host's DNS record gone, each command exited with 2, though two others were sound. A daemon that started before its name server exited with 2, which systemd never restarts.
**What caused it.** A failed lookup was reported as bad input.
**The fix.** It is reported as no answer. The command tries the next control host, and a daemon exits with 1.
**Its cost.** A command whose only address is mistyped waits for its timeout, and says why after 3 s.
**The test.** `ParseAddress.AFailedLookupIsNoBadInput` and `test_a_control_host_whose_name_does_not_resolve_is_passed_over`.
