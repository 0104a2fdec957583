# A restart ends no guest. A daemon that this run has started, or has not reached, is left alone.

# The control hosts take turns, so that the store keeps its majority.
- name: Restart the control daemons
  ansible.builtin.include_tasks: restart-control.yml
  loop: "{{ groups.gangway_control }}"
  loop_control:
    loop_var: gangway_turn
  when: gangway_turn == inventory_hostname and gangway_control_start is defined and gangway_control_start is not changed

- name: Restart gangwayd
  ansible.builtin.systemd:
    name: gangwayd
    state: restarted
  when: gangway_runs_guests and gangway_host_start is defined and gangway_host_start is not changed
