gangway_rack_groups: "{{ group_names | select('match', 'rack_') | list }}"
gangway_rack_of_group: "{{ gangway_rack_groups | map('regex_replace', '^rack_', '') | first }}"
gangway_runs_guests: "{{ gangway_rack_groups | length > 0 }}"
gangway_is_control: "{{ 'gangway_control' in group_names }}"
gangway_is_readmitted: >-
  {{ inventory_hostname in [gangway_readmit] | flatten | join(',') | regex_findall('[^, ]+') }}

# An address before a port: IPv6 has brackets.
gangway_own_endpoint: "{{ gangway_address | regex_replace('^(.*:.*)$', '[\\1]') }}"
gangway_control_endpoints: >-
  {{ groups.gangway_control | map('extract', hostvars, 'gangway_address')
     | map('regex_replace', '^(.*:.*)$', '[\1]') | list }}

gangway_tls:
  authority: /etc/gangway/ca.pem
  revoked: /etc/gangway/revoked.pem

gangway_host_defaults:
  # The certificate has these two as well. Here, a change of them restarts the daemon.
  name: "{{ inventory_hostname }}"
  rack: "{{ gangway_rack | string }}"
  # On a control host, the control daemon has port 7420.
  address: "{{ gangway_own_endpoint }}:{{ 7421 if gangway_is_control else 7420 }}"
  control_hosts: "{{ gangway_control_endpoints | map('regex_replace', '$', ':7420') | list }}"
  memory: 90%
  data_dir: /var/lib/gangway
  run_dir: /run/gangway
  tls:
    certificate: /etc/gangway/host.pem
    key: /etc/gangway/host.key
  guests:
    libvirt_uri: qemu:///system

gangway_control_defaults:
  name: "{{ inventory_hostname }}"
  rack: "{{ gangway_rack | string }}"
  address: "{{ gangway_own_endpoint }}:7420"
  data_dir: /var/lib/gangway-control
  tls:
    certificate: /etc/gangway/{{ inventory_hostname }}.pem
    key: /etc/gangway/{{ inventory_hostname }}.key
  control:
    api: "{{ gangway_own_endpoint }}:7443"
    default_cap: "{{ gangway_default_cap }}"
  store:
    members: >-
      {{ dict(groups.gangway_control
              | zip(gangway_control_endpoints | map('regex_replace', '$', ':7379'))) }}

# An INI inventory gives the user's settings as text.
gangway_host_toml: >-
  {{ gangway_host_defaults | combine({'tls': gangway_tls}, gangway_host_settings | from_yaml or {}, recursive=True) }}
gangway_control_toml: >-
  {{ gangway_control_defaults | combine({'tls': gangway_tls}, gangway_control_settings | from_yaml or {}, recursive=True) }}
