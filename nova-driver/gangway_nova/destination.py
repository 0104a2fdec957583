"""Describes for gangwayd what Nova prepares at a migration's destination."""

import functools
from typing import Any

from nova import objects
from nova.conf import CONF
from nova.virt.libvirt import migration
from nova.virt.libvirt.driver import LibvirtDriver
from nova.virt.libvirt.utils import get_instance_path

_GUEST_AGENTS_SOCKET = "/var/lib/libvirt/qemu/org.qemu.guest_agent.0.{}.sock"  # as Nova names it


def prepared_things(
    driver: LibvirtDriver, instance: objects.Instance, network_info: Any, prepared: Any
) -> dict[str, list[str]]:
    """The taps and paths that the arriving domain may use."""
    paths = [get_instance_path(instance), _GUEST_AGENTS_SOCKET.format(instance.name)]
    for volume in prepared.bdms:
        kind = driver._get_volume_driver(volume.connection_info)
        paths.append(kind.get_config(volume.connection_info, volume.as_disk_info()).source_path)
    vifs = [vif.get_dest_vif() for vif in prepared.vifs] if "vifs" in prepared else network_info
    paths += [vif["details"].get("vhostuser_socket") for vif in vifs]
    return {
        "taps": [driver.vif_driver.get_vif_devname(vif) for vif in vifs],
        "writes": [path for path in paths if path],
        "reads": [driver.image_cache_manager.cache_dir],
    }


def xml_at_destination(
    driver: LibvirtDriver, instance: objects.Instance, guest: Any, data: Any
) -> str:
    if not data.serial_listen_addr:
        driver._verify_serial_console_is_disabled()
    vif_config = functools.partial(
        driver.vif_driver.get_config,
        instance=instance,
        image_meta=instance.image_meta,
        flavor=instance.flavor,
        virt_type=CONF.libvirt.virt_type,
    )
    return migration.get_updated_guest_xml(
        instance,
        guest,
        data,
        driver._get_volume_config,
        get_vif_config=vif_config if "vifs" in data and data.vifs else None,
        new_resources=driver._sorted_migrating_resources(instance, instance.flavor),
    )
