# The Ansible role misreads ordinary inventories
Cause: answers. State: fixed.

**Found by.** Trying the role with values as people type them.
**How it showed.** `gangway_rack=outside`, meant for the control hosts, silently overrode the racks of the hosts for guests. The manual's own example of `gangway_host_settings` failed in an INI file, and so did an empty value.
A rack named `12` became a number in TOML. An address with a port or brackets got more brackets. By reading: a relative `gangway_pki` would have been taken from the playbook's folder.
**What caused it.** The role was tested with one inventory, whose settings were in a YAML file.
**The fix.** Settings are parsed as YAML, and a rack is always text. The other values are refused with their cause, before anything changes.
**The test.** `tests/e2e/test_ansible_role.py`
