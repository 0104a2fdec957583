"""Starts the controller: the database, the message queue, and OpenStack's central services."""

from gangway_lab import linux

from . import packages, settings
from .api import CINDER, GLANCE, KEYSTONE, LOGIN, NEUTRON, NOVA, PLACEMENT, REGION
from .api import Api, wait_for_port
from .site import CONTROLLER, PATIENCE, Compute, Site, Word

_EPMD_PORT = 4369
_MARIADB_PORT = 3306
_RABBITMQ_PORT = 5672
# From 2025.2 on, Nova's API is only a WSGI application.
_NOVA_API = f"""import socketserver, wsgiref.simple_server as wsgi
from nova.wsgi.osapi_compute import application
class Server(socketserver.ThreadingMixIn, wsgi.WSGIServer): request_queue_size = 64
wsgi.make_server("", {NOVA.port}, application, Server).serve_forever()"""


def start(site: Site) -> None:
    """Returns once every interface accepts connections."""
    site.start("memcached", "memcached", "--user=root", "--threads=1")
    _start_queue(site)
    _start_database(site)
    steps = (_keystone, _placement, _glance, _neutron_tables, _cinder, _nova_tables)
    linux.in_parallel(lambda step: step(site), steps, threads=len(steps))
    # These look Placement up as they start.
    site.start("neutron-server", "neutron-server", settings.option(site, "neutron"))
    for part in ("conductor", "scheduler"):
        start_service(site, "nova", part)
    _start_nova_api(site)
    for service in (GLANCE, NEUTRON, CINDER, NOVA):
        wait_for_port(site, service.port)


def start_service(site: Site, project: str, part: str, on: Compute | None = None) -> None:
    site.start(f"{project}-{part}", *_entry_point(site, project, part, on), on=on)


def manage(site: Site, project: str, *arguments: str) -> None:
    if project == "nova":
        site.run("env", *_entry_point(site, project, "manage"), *arguments)
    else:
        site.run(f"{project}-manage", settings.option(site, project), *arguments)


def _entry_point(site: Site, project: str, part: str, on: Compute | None = None) -> list[Word]:
    """A command that calls it. Debian's libraries come without the scripts for that."""
    code = f"import {project}.cmd.{part} as service; raise SystemExit(service.main())"
    way_in = [site.newer_nova] if project == "nova" and site.newer_nova.exists() else []
    return [*way_in, packages.PYTHON, "-c", code, settings.option(site, project, on)]


def _start_nova_api(site: Site) -> None:
    newer = packages.newer_nova()
    if not newer or (newer / packages.MODULES / "nova/cmd/api_os_compute.py").exists():
        return start_service(site, "nova", "api_os_compute")
    files = f"OS_NOVA_CONFIG_FILES={settings.NOVA_PASTE};{site.etc}/nova.conf"
    site.start("nova-api", "env", files, site.newer_nova, packages.PYTHON, "-c", _NOVA_API)


def _start_queue(site: Site) -> None:
    config = site.etc / "rabbitmq.conf"
    timeouts = f"heartbeat = {PATIENCE}\nhandshake_timeout = {PATIENCE * 1000}"
    config.write_text(f"loopback_users.guest = false\n{timeouts}\n")
    site.start("epmd", "epmd")
    wait_for_port(site, _EPMD_PORT)  # or RabbitMQ starts its own, and this one ends
    site.start(
        "rabbitmq",
        "env",
        f"RABBITMQ_CONFIG_FILE={config}",
        f"RABBITMQ_ENABLED_PLUGINS_FILE={site.etc}/rabbitmq-plugins",
        f"RABBITMQ_MNESIA_BASE={site.state}/rabbitmq",
        "RABBITMQ_LOGS=-",
        # By default Erlang has a thread for each core, and they spin while idle.
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 1 +sbwt none +sbwtdcpu none +sbwtdio none",
        "/usr/lib/rabbitmq/bin/rabbitmq-server",
    )


def _start_database(site: Site) -> None:
    # The tables are in memory, since making them takes thousands of syncs.
    data = site.lab.memory / "mariadb"
    options = ("--no-defaults", "--user=root", f"--datadir={data}", "--innodb-log-file-size=16M")
    site.run("mariadb-install-db", *options)
    access = ("--skip-grant-tables", "--skip-name-resolve", "--socket=/run/mariadb")
    limits = ("--max-connections=500", f"--connect-timeout={PATIENCE}")
    site.start("mariadb", "mariadbd", *options, *access, *limits)
    wait_for_port(site, _MARIADB_PORT)
    script = ";".join(f"CREATE DATABASE {name} CHARSET utf8" for name in settings.DATABASES)
    site.run("mariadb", "--no-defaults", f"--host={CONTROLLER}", f"--execute={script}")


def _keystone(site: Site) -> None:
    manage(site, "keystone", "db_sync")
    manage(site, "keystone", "fernet_setup", "--keystone-user=root", "--keystone-group=root")
    first = {"password": LOGIN["password"], "region-id": REGION}
    first |= {"public-url": KEYSTONE.url(), "internal-url": KEYSTONE.url()}
    manage(site, "keystone", "bootstrap", *(f"--bootstrap-{k}={v}" for k, v in first.items()))
    site.start("keystone", "keystone-wsgi-public", f"--port={KEYSTONE.port}")
    wait_for_port(site, KEYSTONE.port)
    api = Api(site)
    for service in (PLACEMENT, GLANCE, NEUTRON, CINDER, NOVA):
        entry = api.create(KEYSTONE, "/services", name=service.kind, type=service.kind)
        place = {"service_id": entry["id"], "region_id": REGION, "url": service.url()}
        for interface in ("public", "internal"):
            api.create(KEYSTONE, "/endpoints", interface=interface, **place)


def _placement(site: Site) -> None:
    manage(site, "placement", "db", "sync")
    site.start("placement", "placement-api", f"--port={PLACEMENT.port}")
    wait_for_port(site, PLACEMENT.port)


def _glance(site: Site) -> None:
    manage(site, "glance", "db", "sync")
    start_service(site, "glance", "api")


def _neutron_tables(site: Site) -> None:
    site.run("neutron-db-manage", settings.option(site, "neutron"), "upgrade", "heads")


def _cinder(site: Site) -> None:
    manage(site, "cinder", "db", "sync")
    wait_for_port(site, _RABBITMQ_PORT)
    for part in ("api", "scheduler", "volume"):
        start_service(site, "cinder", part)


def _nova_tables(site: Site) -> None:
    manage(site, "nova", "api_db", "sync")
    manage(site, "nova", "cell_v2", "map_cell0")
    manage(site, "nova", "cell_v2", "create_cell")
    manage(site, "nova", "db", "sync")
