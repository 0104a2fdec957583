# With a wrong gangway_pki, the role would otherwise cut a whole fleet off from its authority.
- name: Read which authority the host trusts
  ansible.builtin.command:
    cmd: cat /etc/gangway/ca.pem
    removes: /etc/gangway/ca.pem
  register: gangway_trusted
  changed_when: false
  check_mode: false

- name: Refuse a host of another authority
  ansible.builtin.assert:
    that: trusted | length == 0 or trusted | intersect(ours) | length > 0
    fail_msg: >-
      This host trusts another authority than the one in {{ gangway_pki }}.
      Set gangway_pki to the folder with which the fleet was set up.
    quiet: true
  vars:
    pattern: BEGIN CERTIFICATE-----([^-]*)
    trusted: "{{ gangway_trusted.stdout | regex_findall(pattern) }}"
    ours: "{{ lookup('file', gangway_pki ~ '/ca.pem') | regex_findall(pattern) }}"

- name: Copy the authority's certificate and its list of revocations
  ansible.builtin.copy:
    src: "{{ gangway_pki }}/{{ item }}"
    dest: /etc/gangway/{{ item }}
    mode: "0644"
  loop: [ca.pem, revoked.pem]
