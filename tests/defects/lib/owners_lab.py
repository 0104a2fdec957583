"""A lab in which libvirt sets the owners of files, as it does by default, and QEMU is not root."""

import small
from common import new_folder


def _folder_for_qemus_user():
    (folder := new_folder()).chmod(0o755)
    return folder


def run(case, hosts=(1, 1), **options):
    small.new_folder = _folder_for_qemus_user
    small.run(case, hosts, user="libvirt-qemu", ownership=True, **options)


def with_breakpoints(lab, name):
    small.with_breakpoints(lab, name)
    lab.layout.guest_log(name).touch()
    lab.layout.guest_log(name).chmod(0o666)
