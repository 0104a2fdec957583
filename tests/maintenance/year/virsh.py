"""What others do with `virsh` behind Gangway's back, and what docs/libvirt.md says must follow."""

import domains
from gangway_lab.libvirt_host import virsh

from .agreement import NAMESPACE
from .commands import GROUPS, TENANTS, write_spec
from .model import PAUSED, RUNNING, SHUT_OFF, Guest, now_ms

NAMES = ("mail", "wiki", "dns")


def _pick(cluster, *states, only=lambda _: True):
    guests = [g for g in cluster.model.guests.values() if g.is_domain and g.state in states]
    guests = [guest for guest in guests if cluster.only_domain in (None, guest.name)]
    return cluster.pick(g for g in guests if g.host not in cluster.model.off and only(g))


def _free_name(cluster):
    """A domain gets another name if Gangway still lists an earlier domain under its own."""
    taken = cluster.model.guests.keys() | cluster.may_be_listed
    return cluster.pick(each for each in NAMES if each not in taken)


def _may_vanish(cluster, guest):
    return guest.name not in cluster.permanent


def note_started(cluster, guest):
    guest.state, guest.started_ms = RUNNING, now_ms()
    cluster.may_be_listed.add(guest.name)
    cluster.logs.expect_boot(guest.name)
    cluster.model.may_end_safety([guest.host])


def add(cluster):
    """On any host that has power, even one that was drained. Names are used again."""
    if not (name := _free_name(cluster)):
        return
    guest = Guest(name, cluster.pick(cluster.model.powered()), 32 << 20, is_domain=True)
    guest.persistent = cluster.chance(0.75)
    write_spec(cluster, name)
    file = cluster.lab.folder / "domain.xml"
    guest.network_cards, disk = 0, ""
    if cluster.chance(0.4):  # which QEMU locks, and may write to
        image = cluster.layout.guests / f"{cluster.random.getrandbits(32)}.raw"
        image.write_bytes(bytes(1 << 16))
        guest.has_disk, disk = True, domains.disk(image)
    file.write_text(domains.xml(name, devices=disk))
    cluster.virsh(guest.host, "define" if guest.persistent else "create", file)
    if guest.persistent:
        cluster.virsh(guest.host, "start", name)
    cluster.model.guests[name] = guest
    note_started(cluster, guest)


def start(cluster, guest=None):
    if guest := guest or _pick(cluster, SHUT_OFF):
        cluster.virsh(guest.host, "start", guest.name)
        note_started(cluster, guest)


def destroy(cluster, guest=None):
    if guest := guest or _pick(cluster, RUNNING, PAUSED):
        cluster.virsh(guest.host, "destroy", guest.name)
        cluster.logs.note_killed(guest.name)
        cluster.model.stop(guest)
    return guest


def restart(cluster):
    """So quickly that Gangway may not see it stop."""
    if guest := _pick(cluster, RUNNING, PAUSED, only=lambda each: each.persistent):
        start(cluster, destroy(cluster, guest))


def suspend(cluster):
    if guest := _pick(cluster, RUNNING):
        cluster.virsh(guest.host, "suspend", guest.name)
        guest.state = PAUSED


def resume(cluster, guest=None):
    if guest := guest or _pick(cluster, PAUSED):
        cluster.virsh(guest.host, "resume", guest.name)
        guest.state, guest.may_be_refused = RUNNING, False


def save_and_restore(cluster):
    """As libvirt-guests does at a shutdown. The domain goes on in another process."""
    if guest := _pick(cluster, RUNNING, only=lambda each: each.persistent):
        cluster.virsh(guest.host, "managedsave", guest.name)
        cluster.virsh(guest.host, "start", guest.name)
        guest.started_ms = now_ms()


def undefine(cluster, guest=None):
    wanted = lambda each: each.persistent and _may_vanish(cluster, each) and not each.leftovers
    if guest := guest or _pick(cluster, RUNNING, PAUSED, SHUT_OFF, only=wanted):
        cluster.virsh(guest.host, "undefine", guest.name)
        guest.persistent = guest.autostart = False
        if guest.state == SHUT_OFF:
            cluster.model.stop(guest)


def _dump(cluster, guest):
    file = cluster.lab.folder / "domain.xml"
    file.write_text(virsh(cluster.layout.host(guest.host), "dumpxml", "--migratable", guest.name))
    return file


def _new_title(cluster):
    return f"edit {cluster.random.getrandbits(24)}"


