- name: Make a folder for the package
  ansible.builtin.file:
    path: /var/cache/gangway
    state: directory
    mode: "0755"

- name: Copy the package
  ansible.builtin.copy:
    src: "{{ gangway_package }}"
    dest: /var/cache/gangway/gangway{{ gangway_package | splitext | last }}
    mode: "0644"

- name: Install the Debian package
  ansible.builtin.apt:
    deb: /var/cache/gangway/gangway.deb
  register: gangway_deb
  when: ansible_facts.pkg_mgr == 'apt'
  notify: [Restart the control daemons, Restart gangwayd]

- name: Install the RPM
  ansible.builtin.dnf:
    name: /var/cache/gangway/gangway.rpm
    disable_gpg_check: true  # `make package` does not sign it
  register: gangway_rpm
  when: ansible_facts.pkg_mgr != 'apt'
  notify: [Restart the control daemons, Restart gangwayd]

- name: Install openssl, which makes the host's keys
  ansible.builtin.package:
    name: openssl
