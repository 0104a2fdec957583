# A host that was confirmed off boots unheard, and its rack is called safe
Cause: answers. State: fixed.

**Found by.** The simulator, in 2 of 35,000 seeds of `--domains`. Its audit excused most such cases.
**How it showed.** A host lost power, was confirmed off, and booted with no way to the control hosts. Its libvirt ran domains. `vm list` neither listed them nor named the host, and a drain called its rack safe.
**What caused it.** A confirmation says that one boot has ended. It was read as "the host is off now". Fencing usually switches a host on again at once.
**What was considered.** From the control hosts, a host behind a partition looks exactly like one that is off, so no probe helps.
Trusting a confirmation for a while is a guess about how long a boot takes. Trusting it for a host whose last list was empty fails too: a domain can be migrated to it inside the same partition.
**The fix.** Lists name every host with libvirt that does not answer. "Safe" passes a host over only on an administrator's word that nobody will switch it on, `confirm-off --stays-off`, which ends with that host's next boot.
The plain confirmation still ends moves, since a move file fences those domains in any later boot.
**The test.** `DomainsTest.ARackIsSafeOnlyWhileItsHostsAnswerOrStayOff`. The simulator has lost its excuse, and now also demands that each running domain is listed, or its host named.
