# docs/setup.md lists the variables that have no default.

# The authority's folder, on the machine that runs Ansible. The first run makes it.
gangway_pki: "{{ inventory_dir }}/pki"
# Who gets an administrator's certificate and a client.toml in that folder.
gangway_admin: admin
# A certificate is renewed once it has fewer days left than this.
gangway_renew_days: 90
# Revoked hosts that get new keys and certificates. Give it for one run: -e gangway_readmit=a,b
gangway_readmit: []

# The members of a group rack_NAME run guests, and stand in the rack NAME.
gangway_rack: "{{ gangway_rack_of_group }}"

# Any other keys of host.toml and control.toml. They are merged over the role's own.
gangway_host_settings: {}
gangway_control_settings: {}
