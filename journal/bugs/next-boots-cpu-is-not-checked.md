# A domain is moved to a host that lacks the CPU of its next boot
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** A running domain's definition was given a CPU model that only its own host's libvirt knew. The drain moved it, and said "safe". Its next start failed with "Unknown CPU model".
**What caused it.** A domain had one need of a CPU, which was the running one's.
**The fix.** A CPU that the definition names is a second need, and so is the name of its model, since libvirt's comparison may fail even on the domain's own host. It costs each host one more comparison for each distinct CPU.
**The test.** `tests/e2e/test_domain_refusals.py::test_what_a_destination_or_libvirt_would_refuse_is_foretold`
