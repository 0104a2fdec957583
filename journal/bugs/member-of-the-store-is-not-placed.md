# A rack with two members of the store is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** The control hosts had `rack = "R01"`, or the members of the site's own etcd had other names than their hosts.
**What caused it.** Racks and members were matched by their exact names.
**The fix.** A name that no rack has stands for its other spellings. A member is also matched by its address.
**The test.** `tests/defects/safe/misspelt_rack_of_a_control_host_is_called_safe.py`, `tests/integration/control/store_quorum_test.cc`
