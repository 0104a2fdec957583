"""A record, put in order: its calls, faults, moves, events and instances of guests."""

import collections
import math
from types import SimpleNamespace as Bag
from typing import Any


POWER = ("power-loss", "wipe", "stale-disk")
LOSS = (*POWER, "guest-dies")
SILENT = (*POWER, "kill", "pause", "partition", "one-way")
CONTROL = ["control-1", "control-2", "control-3"]
ERASED = 200_000  # bytes that a vault without pages may have


class Story:
    def __init__(self, r):
        self.r, self.racks = r, r["racks"]
        self.calls = collections.defaultdict(list)
        for call in sorted(r["calls"], key=lambda call: call["end"]):
            self.calls[call["op"]].append(Bag(**call))
        self.faults = [
            Bag(
                **f
                | {"since": f["begin"], "end": f["end"] or math.inf, "until": f["end"] or math.inf}
            )
            for f in r["own_faults"]
        ]
        for e in r[
            "lab"
        ]:  # certainly in force from `since` to `until`, and possibly from `begin` to `end`
            if e["event"] == "struck":
                at = e["ns"] / 1e9
                self.faults.append(
                    Bag(
                        do=e["do"],
                        target=e["target"],
                        hosts=e["hosts"],
                        begin=at,
                        since=at + 1,
                        end=math.inf,
                        until=math.inf,
                    )
                )
            elif e["event"] == "undone":
                fault = next(
                    f
                    for f in self.faults
                    if f.end == math.inf and (f.do, f.hosts) == (e["do"], e["hosts"])
                )
                fault.end, fault.until = e["ns"] / 1e9, e["ns"] / 1e9 - 1
        for fault in self.faults:  # a kill or a loss of power ends a pause, and the latter a kill
            for other in self.faults:
                if (
                    fault.do in ("pause", "kill")
                    and other is not fault
                    and other.do in (*POWER, "kill")
                    and set(other.hosts) & set(fault.hosts)
                    and other.begin < fault.end
                    and other.end > fault.begin
                ):
                    fault.until = min(fault.until, other.until)
        self.sightings = collections.defaultdict(list)
        self.stagings = collections.defaultdict(list)  # likewise, until a drain adopts them
        self.calls["cordon"] += self._implied_cordons()
        self.moves, self.events = {}, {}
        for call in sorted(
            self.ok("drain", "watch", "steer", "report", "drains", "stage"),
            key=lambda call: call.end,
        ):
            for drain in (
                call.reply["drains"]
                if call.op == "drains"
                else [call.reply.get("drain", call.reply)]
            ):
                if drain.get("kind") == "STAGE_PAGES":
                    self.stagings[drain["id"]].append((call, drain))
                elif "state" in drain:
                    self.sightings[drain["id"]].append((call, drain))
            for move in call.reply["moves"] if call.op == "report" else ():
                times = {
                    key: self.at(move[f"{key}_unix_ms"])
                    for key in ("opened", "decided", "handed_over")
                }
                self.moves[move["id"]] = Bag(**move, **times)
        for call in self.ok("events"):
            self.events |= {
                e["sequence"]: Bag(**e, at=self.at(e["unix_ms"])) for e in call.reply["events"]
            }
        self.restarts = [
            e for _, e in sorted(self.events.items()) if e.kind in ("restored", "rebooted")
        ]
        self.instances = {guest: self._instances(lines) for guest, lines in r["logs"].items()}
        self.lists = [
            (call, {vm["name"]: vm for vm in call.reply["vms"]}) for call in self.ok("vms")
        ]
        self.statuses = [call for call in self.ok("status") if not call.reply["unconfirmed"]]
        self.commits = collections.defaultdict(list)
        for move in sorted(self.moves.values(), key=lambda move: move.decided or 0):
            if move.outcome == "COMMITTED":
                pauses = [
                    l
                    for l in r["logs"].get(move.guest, ())
                    if l["event"] == "pause"
                    and l["host"] == move.source
                    and move.opened - 0.1 <= l["monotonic_ns"] / 1e9 <= move.handed_over + 0.1
                ]
                move.sha = pauses[-1].get("sha256") if pauses else None
                move.paused = pauses[-1]["monotonic_ns"] / 1e9 if pauses else move.handed_over
                self.commits[move.guest].append(move)

    def _implied_cordons(self):
        """What rolls and returns must do to the cordons, as calls of `cordon`."""
        writes = [(c.args["racks"], False, c.begin, c.ok and c.end) for c in self.calls["return"]]
        for first in {c.args["roll"]: c for c in reversed(self.calls["roll"])}.values():
            since = first.begin
            for rack in first.args["racks"]:
                key = first.args["roll"], rack
                own = [it for it in self.saw("command") if (it.roll, it.rack) == key]
                writes.append(([rack], True, since, own and own[0].begin))
                if not own or own[-1].step != "check" or own[-1].status:
                    break
                since, call = own[-1].at, self.roll_call(own[-1])
                writes.append(([rack], False, since, call.status == 0 and call.end))
        usual = dict(op="cordon", via="implied", status=None, doubts=1)
        return [
            Bag(
                args=dict(places=places, on=on),
                begin=begin,
                end=end or math.inf,
                ok=bool(end),
                **usual,
            )
            for places, on, begin, end in writes
        ]

    def roll_call(self, command):
        """The run of `gangway roll` that started that command."""
        return [call for call in self.calls["roll"] if call.begin < command.begin][-1]

    def running_in(self, places, at):
        """The host of each guest that ran there at that time, by its log."""
        return {
            name: it.host
            for name, instances in self.instances.items()
            for it in instances
            if it.host in self.hosts_of(places) and any(b <= at <= e for b, e in it.runs)
        }

    def _instances(self, lines):
        found, every = {}, []
        for line in lines:
            at = line["monotonic_ns"] / 1e9
            if line["event"] == "start" or line.get("loaded") or line["pid"] not in found:
                alive, dead = self.r["lives"].get(str(line["monotonic_ns"])) or self.r["lives"].get(
                    str(line["pid"]), (at, at)
                )
                found[line["pid"]] = Bag(
                    host=line["host"],
                    pid=line["pid"],
                    born=at,
                    first=line,
                    alive=alive,
                    dead=dead or math.inf,
                    runs=[],
                    paused=True,
                )
                every.append(found[line["pid"]])
            it = found[line["pid"]]
            if line["event"] == "pause":
                if it.runs and not it.paused:
                    it.runs[-1][1] = at
            else:
                it.runs.append([at, max(at, it.alive)])
            it.paused = line["event"] == "pause"
        return every

    def at(self, unix_ms):
        return unix_ms / 1000 - self.r["unix"] if unix_ms else None

    def saw(self, kind):
        return [Bag(**sight) for sight in self.r.get("sights", ()) if sight["kind"] == kind]

    def ok(self, *ops):
        return [call for op in ops for call in self.calls[op] if call.ok]

    def struck(self, begin, end, hosts=None, kinds=None):
        return [
            f
            for f in self.faults
            if f.begin <= end
            and f.end >= begin
            and (hosts is None or set(hosts) & set(f.hosts))
            and (kinds is None or f.do in kinds)
        ]

    def surely(self, host, begin, end, kinds=SILENT):
        return any(
            f.since <= begin and end <= f.until and host in f.hosts and f.do in kinds
            for f in self.faults
        )

    def hosts_of(self, places):
        return {host for host, rack in self.racks.items() if host in places or rack in places}

    def cordons(self):
        """The writes to each place's cordon."""
        writes = collections.defaultdict(list)
        for call in self.calls["cordon"] + self.calls["drain"]:
            if call.ok or not refusal(call):
                for place in call.args["places"]:
                    writes[place].append(
                        (call.begin, call.end if call.ok else math.inf, call.args.get("on", True))
                    )
        return writes

    def cordoned(self):
        """(hosts, from, until): surely cordoned."""
        for place, writes in self.cordons().items():
            for _, end, on in writes:
                if on and not any(not w[2] and w[0] < end < w[1] for w in writes):
                    yield self.hosts_of([place]), end, min(
                        (w[0] for w in writes if not w[2] and w[0] > end), default=math.inf
                    )


