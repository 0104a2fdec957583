- name: Restart no control host while another has failed
  ansible.builtin.assert:
    that: failed | length == 0
    fail_msg: >-
      A restart could stop the store, since this run has failed on {{ failed | join(', ') }}.
      Once `gangway status` shows the store as healthy, run here: systemctl restart gangway-store gangway-control
    quiet: true
  vars:
    failed: "{{ ansible_play_hosts_all | intersect(groups.gangway_control) | difference(ansible_play_hosts) }}"

- name: Restart the control daemons of {{ gangway_turn }}
  ansible.builtin.command: systemctl restart gangway-store gangway-control
  changed_when: true

- name: Wait for its member of the store
  ansible.builtin.import_tasks: wait.yml
  vars:
    gangway_awaited_members: ["{{ inventory_hostname }}"]
    gangway_awaited_hosts: []
  # If a release has a new protocol, the API may not answer until the last control host has it.
  ignore_errors: "{{ gangway_deb is changed or gangway_rpm is changed }}"
