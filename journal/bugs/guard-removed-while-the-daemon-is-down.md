# A domain runs twice if the guard is removed while its daemon is down
Cause: doubled. State: partly fixed.

**How it showed.** There was no power probe. The hook was removed while the daemon was down, and the host lost power. After a true `confirm-off` the domain was started elsewhere. The host returned, and libvirt autostarted it too.
**What caused it.** Only the daemon looks at the hook. Nothing told the control hosts that the host had run without its daemon.
**The fix.** A daemon that ends closes its connections, and a host that loses power does not. The rack's leader and the coordinator tell the two apart, the store keeps that, and such a host's domains wait for it or for `gangway vm reboot`.
Each boot also puts a missing hook back before libvirtd starts, from a copy beside the notes (`packaging/gangway.tmpfiles`). That needs no sign at all.
What remains is that the notes in `/etc/libvirt/gangway` are removed too, or the hook is overwritten, while the host is cut off: see [unobserved-hosts.md](../unobserved-hosts.md).
**The test.** `tests/e2e/test_restart_unobserved.py::test_domains_wait_for_a_host_that_outlived_its_daemon` and `::test_a_hook_that_was_removed_unobserved_is_back_before_libvirt_autostarts`; for what remains, `tests/defects/doubled/guard_removed_while_its_host_is_cut_off.py`
