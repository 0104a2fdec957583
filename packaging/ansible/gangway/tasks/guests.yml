- name: Certify gangwayd
  ansible.builtin.import_tasks: certificate.yml
  vars:
    holder:
      files: /etc/gangway/host
      user: root
      subject: CN={{ inventory_hostname }},OU=host,L={{ gangway_rack }}
      arguments: [--role, host, --rack, "{{ gangway_rack }}", "{{ inventory_hostname }}"]

- name: Write host.toml
  ansible.builtin.template:
    src: settings.toml.j2
    dest: /etc/gangway/host.toml
    mode: "0644"
    validate: gangwayd --config %s --check
  vars:
    settings: "{{ gangway_host_toml }}"
  notify: Restart gangwayd

- name: Start gangwayd
  ansible.builtin.systemd:
    name: gangwayd
    enabled: true
    state: started
  register: gangway_host_start
