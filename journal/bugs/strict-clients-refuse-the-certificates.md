# Python 3.13 refuses the API's certificate
Cause: answers. State: fixed.

**Found by.** The end-to-end tests, on Debian 13.
**How it showed.** Every HTTPS request from Python's default context failed to verify the control host.
**What caused it.** Python 3.13 checks certificates strictly by RFC 5280, and ours had no key identifiers.
**The fix.** An authority has an identifier, [the hash of its key](renewed-intermediate-invalidates-its-certificates.md), which each certificate that it signs repeats. An authority made by an earlier release has none, and still needs a lenient client.
**The test.** `test_a_strict_client_accepts_the_certificates` in `tests/e2e/test_certificates.py`
