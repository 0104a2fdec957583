# An arriving domain takes a stopped neighbour's tap
Cause: hostile. State: fixed.

**Found by.** A developer, who tried a lead of an independent review of the guards.
**How it showed.** The dry run accepted a domain whose tap has the name that a stopped domain of the destination has chosen. That one could then not start.
**What caused it.** Only running neighbours' taps were listed.
**The fix.** Every tap that a definition names counts. Ports still count only while their domain runs.
**The test.** `tests/e2e/test_domain_xml.py::test_what_a_neighbour_has_is_refused_by_the_dry_run`
