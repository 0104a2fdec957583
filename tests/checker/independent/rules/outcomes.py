"""One outcome: what clients are told never changes, and is what the guests lived through."""

from collections import Counter

from .commands import reopened
from .late_pauses import disagreements, unfounded_changes, without_figures
from .pauses import UNCOMMITTED


def outcomes_stay(record, story):
    for call in story.reports:
        for told in call.reply["moves"]:
            first = story.moves[told["id"]].outcome
            if told["outcome"] != first or first == "UNKNOWN":
                yield 4, call.end, f"move {told['id']} was {first}, and is {told['outcome']}"
    latest = {}
    for call in story.reports:
        drain, ids = call.reply["drain"], {move["id"] for move in call.reply["moves"]}
        end, earlier = latest.get(drain["id"], (call.begin, set()))
        if end < call.begin and earlier - ids:
            yield 4, call.end, f"{drain['id']} no longer reports the moves {sorted(earlier - ids)}"
        latest[drain["id"]] = call.end, ids


def finished_drains_stay(record, story):
    for name, drain in story.drains.items():
        finished = [(call, seen) for call, seen in drain.sightings if seen["state"] == "FINISHED"]
        for call, seen in drain.sightings if finished else []:
            free = {"not_safe_because", "inactive_domains"}
            if any(reopened(record, story, p, drain.begin) < call.end for p in seen["places"]):
                free.add("safe_to_switch_off")
            first, later = without_figures(finished[0][1]), without_figures(seen)
            keys = [key for key in later if key not in free and later[key] != first[key]]
            if call.begin > finished[0][0].end and keys:
                yield 27, call.end, f"{name} had finished, and then its {keys} changed"
                break
        for call, change in unfounded_changes(drain.sightings):
            yield 27, call.end, f"{name} had finished, and then {change}"


def totals_add_up(record, story):
    for call in story.reports:
        drain = call.reply["drain"]
        if drain["state"] == "FINISHED":
            # A move that the drain did not wait for is listed once it ends, but never counted.
            left = {each["guest"] for each in drain["refusals"] if UNCOMMITTED in each["reason"]}
            moves = call.reply["moves"]
            end = story.drains[drain["id"]].end - record.skew
            in_time = (
                m for m in moves if m["guest"] not in left or story.moves[m["id"]].decided < end
            )
            listed, totals = Counter(m["outcome"] for m in in_time), drain["moves"]
            counted = {"committed": listed["COMMITTED"], "aborted": listed["ABORTED"], "moving": 0}
            counted["redirected"] = listed["REDIRECTED"]
            if any(totals.get(key, 0) != count for key, count in counted.items()):
                at = story.drains[drain["id"]].end
                yield 4, at, f"{drain['id']} lists {dict(listed)}, but its totals are {totals}"
            if any("known_pause_us" in m for m in moves):
                for key, (told, listed) in disagreements(call.reply).items():
                    yield 4, call.end, f"{drain['id']} has {key} {told}, and lists {listed}"


def redirects_go_on(record, story):
    """A redirected move has not ended: at that instant it goes on to another host of the rack."""
    for call in story.reports:
        moves = {move["id"]: move for move in call.reply["moves"]}
        for move in (move for move in moves.values() if move["outcome"] == "REDIRECTED"):
            this, after = story.moves[move["id"]], story.moves.get(move.get("successor"))
            if this.handed_over:
                yield 4, this.decided, f"move {this.id} was redirected after its handover"
            elif not after:
                drain = call.reply["drain"]
                left = any(
                    e["guest"] == this.guest and UNCOMMITTED in e["reason"]
                    for e in drain["refusals"]
                )
                if drain["state"] == "FINISHED" and not left:
                    yield 4, this.decided, f"no move went on from {this.id}, which was redirected"
            elif (
                (after.guest, after.source, after.opened) != (this.guest, this.source, this.decided)
                or after.destination == this.destination
                or record.racks[after.destination] != record.racks[this.destination]
            ):
                yield 4, this.decided, f"{after.id} does not go on from {this.id} in its rack"


def commits_happened(record, story):
    for guest, lines in record.guests.items():
        for move in story.commits.get(guest, []):
            if not move.pause:
                yield 6, move.decided, f"{guest} never paused for committed move {move.id}"
                continue
            for line in lines:
                if line.at > move.pause.at and line.copy == move.pause.copy:
                    yield 6, line.at, f"{guest} ran on at the source of committed move {move.id}"
                    break
    for move in (move for move in story.moves.values() if move.handed_over and move.pause):
        following = next((n for n in record.guests[move.guest] if n.at > move.pause.at), None)
        if following and following.at < move.closed - record.skew:
            yield 6, following.at, f"{move.guest} ran before move {move.id} had handed it over"


def lists_never_go_back(record, story):
    """A list is at least as new as any that was given before it was asked for."""
    lists = [call for call in record.said("vm list") if call.ok]
    moments = [(call.begin, False, call) for call in lists]
    moments += [(call.end, True, call) for call in lists]
    known, floors = {}, {}
    for _, ended, call in sorted(moments, key=lambda moment: moment[:2]):
        if not ended:
            floors[id(call)] = dict(known)
            continue
        floor = floors.pop(id(call))
        for vm in call.reply:
            name, epoch = vm["name"], vm["epoch"]
            if epoch < floor.get(name, 0):
                yield 12, call.end, f"{name} was listed at epoch {floor[name]}, and then {epoch}"
            known[name] = max(epoch, known.get(name, 0))


RULES = (
    outcomes_stay,
    finished_drains_stay,
    totals_add_up,
    redirects_go_on,
    commits_happened,
    lists_never_go_back,
)
