- name: Wait until `gangway status` shows the hosts as live and the members as healthy
  ansible.builtin.command:
    argv: [gangway, --config, "{{ gangway_pki }}/client.toml", status, --json]
  register: gangway_status
  until:
    - gangway_status.rc == 0
    - gangway_awaited_hosts is subset(status.hosts | selectattr('live') | map(attribute='name') | list)
    - gangway_awaited_members is subset(status.store | selectattr('healthy') | map(attribute='name') | list)
  retries: 30
  delay: 2
  changed_when: false
  check_mode: false
  delegate_to: localhost
  become: false
  vars:
    status: "{{ gangway_status.stdout | from_json }}"
