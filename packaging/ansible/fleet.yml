# ansible-playbook -i inventory.ini /usr/share/gangway/fleet.yml
- name: Set up Gangway
  hosts: gangway_control:rack_*
  become: true
  force_handlers: true
  roles: [gangway]
