# A hostile host's transient domain becomes its new host's own if it is taken up again
Cause: hostile. State: open.

**Found by.** An independent tester of the last fixes for domains.
**How it showed.** The host's `run_dir` was emptied, so it took the domain up anew. After a reboot the domain's changed image led QEMU to a local file, unchecked.
**What caused it.** That [the domain came from another host](hostile-transient-domain-counts-as-the-hosts-own.md) is kept in its note, which goes when the domain is given up.
**What was tried.** Nothing yet. The origin could be kept beside libvirt's state, or a restart could be held to the files that the domain had open as it ran.
**The test.** `tests/defects/hostile/transient_domain_becomes_native.py`
