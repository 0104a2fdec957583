# The API's description forbids further fields in replies
Cause: answers. State: fixed.

**Found by.** A reading of the manual.
**How it showed.** `docs/api.md` says that replies may gain fields. A client that checks them against `docs/openapi.json` would refuse such a reply.
**What caused it.** `tools/openapi` closed every message, which is right only for requests.
**The fix.** A message that a reply can have is open, and each request's body is closed. The tests close all again, so they still find a field that is not described.
**The test.** `tests/e2e/test_api.py::test_the_openapi_file_allows_further_fields_only_in_replies`
