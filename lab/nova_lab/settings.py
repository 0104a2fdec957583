"""The services' configuration files and environment."""

import configparser
import tomllib
from collections.abc import Mapping
from pathlib import Path

from gangway_lab import tables

from .api import KEYSTONE, LOGIN
from .site import CONTROLLER, LOCAL_INSTANCES, PATIENCE, Compute, Site, Word

DATABASES = "keystone placement glance neutron cinder nova nova_api nova_cell0".split()
PHYSICAL_NETWORK = "guests"
PROVIDER_BRIDGE = "br-guests"
NOVA_PASTE = "/usr/share/nova-common/api-paste.ini"
PEERS = "peers"  # in each host's /run: a link to every host's libvirt, named by its address

_MEMCACHED = f"{CONTROLLER}:11211"
_OWN_HELPER = {"helper_command": "python3 -m nova_lab.privsep"}

Sections = Mapping[str, Mapping[str, object]]


def environment(site: Site, packages: Path) -> dict[str, Word]:
    return {
        "PATH": "/usr/sbin:/usr/bin:/usr/lib/openvswitch-switch",
        "LANG": "C.UTF-8",
        "HOME": site.state,
        "TMPDIR": "/run",
        "PYTHONPATH": Path(__file__).resolve().parents[1],  # for Cinder to find volumes.py
        "PYTHONPYCACHEPREFIX": packages / "bytecode",  # /usr is read-only
        "PYTHONWARNINGS": "ignore",
        "OPENBLAS_NUM_THREADS": "1",
        "EVENTLET_NO_GREENDNS": "yes",
        "NOVA_LAB_GATES": site.gates,
        "OS_KEYSTONE_CONFIG_DIR": site.etc,
        "OS_PLACEMENT_CONFIG_DIR": site.etc,
        **{f"OS_{key.upper()}": value for key, value in LOGIN.items()},
    }


def option(site: Site, name: str, host: Compute | None = None) -> str:
    """The argument that gives a program its file."""
    return f"--config-file={_file(site, name, host)}"


def write_all(site: Site, hosts: list[Compute], changes: Sections) -> None:
    """`changes` go into every file."""
    for host in (None, *hosts):
        for name, own in (_of_compute(site, host) if host else _of_controller(site)).items():
            parser = configparser.ConfigParser(interpolation=None)
            parser.read_dict(_of_all())
            parser.read_dict(own)
            parser.read_dict(changes)
            with _file(site, name, host).open("w") as file:
                parser.write(file)


def add_to_gangway(site: Site, name: str, is_control: bool) -> None:
    """Gives a gangwayd its table [nova], which it reads when it next starts."""
    table: dict[str, Word] = {"user": "root"}
    if is_control:
        password = site.etc / "gangway-password"
        password.touch(0o600)
        password.write_text(f"{LOGIN['password']}\n")
        table = {"auth_url": LOGIN["auth_url"], "password_file": password}
        table |= {"user": LOGIN["username"], "project": LOGIN["project_name"]}
    file = site.lab.host(name).config
    config = tomllib.loads(file.read_text()) | {"nova": table}
    config.get("guests", {}).pop("allow", None)  # a real cloud needs no entries either
    file.write_text(tables.dumps(config))


def _file(site: Site, name: str, host: Compute | None) -> Path:
    return site.etc / (f"{name}.{host.name}.conf" if host else f"{name}.conf")


def _database(name: str) -> dict[str, str]:
    return {"connection": f"mysql+pymysql://root@{CONTROLLER}/{name}"}


def _of_all() -> Sections:
    return {
        "DEFAULT": {
            "transport_url": f"rabbit://guest:guest@{CONTROLLER}/",
            "rpc_response_timeout": PATIENCE // 2,
            "state_path": "/var/lib",
            "service_down_time": PATIENCE,
            "agent_down_time": PATIENCE,
        },
        "oslo_messaging_rabbit": {"heartbeat_timeout_threshold": PATIENCE},
        "oslo_concurrency": {"lock_path": "/run/openstack-locks"},
        "keystone_authtoken": {
            **LOGIN,
            "www_authenticate_uri": KEYSTONE.url(),
            "memcached_servers": _MEMCACHED,
            "memcache_pool_socket_timeout": PATIENCE,
            "memcache_pool_conn_get_timeout": PATIENCE,
            "service_token_roles": "admin",
            "service_token_roles_required": "true",
        },
        # Cinder lets only a service delete the attachment of a running instance.
        "service_user": {**LOGIN, "send_service_user_token": "true"},
        **{peer: LOGIN for peer in ("placement", "neutron", "cinder", "nova")},
    }


