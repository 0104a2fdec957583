"""A real OpenStack on the libvirt hosts of a lab. It is no part of gangway-lab."""