def refusal(call):
    """It surely had no effect."""
    if call.via == "cli":
        return (
            call.status in (1, 2)
            and "safe to repeat" not in call.said
            and "waiting for" not in call.said
            and call.end - call.begin < 1
        )
    return call.status in (400, 403, 404, 409, 507) and not call.doubts


def awaits_its_owner(vm: dict[str, Any]) -> bool:
    """Whether it is a domain that went down with its host, and that `virsh start` can start."""
    return vm["state"] == "stopped" and f"`virsh start` on {vm['host']}," in vm["last_error"]


def is_settled(vms, status):
    return (
        all(h["live"] for h in status["hosts"])
        and all(m["healthy"] and not m["learner"] for m in status["store"])
        and not status["open_drains"]
        and not status["images"]["under_replicated"]
        and not status["disputes"]
        and all(
            (vm["state"] in ("running", "suspended") or awaits_its_owner(vm))
            and not vm["destination"]
            and not vm["uncommitted_source"]
            for vm in vms
        )
    )


def lost_every_replica(s, guest, by):
    """Whether, since its last commit, the disks of all its holders were destroyed within 2 s."""
    since = max((m.decided for m in s.commits[guest] if m.decided < by), default=math.inf)
    faults = [f for f in s.faults if f.do in ("wipe", "corrupt") and since < f.begin < by]
    for first in faults:
        listed = [vms[guest] for c, vms in s.lists if guest in vms and c.end < first.begin]
        struck = {host for f in faults if 0 <= f.begin - first.begin < 2 for host in f.hosts}
        # A list that is short of a replica shows a rebuild that had not been done, which is no excuse.
        copies = max((len(vm["image_hosts"]) for vm in listed), default=0)
        whole = [vm["image_hosts"] for vm in listed if len(vm["image_hosts"]) == copies]
        if copies and {*whole[-1], *listed[-1]["image_hosts"]} <= struck:
            return True
    return False


def deleted(s, guest, by):
    return any(call.args["name"] == guest and call.begin <= by for call in s.calls["delete"])
