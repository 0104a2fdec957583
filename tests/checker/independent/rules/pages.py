"""At most once, judged from the logs of arrivals."""

import hashlib
from collections import Counter

from ..record import NAME_BYTES

ZERO = hashlib.sha256(bytes(4096)).digest()[:NAME_BYTES].hex()
AFTERMATH = 5  # seconds after a fault has been undone in which it may still break a move


def repeats(record, batches):
    counts = Counter((record.racks[b.host], b.tenant, page) for b in batches for page in b.pages)
    return sum(counts.values()) - len(counts)


def undisturbed(record, drain):
    return not record.faults_in(drain.begin - AFTERMATH, drain.end)


def struck_in(record, drain):
    faults = record.faults_in(drain.begin - AFTERMATH, drain.end)
    return {host for fault in faults for host in fault.hosts}


def lost_a_source(record, story, drain, rack):
    moves = (move for move in story.moves.values() if move.gang == drain.last["id"])
    sources = {move.source for move in moves if record.racks[move.destination] == rack}
    return bool(sources & struck_in(record, drain))


def may_be_uncounted(record, story, drain, rack):
    """Only if the report says so, and a holder, its mirror and the source may all have failed."""
    struck = [host for host in struck_in(record, drain) if record.racks.get(host) == rack]
    named = rack in drain.last.get("uncounted_racks", [])
    return named and len(struck) >= 2 and lost_a_source(record, story, drain, rack)


def objection(record, story, drain, batches):
    told, most, racks = drain.last, repeats(record, batches), set(record.racks.values())
    excused = {rack for rack in racks if may_be_uncounted(record, story, drain, rack)}
    least = repeats(record, [b for b in batches if b.kept and record.racks[b.host] not in excused])
    if told["dedup"] != "RACK":
        return None
    if undisturbed(record, drain) and (most or told["resent"]):
        return 18, f"with no fault, {most} pages crossed again and {told['resent']} were reported"
    if told["state"] != "FINISHED":
        return None
    if told["resent"] != sum(told["resent_by_cause"].values()):
        return 20, f"{told['resent']} resends have the causes {told['resent_by_cause']}"
    # A batch that came but was never kept may be counted either way (lab/README.md).
    if told["resent"] < least or (told["resent"] > most and not record.sampled):
        return 20, f"{least} to {most} pages crossed again, and {told['resent']} were reported"
    if undisturbed(record, drain) and told.get("uncounted_racks"):
        return 20, f"with no fault, it could not count in {told['uncounted_racks']}"
    # But then it was on its way when a move broke, and a source that lives says so.
    lost = told["pages"]["lost_in_flight"]
    if told["resent"] + lost < most and not any(
        lost_a_source(record, story, drain, rack) for rack in racks
    ):
        return 20, f"{most} pages crossed again: {told['resent']} resent and {lost} lost in flight"
    return None


def receivers(record, story, name):
    """A drain's destinations, and the hosts to which it said that it had to send a replica."""
    said = [e for e in story.events if e["kind"] == "off_rack" and e["drain"] == name]
    texts = " ".join(event["text"] for event in said if had_to_leave(record, story, event))
    holders = {host for host in record.racks if f"goes to {host}," in texts}
    return holders | {move.destination for move in story.moves.values() if move.gang == name}


def each_page_crosses_once(record, story):
    gangs = {}
    for batch in record.batches:
        gangs.setdefault(batch.gang, []).append(batch)
        if ZERO in batch.pages:
            yield 19, batch.at, f"a zero page crossed to {batch.host}"
    fits, gang_of = {}, {}

    def assign(gang, tried):
        """Gives the gang a drain of its own whose report it agrees with, moving others aside."""
        for name in fits[gang]:
            if name not in tried:
                tried.add(name)
                if name not in gang_of or assign(gang_of[name], tried):
                    gang_of[name] = gang
                    return True
        return False

    for gang, batches in gangs.items():
        # The log gives only a hash of the gang's id, so a gang is known by when and where it went.
        first, hosts = min(b.at for b in batches), {b.host for b in batches}
        candidates = [
            (name, objection(record, story, drain, batches))
            for name, drain in story.drains.items()
            if drain.begin - record.skew <= first <= drain.end + record.skew
            and (drain.last["state"] != "FINISHED" or hosts <= receivers(record, story, name))
        ]
        fits[gang] = [name for name, found in candidates if not found]
        if not assign(gang, set()):
            objections = [(name, *found) for name, found in candidates if found]
            for name, promise, text in objections[-1:]:
                yield promise, first, f"{name}: {text}"
            if not objections:
                yield 22, first, f"pages crossed to {sorted(hosts)} for no drain"
    # A drain that was given no gang brought no page, so it can have resent none.
    if all(gang in gang_of.values() for gang in gangs) and not record.sampled:
        for name, drain in story.drains.items():
            if name not in gang_of and drain.last["resent"]:
                yield 20, drain.end, f"{name} reports resends, but none of its pages arrived"


