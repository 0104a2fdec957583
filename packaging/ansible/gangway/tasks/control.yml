- name: Install Debian's etcd, without starting it
  ansible.builtin.apt:
    name: etcd-server
    policy_rc_d: 101
  when: ansible_facts.pkg_mgr == 'apt'
  register: gangway_etcd

# Gangway runs etcd itself. An etcd service that was here before is somebody else's, and stays.
- name: Disable the etcd service that came with it
  ansible.builtin.systemd:
    name: etcd
    enabled: false
  when: gangway_etcd is changed

- name: Install etcd's RPM
  ansible.builtin.dnf:
    name: etcd
  when: ansible_facts.pkg_mgr != 'apt'

- name: Certify the control daemon
  ansible.builtin.import_tasks: certificate.yml
  vars:
    holder:
      files: /etc/gangway/{{ inventory_hostname }}
      user: gangway
      subject: CN={{ inventory_hostname }},OU=control
      address: "{{ gangway_address }}"
      arguments: [--role, control, "{{ inventory_hostname }}={{ gangway_address }}"]

- name: Write control.toml
  ansible.builtin.template:
    src: settings.toml.j2
    dest: /etc/gangway/control.toml
    mode: "0644"
    validate: gangwayd --config %s --check
  vars:
    settings: "{{ gangway_control_toml }}"
  notify: Restart the control daemons

- name: Start the control daemons
  ansible.builtin.systemd:
    name: "{{ item }}"
    enabled: true
    state: started
  loop: [gangway-store, gangway-control]
  register: gangway_control_start
