- name: Check the inventory
  ansible.builtin.import_tasks: inventory.yml

- name: Make the authority
  ansible.builtin.import_tasks: authority.yml
  delegate_to: localhost
  run_once: true
  become: false

- name: Install the package
  ansible.builtin.import_tasks: package.yml

- name: Trust the authority
  ansible.builtin.import_tasks: trust.yml

- name: Set up the control hosts
  ansible.builtin.import_tasks: control.yml
  when: gangway_is_control

- name: Set up the hosts for guests
  ansible.builtin.import_tasks: guests.yml
  when: gangway_runs_guests

- name: Restart what has changed
  ansible.builtin.meta: flush_handlers

- name: Wait until the fleet is up
  ansible.builtin.import_tasks: wait.yml
  run_once: true
  vars:
    gangway_awaited_members: "{{ ansible_play_batch | intersect(groups.gangway_control) }}"
    gangway_awaited_hosts: >-
      {{ groups | dict2items | selectattr('key', 'match', 'rack_') | map(attribute='value') | flatten
         | intersect(ansible_play_batch) }}
