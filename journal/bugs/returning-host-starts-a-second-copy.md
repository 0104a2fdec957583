# A lost host returns, and Gangway starts a domain there that runs elsewhere
Cause: doubled. State: fixed.

**Found by.** Two independent reviews of `67402373`.
**How it showed.** The administrator had started the domain on a host whose daemon was down, or had forgotten the lost host.
**What caused it.** The lack of a stored sighting was taken for proof that no other host had the domain.
**The fix.** A host that was confirmed off starts its domain only once every other host has just said that it has none. See [the design](../recovery-without-guesses.md).
**The test.** `tests/defects/sight/returning_host_starts_a_copy_beside_a_silent_host.py`, `tests/defects/sight/forgotten_host_starts_a_second_copy.py`
