- name: Check that the inventory says all that the role needs
  ansible.builtin.assert:
    that: problems | length == 0
    fail_msg: "{{ problems }}"
    quiet: true
  vars:
    problems: "{{ checks | dict2items | rejectattr('value') | map(attribute='key') | list }}"
    checks:
      Put the control hosts into the group gangway_control.: >-
        {{ groups.gangway_control | default([]) | length > 0 }}
      Put this host into the group gangway_control, or into a group rack_NAME.: >-
        {{ gangway_is_control or gangway_runs_guests }}
      Put this host into only one group rack_NAME.: "{{ gangway_rack_groups | length < 2 }}"
      Set gangway_rack to the rack of this control host, or to outside if that rack has no guests.: >-
        {{ gangway_runs_guests or not gangway_is_control
           or hostvars[inventory_hostname].gangway_rack is defined }}
      Leave out gangway_rack for this host, since its group rack_NAME names another rack.: >-
        {{ not gangway_runs_guests or gangway_rack | string == gangway_rack_of_group }}
      Set gangway_rack to the rack's name, without the rack_ of its group.: >-
        {{ hostvars[inventory_hostname].gangway_rack | default('') not in groups | select('match', 'rack_') }}
      Set gangway_pki to an absolute path.: "{{ gangway_pki | expanduser is abs }}"
      Set gangway_package to the package's file.: "{{ gangway_package is defined }}"
      Set gangway_default_cap to the most that a drain may use of an uplink, such as 25Gbps.: >-
        {{ gangway_default_cap is defined or not gangway_is_control }}
      Set gangway_address to this host's address, or to a subnet in which it has one.: >-
        {{ gangway_address is defined }}
      Write gangway_address without a port, and without brackets.: >-
        {{ gangway_address | default('') is not search('[][]|^[^:]*:[0-9]+$') }}
      Set gangway_address of each control host to its own address, and not to a subnet.: >-
        {{ groups.gangway_control | default([]) | map('extract', hostvars, 'gangway_address')
           | map('default', '/') | select('search', '/') | list | length == 0 }}
