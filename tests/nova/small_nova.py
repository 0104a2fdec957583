"""One nova-compute in this process, with Gangway's driver and Nova's real manager and database.

libvirt, gangwayd, the queue, Neutron, Cinder and Placement are fakes.
"""

import threading
import uuid
from concurrent.futures import Future
from types import SimpleNamespace
from unittest.mock import ANY, MagicMock

from nova import context as contexts
from nova import objects, rpc

objects.register_all()

from gangway_nova import agent, driver, entries, records, repairs, threads
from nova.compute import manager, power_state
from nova.conf import CONF
from nova.db.main import api as database
from nova.db.main import models
from nova.virt.libvirt.driver import LibvirtDriver
from oslo_db.sqlalchemy import enginefacade

PATIENCE = 60
HOSTS = "here", "there", "third"
OF_LIBVIRT = """
    init_host destroy power_off rescue _hard_reboot instance_exists migrate_disk_and_power_off
    post_live_migration post_live_migration_at_source delete_instance_files unplug_vifs
    rollback_live_migration_at_destination manage_image_cache
    check_can_live_migrate_destination detach_volume _disconnect_volume detach_interface
""".split()
OF_MANAGER = [*entries.ORDERS, *entries.CALLS, *entries.STEPS, *entries.BEGINNINGS]
OF_MANAGER += """
    _init_instance _do_live_migration _post_live_migration _rollback_live_migration
    _get_instance_block_device_info network_api volume_api reportclient compute_rpcapi rt
    _do_pre_live_migration_from_source external_instance_event unshelve_instance
""".split()

CONF([], default_config_files=[])
CONF.set_override("service_down_time", 3600)
CONF.set_override("auth_type", "password", "cinder")
rpc.messaging.TransportURL.parse(CONF)  # which registers the next option
CONF.set_override("transport_url", "fake:/")
rpc.init(CONF)


def in_background(work, *arguments, **named):
    future = Future()

    def run():
        try:
            future.set_result(work(*arguments, **named))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


class Neutron:
    """It has one port."""

    port_bindings_path = "%s"

    def __init__(self):
        self.bindings = {"here": "ACTIVE"}
        self.port = {"id": "port", "device_owner": "compute:nova"}
        self.port |= {"revision_number": 1, "tenant_id": "p"}

    def list_ports(self, **filters):
        active = next((host for host, status in self.bindings.items() if status == "ACTIVE"), "")
        matches = filters.pop("binding:host_id", ANY) in list(self.bindings)
        matches &= all(self.port[key] == value for key, value in filters.items())
        return {"ports": [self.port | {"binding:host_id": active}] * matches}

    def update_port(self, port, body, revision_number):
        assert revision_number == self.port["revision_number"], "Neutron fails with 412"
        self.port |= body["port"] | {"revision_number": revision_number + 1}

    def get(self, path):
        return {"bindings": [dict(host=h, status=s, profile={}) for h, s in self.bindings.items()]}

    def activate_port_binding(self, port, host):
        assert "ACTIVE" in self.bindings.values(), "Neutron fails with 500"
        self.bindings = dict.fromkeys(self.bindings, "INACTIVE") | {host: "ACTIVE"}

    def delete_port_binding(self, port, host):
        assert self.port["device_owner"].startswith("compute:"), "Neutron fails with 400"
        del self.bindings[host]


class Stuck(BaseException):
    """Ends a loop of the driver's that would go on for ever."""