def edit(cluster):
    """Only the definition for its next start. A transient domain is defined first."""
    if not (guest := _pick(cluster, RUNNING, PAUSED, SHUT_OFF)):
        return
    if not guest.persistent:
        cluster.virsh(guest.host, "define", _dump(cluster, guest))
    guest.persistent, guest.title = True, _new_title(cluster)
    cluster.virsh(guest.host, "desc", guest.name, "--config", "--title", guest.title)


def flip_autostart(cluster):
    if guest := _pick(cluster, RUNNING, PAUSED, SHUT_OFF, only=lambda each: each.persistent):
        cluster.virsh(guest.host, "autostart", guest.name, *["--disable"] * guest.autostart)
        guest.autostart = not guest.autostart


def write_labels(cluster, guest):
    labels = {key: getattr(guest, key) for key in ("tenant", "group", "manager")}
    labels["isolated"] = "true" * guest.isolated
    element = "<guest" + "".join(f" {key}='{value}'" for key, value in labels.items() if value)
    scopes = ["--live"] * guest.listed + ["--config"] * guest.persistent
    words = [NAMESPACE, "--key", "gangway", "--set", element + "/>", *scopes]
    cluster.virsh(guest.host, "metadata", guest.name, *words)


def relabel(cluster):
    if guest := _pick(cluster, RUNNING, PAUSED, SHUT_OFF):
        guest.tenant, guest.group = cluster.pick([*TENANTS, ""]), cluster.pick([*GROUPS, ""])
        guest.isolated = bool(guest.tenant) and cluster.chance(0.5)
        guest.manager = "Pacemaker" * (not guest.manager and cluster.chance(0.25))
        write_labels(cluster, guest)


def migrate(cluster):
    """To any host that has power. libvirt does not carry the autostart."""
    if not (guest := _pick(cluster, RUNNING, PAUSED, only=lambda each: not each.may_be_refused)):
        return
    host = cluster.pick(each for each in cluster.model.powered() if each != guest.host)
    options = ["--live", "--p2p", "--tunnelled", "--unsafe"] + ["--persistent"] * guest.persistent
    if guest.persistent and not guest.autostart and cluster.chance(0.6):
        guest.leftovers.add(guest.host)
    elif guest.persistent:
        options.append("--undefinesource")
    cluster.virsh(guest.host, "migrate", guest.name, cluster.libvirt.uris[host], *options)
    guest.arrive(host)
    guest.autostart = False
    cluster.model.may_end_safety([host])


def move_cold(cluster):
    """Stops it, and starts it on another host with the same UUID."""
    if not (guest := _pick(cluster, RUNNING, SHUT_OFF, only=lambda each: each.persistent)):
        return
    if guest.listed:
        destroy(cluster, guest)
    file = _dump(cluster, guest)
    cluster.virsh(guest.host, "undefine", guest.name)
    guest.arrive(cluster.pick(each for each in cluster.model.powered() if each != guest.host))
    guest.autostart = False
    cluster.virsh(guest.host, "define", file)
    start(cluster, guest)


def remove_leftovers(cluster, guest):
    for host in sorted(guest.leftovers):
        cluster.virsh(host, "undefine", guest.name)
    guest.leftovers.clear()


def rename(cluster):
    guests = cluster.model.guests
    wanted = lambda each: each.persistent and _may_vanish(cluster, each) and not each.leftovers
    name = _free_name(cluster)
    if name and (guest := _pick(cluster, RUNNING, SHUT_OFF, only=wanted)):
        if guest.listed:
            destroy(cluster, guest)
        write_spec(cluster, name)
        cluster.virsh(guest.host, "domrename", guest.name, name)
        guests[name] = guests.pop(guest.name)
        guest.name = name
        start(cluster, guest)


def plug_in_a_card(cluster):
    if guest := _pick(cluster, RUNNING, only=lambda each: each.network_cards in (0, 1)):
        options = ["--model", "virtio", "--live"] + ["--config"] * guest.persistent
        cluster.virsh(guest.host, "attach-interface", guest.name, "bridge", "guests", *options)
        guest.network_cards += 1


WEIGHTS = {
    add: 5,
    start: 5,
    destroy: 2,
    restart: 2,
    suspend: 3,
    resume: 3,
    save_and_restore: 1,
    undefine: 2,
    edit: 3,
    flip_autostart: 3,
    relabel: 3,
    migrate: 4,
    move_cold: 1.5,
    rename: 1,
    plug_in_a_card: 2,
}
