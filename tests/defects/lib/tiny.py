"""Shared by the scripts: domains that boot Linux and run a few lines of shell. It
needs `make kvm-host`, for its kernel.
"""

import json
import shutil
import subprocess

from harness import BIN

KERNEL = BIN.parent / "lib/gangway-lab/kvm/6.12"


def boot_files(lab, name, script, modules=()):
    """The <os> elements of a guest that runs `script`. What it prints is in console(lab, name)."""
    tree = lab.folder / f"{name}.initramfs"
    for folder in ("bin", "dev", "proc", "sys", "tmp"):
        (tree / folder).mkdir(parents=True)
    shutil.copy("/bin/busybox", tree / "bin")
    for module in modules:
        (tree / f"{module}.ko").write_bytes(
            subprocess.check_output(["xz", "-dc", next(KERNEL.rglob(f"{module}.ko.xz"))])
        )
    (tree / "init").write_text(
        "#!/bin/busybox sh\n/bin/busybox --install -s /bin\n"
        "mount -t devtmpfs x /dev; mount -t proc x /proc; mount -t sysfs x /sys; mount -t tmpfs -o size=95% x /tmp\n"
        + "".join(f"insmod /{module}.ko\n" for module in modules)
        + script
        + "\nwhile :; do sleep 100; done\n"
    )
    (tree / "init").chmod(0o755)
    kernel, initrd = lab.layout.guests / "vmlinuz", lab.layout.guests / f"{name}.initrd"
    if not kernel.exists():
        shutil.copy(next(KERNEL.glob("boot/vmlinuz-*")), kernel)
    initrd.write_bytes(
        subprocess.check_output("find . | cpio --quiet -oH newc", shell=True, cwd=tree)
    )
    return f"<kernel>{kernel}</kernel><initrd>{initrd}</initrd><cmdline>console=ttyS0 quiet mitigations=off no_timer_check</cmdline>"


def domain_xml(
    lab, name, script, memory=192, more="", devices="", machine="pc", modules=(), firmware=""
):
    balloon = "" if "<memballoon" in devices else "<memballoon model='none'/>"
    return f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>{memory}</memory>
        <os><type arch='x86_64' machine='{machine}'>hvm</type>{firmware}{boot_files(lab, name, script, modules)}</os>
        <features><acpi/><apic/></features>{more}<devices>{balloon}<controller type='usb' model='none'/>
        <serial type='file'><source path='{lab.layout.guests}/{name}.console' append='on'/></serial>{devices}</devices></domain>"""


def console(lab, name):
    file = lab.layout.guests / f"{name}.console"
    return file.read_text(errors="replace") if file.exists() else ""


def moves(lab):
    done = subprocess.run(
        [BIN / "gangway", "--config", lab.layout.client_config, "drains", "report", "--json"],
        capture_output=True,
        text=True,
    )
    return json.loads(done.stdout)["moves"]


def hmp(domain, command):
    import libvirt_qemu

    return libvirt_qemu.qemuMonitorCommand(domain, command, 1)


def buffers_never_returned(domain):
    """Of the first channel's sending queue: those that QEMU has taken, and that the guest's memory does not show as done. It has 128."""
    import libvirt_qemu

    def qmp(command, **arguments):
        return json.loads(
            libvirt_qemu.qemuMonitorCommand(
                domain, json.dumps({"execute": command, "arguments": arguments}), 0
            )
        )["return"]

    (path,) = [
        device["path"] for device in qmp("x-query-virtio") if device["name"] == "virtio-serial"
    ]
    domain.suspend()
    queue = qmp("x-query-virtio-queue-status", path=path, queue=5)
    done = int(hmp(domain, f"xp /1hx {queue['vring-used'] + 2}").split()[-1], 16)
    domain.resume()
    return (queue["last-avail-idx"] - done) % 65536