def _of_controller(site: Site) -> dict[str, Sections]:
    keys = {"key_repository": site.state / "keys"}
    return {
        "keystone": {
            "database": _database("keystone"),
            "cache": {"enabled": True, "backend": "oslo_cache.dict"},
            "identity": {"password_hash_rounds": 4},
            "token": {"expiration": 24 * 3600},
            "fernet_tokens": keys,
            "fernet_receipts": keys,
        },
        "placement": {"placement_database": _database("placement")},
        "glance": {
            "DEFAULT": {"workers": 0},
            "database": _database("glance"),
            "glance_store": {"filesystem_store_datadir": site.state / "images"},
            "paste_deploy": {
                "config_file": "/usr/share/glance-common/glance-api-paste.ini",
                "flavor": "keystone",
            },
        },
        "neutron": {
            "DEFAULT": {
                "api_paste_config": "/usr/share/neutron-common/api-paste.ini",
                "core_plugin": "ml2",
                "api_workers": 1,
                "rpc_workers": 1,
                "rpc_state_report_workers": 0,
            },
            "database": _database("neutron"),
            "quotas": {"quota_port": -1},
            "ml2": {"type_drivers": "flat,local", "mechanism_drivers": "openvswitch"},
        },
        "cinder": {
            "DEFAULT": {
                "api_paste_config": "/usr/share/cinder-common/api-paste.ini",
                "osapi_volume_workers": 1,
                "quota_volumes": -1,
                "enabled_backends": "lab",
                "state_path": site.lab.memory / "volumes",
            },
            "database": _database("cinder"),
            "lab": {"volume_driver": "nova_lab.volumes.LoopDriver"},
        },
        "nova": {
            "DEFAULT": {"osapi_compute_workers": 1},
            "database": _database("nova"),
            "api_database": _database("nova_api"),
            "wsgi": {"api_paste_config": NOVA_PASTE},
            "conductor": {"workers": 1},
            "scheduler": {"workers": 1},
            "quota": {"driver": "nova.quota.NoopQuotaDriver"},
        },
    }


def _of_compute(site: Site, host: Compute) -> dict[str, Sections]:
    return {
        "neutron": {
            "agent": {"root_helper": "env"},
            "ovs": {
                "datapath_type": "netdev",  # needs no module in this machine's kernel
                "bridge_mappings": f"{PHYSICAL_NETWORK}:{PROVIDER_BRIDGE}",
                "ovsdb_timeout": PATIENCE,
                "of_inactivity_probe": PATIENCE,
            },
            "securitygroup": {"firewall_driver": "noop"},
            "privsep": _OWN_HELPER,
            "privsep_link": _OWN_HELPER,
        },
        "nova": {
            "DEFAULT": {
                "my_ip": host.address,
                "compute_driver": "gangway.Driver",
                "max_concurrent_live_migrations": 100,
                "instances_path": LOCAL_INSTANCES if site.local_disks.exists() else site.instances,
                "default_ephemeral_format": "ext4",
            },
            "libvirt": {
                "virt_type": "qemu",
                "cpu_mode": "none",
                "live_migration_uri": f"qemu+unix:///system?socket=/run/{PEERS}/%s",
                "live_migration_inbound_addr": host.uplink_address,
            },
            "vnc": {"server_listen": host.address, "server_proxyclient_address": host.address},
            # With these events two threads may activate one port's binding, and fail the instance.
            "workarounds": {"handle_virt_lifecycle_events": False},
            "nova_sys_admin": _OWN_HELPER,
            "privsep_osbrick": _OWN_HELPER,
            "vif_plug_ovs_privileged": _OWN_HELPER,
        },
    }
