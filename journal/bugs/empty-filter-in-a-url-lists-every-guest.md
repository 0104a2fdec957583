# An empty filter in a URL lists every guest
Cause: answers. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** `GET /v1/vms?group=`, as from an unset variable, listed all guests.
**What caused it.** [The earlier fix](empty-filter-lists-every-guest.md) was only in the command line.
**The fix.** That route refuses an empty value. Others cannot, since `gangway events` sends one.
**The test.** `tests/e2e/test_api.py::test_every_route_answers_as_the_openapi_file_says`