def isolated_tenants_bring_their_own(record, story):
    arrived = {(record.racks[b.host], p) for b in record.batches if b.tenant for p in b.pages}
    for call in record.said("vm export-image"):
        if not (call.ok and "pages" in call.reply):
            continue
        guest = call.arguments[0]
        tenants = [lines for name, lines in record.guests.items() if name.startswith("isolated")]
        native = {record.racks[n.host] for lines in tenants for n in lines if n.event == "start"}
        move = next(iter(story.commits.get(guest, [])), None)
        restored = any(
            restart.guest.startswith("isolated")
            for restart in story.restarts
            if move and restart.line.at < move.decided
        )
        if move and not restored and record.racks[move.destination] not in native:
            rack = record.racks[move.destination]
            taken = {p for p in call.reply["pages"] if p != ZERO and (rack, p) not in arrived}
            if taken:
                yield 21, move.decided, f"{guest} got {len(taken)} pages in {rack} from others"


def had_to_leave(record, story, event):
    """Whether a list bears the event out: the image was in a place that its drain was emptying."""
    drain, at = story.drains.get(event["drain"]), record.time(event["unix_ms"])
    if not drain or not drain.begin - record.skew <= at <= drain.end + record.skew:
        return False
    return any(
        record.within(host, drain.last["places"])
        for call in record.said("vm list")
        if call.ok and call.begin < drain.end
        for vm in call.reply
        if vm["name"] == event["subject"]
        for host in vm["image_hosts"]
    )


def sent_off_rack(record, story, rack, drain):
    """The memory of the guests whose images were said to be copied into that rack meanwhile."""
    lists = (call.reply for call in record.said("vm list") if call.ok)
    guests = {
        event["subject"]
        for event in story.events
        if event["kind"] == "off_rack"
        and f"goes to {rack}-" in event["text"]
        and drain.begin - record.skew <= record.time(event["unix_ms"]) <= drain.end
        and had_to_leave(record, story, event)
    }
    sizes = {vm["name"]: vm["memory_bytes"] for vms in lists for vm in vms if vm["name"] in guests}
    return sum(sizes.values())


def nothing_crosses_unlogged(record, story):
    """In a stretch with no fault, the kernel counts little more than the logs of arrivals have."""
    for name, drain in story.drains.items():
        if not undisturbed(record, drain) or drain.last["state"] != "FINISHED":
            continue
        batches = [
            batch for batch in record.batches if drain.begin - 1 <= batch.at <= drain.end + 1
        ]
        for rack in {record.racks[batch.host] for batch in batches}:
            logged = sum(b.wire_bytes for b in batches if record.racks[b.host] == rack)
            entered = 0
            for series in record.uplinks.get(f"{rack} in", []):
                counts = [
                    n for before, after, n in series if drain.begin < before and after < drain.end
                ]
                entered += counts[-1] - counts[0] if counts else 0
            # Headers and names of pages; and acknowledgements and heartbeats, 5% of the highest cap.
            caps = [other.last["cap_bits_per_second"] for other in story.drains.values()]
            allowed = 1.1 * logged + 0.05 * max(caps) / 8 * (drain.end - drain.begin + 2)
            if entered > allowed + sent_off_rack(record, story, rack, drain):
                yield 22, drain.end, f"{entered} bytes entered {rack} in {name}; {logged} are logged"


RULES = (each_page_crosses_once, isolated_tenants_bring_their_own, nothing_crosses_unlogged)
