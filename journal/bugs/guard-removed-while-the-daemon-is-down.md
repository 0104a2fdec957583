# A domain runs twice if the guard is removed while its daemon is down
Cause: doubled. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** There was no power probe. The hook was removed while the daemon was down, and the host lost power. After a true `confirm-off` the domain was started elsewhere. The host returned, and libvirt autostarted it too.
**What caused it.** Only the daemon looks at the hook. Nothing told the control hosts that the host had run without its daemon.
**The fix.** A daemon that ends closes its connections, and a host that loses power does not. The rack's leader and the coordinator tell the two apart, the store keeps that, and such a host's domains wait for it or for `gangway vm reboot`.
Each boot also puts a missing hook back before libvirtd starts, from a copy beside the notes (`packaging/gangway.tmpfiles`). That needs no sign at all.
The notes could be removed too, or the hook overwritten. So each note has a spare in `/var/lib/gangway-guard`, and each boot installs a second hook from there, which refuses the same starts. The daemon writes a missing note again from its spare.
That costs one more synced file for each arrival, and one more shell for each of libvirt's hook calls. To remove both of a domain's files is the way to start it regardless.
**The test.** `tests/e2e/test_restart_unobserved.py::test_domains_wait_for_a_host_that_outlived_its_daemon` and `::test_a_hook_that_was_removed_unobserved_is_back_before_libvirt_autostarts`; `tests/e2e/test_restart_traces.py::test_a_domain_stays_guarded_if_the_hook_is_overwritten_and_the_notes_are_removed`, `tests/defects/doubled/guard_removed_while_its_host_is_cut_off.py`
**Later.** `guard_removed_while_its_host_is_cut_off.py` was deleted with the feature that it tested.
