# A domain with much metadata is not listed, and its host is called silent
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** With over 20,000 elements in a running domain's metadata, `vm list` lacked it after a restart of the daemon. So it did with over 1 MiB.
**What caused it.** The host read its own domain with the limits for another host's XML. The description failed each time, and a host with a domain that it has not described is silent.
**The fix.** Sealed metadata counts as one node. A domain whose file in libvirt's folders has over 960 KiB is described from that file, with an obstacle. libvirt could not even send an XML of over 4 MiB.
**The test.** `test_no_name_and_no_size_of_metadata_silences_a_host` in `tests/e2e/test_domain_tenants.py`
