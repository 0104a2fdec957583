# A domain is moved to a host that lacks the CPU of its next boot
Cause: arrival. State: open.

**How it showed.** A running domain's definition was given a CPU model that only its own host's libvirt knew. The drain moved it, and said "safe". Its next start failed with "Unknown CPU model".
**What caused it.** A domain has one need of a CPU, which is the running one's.
**What was tried.** [The other needs of the next boot are checked](next-boot-is-not-checked.md). Nothing was built for the CPU.
**The test.** `tests/defects/arrival/next_boots_cpu_is_not_checked.py`