class SmallNova:
    """Its host is "here", and has one instance. `own` records the calls that reach Nova's code."""

    def __init__(self, folder, patch):
        self.context = contexts.get_admin_context()
        self.own, self.neutron, self.cinder = MagicMock(), Neutron(), MagicMock()
        self.gangwayd = {}  # each call's reply, or a function that gives it; it fails any other
        self.sent = {}  # the fields of the last such call
        self.spawned, self.rests = [], 0
        self._make_database(folder, patch)
        self.neutron.port["device_id"] = self.uuid
        for name in OF_LIBVIRT:
            patch(LibvirtDriver, name, getattr(self.own, name))
        patch(LibvirtDriver, "list_instance_uuids", lambda _: self.domains)
        patch(agent.Agent, "call", lambda _, call, **fields: self._answer(call, fields))
        for module in (agent, repairs):
            patch(module, "time", SimpleNamespace(monotonic=lambda: self.rests, sleep=self._rest))
        patch(driver, "_POLL_SECONDS", 0.01)
        patch(threads, "spawn", lambda *call: self.spawned.append(call))
        patch(records.neutron, "get_client", lambda *_, **__: self.neutron)
        patch(records.cinder, "cinderclient", lambda *_, **__: self.cinder)
        patch(manager.driver, "load_compute_driver", lambda api, _: driver.Driver(api))
        patch(manager.report, "SchedulerReportClient", MagicMock())
        self.make_manager()
        self.shares = {self.uuid: {"here"}}  # Placement's providers, by consumer
        self.own.reportclient.get_allocs_for_consumer = lambda _, consumer: {
            "allocations": {
                h: {"resources": {"MEMORY_MB": 1}} for h in self.shares.get(consumer, ())
            }
        }
        self.own.reportclient.post = self._allocate
        patch(records, "resources_from_flavor", lambda *_: {"MEMORY_MB": 1})
        patch(records.availability_zones, "get_host_availability_zone", lambda _, h: f"zone-{h}")
        find_node = lambda _, host, node: SimpleNamespace(uuid=host, id=HOSTS.index(host) + 1)
        patch(objects.ComputeNode, "get_by_host_and_nodename", find_node)
        self.queue = self.own.compute_rpcapi.router.client.return_value
        self.queue.prepare.return_value = self.queue
        self.queue.call.return_value = False
        self.domains = [self.uuid]
        self.claim = folder / "claims" / self.uuid
        self.claim.parent.mkdir()

    def make_manager(self):
        """As a new process would."""
        self.manager, self.spawned = manager.ComputeManager(), []
        self.driver = self.manager.driver
        self.driver._host = self.own.libvirt
        for name in OF_MANAGER:
            setattr(self.manager, name, getattr(self.own, name))
        self.manager._get_power_state = lambda _: power_state.RUNNING if self.domains else 0

    def _make_database(self, folder, patch):
        CONF.set_override("host", "here")
        CONF.set_override("state_path", str(folder))
        CONF.set_override("directory", str(folder), "gangway")
        fresh = enginefacade.transaction_context()
        fresh.configure(connection=f"sqlite:///{folder}/nova.db", sqlite_synchronous=False)
        patch(database.context_manager, "_root_factory", fresh._factory)
        models.BASE.metadata.create_all(fresh.writer.get_engine())
        for host in HOSTS:
            database.service_create(
                self.context, {"host": host, "binary": "nova-compute", "topic": "compute"}
            )
        self.uuid = str(uuid.uuid4())
        objects.Instance(
            self.context,
            uuid=self.uuid,
            host="here",
            vm_state="active",
            project_id="p",
            flavor=objects.Flavor(),
            info_cache=objects.InstanceInfoCache(network_info="[]"),
        ).create()

    def _allocate(self, path, consumers, version):
        self.shares |= {name: set(each["allocations"]) for name, each in consumers.items()}
        return True

    def _answer(self, call, fields):
        self.sent[call] = fields
        if call not in self.gangwayd:
            raise agent.AgentError("gangwayd does not answer")
        reply = self.gangwayd[call]
        return reply() if callable(reply) else reply

    def _rest(self, seconds):
        self.rests += 1
        if self.rests > 40:
            raise Stuck

    def start(self):
        self.driver.init_host("here")
        self._poll = self.spawned.pop()

    def run_spawned(self):
        """Only those so far."""
        calls, self.spawned = self.spawned, []
        for work, *arguments in calls:
            work(*arguments)

    def poll(self, **reply):
        self.gangwayd["poll"] = MagicMock(side_effect=[{"finish": []} | reply, Stuck])
        assert isinstance(in_background(*self._poll).exception(PATIENCE), Stuck)
        self.run_spawned()

    def instance(self):
        return objects.Instance.get_by_uuid(self.context, self.uuid)

    def change(self, **fields):
        database.instance_update(self.context, self.uuid, fields)
        return self.instance()

    def change_service(self, host, **fields):
        service = database.service_get_by_compute_host(self.context, host)
        database.service_update(self.context, service.id, fields)

    def migration(self, status, source="here", destination="there", kind="live-migration"):
        made = objects.Migration(self.context, instance_uuid=self.uuid, migration_type=kind)
        made.status, made.source_compute, made.dest_compute = status, source, destination
        made.create()
        made.source_node, made.dest_node = source, destination
        made.save()
        return made

    def status(self, migration):
        return objects.Migration.get_by_id(self.context.elevated("yes"), migration.id).status

    def start_with_note(self, migration):
        """As after a restart in mid-move. run_spawned() then follows it to its end."""
        departure = driver.Departure.unprepared(self.manager, self.driver._agent, migration)
        driver.Notes(self.claim.parents[1] / "gangway-here").save(migration.uuid, departure.note())
        self.claim.touch()
        self.start()
