# Gives one daemon a key and a certificate. The key is made on the host, and only a signing request
# leaves it. The caller sets `holder`.
- name: Delete the key of a host that is admitted again
  ansible.builtin.file:
    path: "{{ holder.files }}.key"
    state: absent
  when: gangway_is_readmitted and not ansible_check_mode

- name: Make the key
  ansible.builtin.command:
    argv: [openssl, genpkey, -algorithm, EC, -pkeyopt, "ec_paramgen_curve:P-256", -out, "{{ holder.files }}.key"]
    creates: "{{ holder.files }}.key"

- name: Let only the daemon read the key
  ansible.builtin.file:
    path: "{{ holder.files }}.key"
    owner: "{{ holder.user }}"
    mode: "0600"

- name: Ask whether a new certificate is needed
  ansible.builtin.script: >-
    request-certificate {{ [holder.files, gangway_renew_days, holder.subject, holder.address | default('')]
                           | map('quote') | join(' ') }}
  register: gangway_request
  changed_when: "'CERTIFICATE REQUEST' in gangway_request.stdout"
  check_mode: false

- name: Renew the certificate
  when: gangway_request is changed and not ansible_check_mode
  vars:
    request: "{{ gangway_pki }}/{{ inventory_hostname }}.csr"
  block:
    - name: Save the request
      ansible.builtin.copy:
        content: "{{ gangway_request.stdout }}"
        dest: "{{ request }}"
        mode: "0644"
      delegate_to: localhost
      become: false

    # The authority refuses a revoked name, whichever files the host has kept.
    - name: Sign the request
      ansible.builtin.command:
        argv: >-
          {{ ['gangway', 'certs', 'issue', gangway_pki, '--request', request] + holder.arguments
             + (['--readmit'] if gangway_is_readmitted else []) }}
      changed_when: true
      delegate_to: localhost
      become: false

    - name: Copy the certificate
      ansible.builtin.copy:
        src: "{{ gangway_pki }}/{{ inventory_hostname }}.pem"
        dest: "{{ holder.files }}.pem"
        mode: "0644"
