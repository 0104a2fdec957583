# `certs issue` takes a mistyped IP address for a DNS name
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** `gangway certs issue pki --role control c1=10.0.0.300` made a certificate that is good for no address.
**What caused it.** Whatever was no IP address was taken for a DNS name, and digits and dots are allowed in names.
**The fix.** An address of only digits and dots must be an IP address.
**Its cost.** None.
**The test.** `test_a_mistyped_ip_address_is_no_dns_name` in `tests/e2e/test_command_line.py`
