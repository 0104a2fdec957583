"""No answer is older than one that was given before it was asked for, whoever is asked."""

from .story import drains_in

STAGES = {"RUNNING": 0, "PAUSED": 0, "CANCELLING": 1, "CLOSING": 2, "FINISHED": 3}


def with_floors(calls, counts_in):
    """Yields (call, its counts, the highest that had been given before it began)."""
    moments = [(call.begin, False, call) for call in calls]
    moments += [(call.end, True, call) for call in calls]
    known, floors = {}, {}
    for _, ended, call in sorted(moments, key=lambda moment: moment[:2]):
        if not ended:
            floors[id(call)] = known
            continue
        counts = counts_in(call)
        yield call, counts, floors.pop(id(call))
        risen = {key: count for key, count in counts.items() if count > known.get(key, -1)}
        known = known | risen if risen else known


def counts_in(call):
    """What it tells that can only rise."""
    if call.verb == "status":
        return (
            {} if call.reply["unconfirmed"] else {("the coordinator", "term"): call.reply["term"]}
        )
    counts = {}
    for drain in drains_in(call):
        counts[drain["id"], "stage"] = STAGES[drain["state"]]
        counts.update({(drain["id"], key): drain["moves"][key] for key in ("committed", "aborted")})
    return counts


def drains_never_go_back(record, story):
    answered = [call for call in record.calls if call.ok and call.reply is not None]
    for call, counts, floors in with_floors(answered, counts_in):
        for (subject, what), floor in floors.items():
            listed = call.verb == "drains list" and what == "stage"
            count = counts.get((subject, what), -1 if listed else floor)
            if count < floor:
                yield 35, call.end, f"`{call.verb}`: {what} of {subject} was {floor}, then {count}"


def changes_are_seen(record, story):
    lists = [call for call in record.said("vm list") if call.ok]
    for create in record.said("vm create"):
        for name in [vm["name"] for vm in create.reply] if create.ok else []:
            deleted = story.next_call("vm delete", name, 0)
            for call in (call for call in lists if create.end < call.begin and call.end < deleted):
                if not any(vm["name"] == name for vm in call.reply):
                    yield 35, call.end, f"{name} was created, and then not listed"


RULES = (drains_never_go_back, changes_are_seen)
