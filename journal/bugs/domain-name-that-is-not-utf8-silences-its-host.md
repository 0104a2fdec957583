# One domain with a name in Latin-1 silences its host
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** After `virsh domrename` in a Latin-1 terminal, the host's other domains were listed as unknown, and its drain never ended.
**What caused it.** Protobuf does not read a message that has a string which is not UTF-8. Only some fields of the inventory were repaired, one by one.
**The fix.** `repair_utf8()` repairs each string of a description, of an answer about libvirt and of the doctor's findings. A domain whose name was repaired gets an obstacle and no instance, since that name leads to none of its files.
**The test.** `test_no_name_and_no_size_of_metadata_silences_a_host` in `tests/e2e/test_domain_tenants.py`, and `tests/unit/base/utf8_test.cc`
**The cost.** If such a domain is active, `vm list` calls it running even while it is suspended.
