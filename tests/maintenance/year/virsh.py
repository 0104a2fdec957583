"""What others do with `virsh` behind Gangway's back, and what docs/libvirt.md says must follow."""

import domains

from .agreement import NAMESPACE
from .commands import GROUPS, TENANTS, write_spec
from .model import PAUSED, RUNNING, SHUT_OFF, Guest, now_ms

NAMES = ("mail", "wiki", "dns")


def _pick(cluster, *states, only=lambda _: True):
    guests = [g for g in cluster.model.guests.values() if g.is_domain and g.state in states]
    guests = [guest for guest in guests if cluster.only_domain in (None, guest.name)]
    return cluster.pick(g for g in guests if g.host not in cluster.model.off and only(g))


def _may_vanish(cluster, guest):
    return guest.name not in cluster.permanent


def note_started(cluster, guest):
    guest.state, guest.started_ms = RUNNING, now_ms()
    cluster.logs.expect_boot(guest.name)
    cluster.model.may_end_safety([guest.host])


def add(cluster):
    """On any host that has power, even one that was drained. Names are used again."""
    if not (name := cluster.pick(each for each in NAMES if each not in cluster.model.guests)):
        return
    guest = Guest(name, cluster.pick(cluster.model.powered()), 32 << 20, is_domain=True)
    guest.persistent = cluster.chance(0.75)
    write_spec(cluster, name)
    file = cluster.lab.folder / "domain.xml"
    file.write_text(domains.xml(name))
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
        guest.state, guest.saved_once = RUNNING, False


def save_and_restore(cluster):
    """As libvirt-guests does at a shutdown. The domain goes on in another process."""
    if guest := _pick(cluster, RUNNING, only=lambda each: each.persistent):
        cluster.virsh(guest.host, "managedsave", guest.name)
        cluster.virsh(guest.host, "start", guest.name)
        guest.epoch, guest.started_ms = 0, now_ms()


def undefine(cluster, guest=None):
    wanted = lambda each: each.persistent and _may_vanish(cluster, each)
    if guest := guest or _pick(cluster, RUNNING, PAUSED, SHUT_OFF, only=wanted):
        cluster.virsh(guest.host, "undefine", guest.name)
        guest.persistent = guest.autostart = False
        if guest.state == SHUT_OFF:
            cluster.model.stop(guest)


def _new_title(cluster):
    return f"edit {cluster.random.getrandbits(24)}"


def edit(cluster):
    """Only the definition for its next start. A transient domain is defined first."""
    if not (guest := _pick(cluster, RUNNING, PAUSED, SHUT_OFF)):
        return
    if not guest.persistent:
        file = cluster.lab.folder / "domain.xml"
        file.write_text(
            type(cluster.libvirt)(cluster.lab).domain(guest.host, guest.name).XMLDesc(2)
        )
        cluster.virsh(guest.host, "define", file)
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
    if not (guest := _pick(cluster, RUNNING, PAUSED, only=lambda each: not each.saved_once)):
        return
    host = cluster.pick(each for each in cluster.model.powered() if each != guest.host)
    options = ["--live", "--p2p", "--tunnelled"]
    options += ["--persistent", "--undefinesource"] * guest.persistent
    cluster.virsh(guest.host, "migrate", guest.name, cluster.libvirt.uris[host], *options)
    guest.host, guest.autostart, guest.epoch = host, False, 0
    cluster.model.may_end_safety([host])


WEIGHTS = {
    add: 5,
    start: 5,
    destroy: 2,
    restart: 2,
    suspend: 2,
    resume: 3,
    save_and_restore: 1,
    undefine: 2,
    edit: 3,
    flip_autostart: 3,
    relabel: 3,
    migrate: 3,
}
