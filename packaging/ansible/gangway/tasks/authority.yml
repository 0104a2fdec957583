# These run on the machine that runs Ansible, which alone has the authority's keys.
- name: Make the authority
  ansible.builtin.command:
    argv: [gangway, certs, init, "{{ gangway_pki }}"]
    creates: "{{ gangway_pki }}/ca.pem"

- name: Make the administrator's certificate
  ansible.builtin.command:
    argv: [gangway, certs, issue, "{{ gangway_pki }}", --role, admin, "{{ gangway_admin }}"]
    creates: "{{ gangway_pki }}/{{ gangway_admin }}.pem"

- name: Ask whether the administrator needs a new certificate
  ansible.builtin.script: >-
    request-certificate {{ [gangway_pki | expanduser ~ '/' ~ gangway_admin, gangway_renew_days,
                            'CN=' ~ gangway_admin ~ ',OU=admin'] | map('quote') | join(' ') }}
  register: gangway_admin_request
  changed_when: false

- name: Renew the administrator's certificate
  when: "'CERTIFICATE REQUEST' in gangway_admin_request.stdout | default('')"
  vars:
    request: "{{ gangway_pki }}/{{ gangway_admin }}.csr"
  block:
    - name: Save the administrator's request
      ansible.builtin.copy:
        content: "{{ gangway_admin_request.stdout }}"
        dest: "{{ request }}"
        mode: "0644"

    - name: Sign the administrator's request
      ansible.builtin.command:
        argv: [gangway, certs, issue, "{{ gangway_pki }}", --request, "{{ request }}", --role, admin, "{{ gangway_admin }}"]
      changed_when: true
      ignore_errors: true  # if that name is revoked, the hosts must still be told so

- name: Write client.toml
  ansible.builtin.template:
    src: settings.toml.j2
    dest: "{{ gangway_pki }}/client.toml"
    mode: "0644"
  vars:
    settings:
      api: "{{ gangway_control_endpoints | map('regex_replace', '$', ':7443') | list }}"
      tls:
        authority: ca.pem
        certificate: "{{ gangway_admin }}.pem"
        key: "{{ gangway_admin }}.key"
        revoked: revoked.pem
