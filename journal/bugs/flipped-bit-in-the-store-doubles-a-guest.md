# One flipped bit on one of the store's disks makes a guest run twice
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The bit was in the boot id of a guest's record. The coordinator took it for a reboot, and started the guest again.
**What caused it.** etcd's database has no checksum, and Gangway added none.
**The fix.** Each value begins with a CRC over key and value, in the form of an unknown protobuf field. A damaged answer is replaced by another
member's, or else the record is unreadable. Supervisors compare the databases at each start and every 10 minutes, and the odd one rejoins. Only that
comparison finds damage in an older record, or in etcd's own revisions. It costs 6 bytes a record, and those reads.
**The test.** `tests/unit/etcd/checksum_test.cc`, `tests/defects/doubled/one_flipped_bit_in_the_store_doubles_a_guest.py`
