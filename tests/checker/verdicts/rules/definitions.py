"""A shut-off domain ends whole on one host, and its drain says where, or why it has stayed.

domains.py judges those that have owners.
"""


def definitions_stay_whole(s):
    for it in s.saw("definitions"):
        for name, copies in it.after.items():
            if len(copies) != 1:
                yield "N1", it.at, f"{name} is defined on {sorted(copies)}"
            for old, new in zip(it.before[name].values(), copies.values()):
                for what in (what for what in old | new if old.get(what) != new.get(what)):
                    promise = "N4" if what in ("autostart", "variables", "tpm") else "N1"
                    text = f"{name} had the {what} {old.get(what)}, and has {new.get(what)}"
                    yield promise, it.at, text


def drains_tell_of_definitions(s):
    for it in s.saw("definitions"):
        call, hosts = it.call, s.hosts_of(it.call["args"]["places"])
        said = {each["guest"]: each for each in (call["reply"] or {}).get("definitions", ())}
        is_struck = s.struck(call["begin"] - 5, call["end"])
        for name in (name for name, copies in it.before.items() if hosts & set(copies)):
            told, places = said.get(name, {}), sorted(it.after[name])
            has_stayed, must_stay = bool(hosts & set(places)), name in it.staying
            if has_stayed and call["status"] != 3:
                yield "N2", it.at, f"{name} has stayed, and the drain exited with {call['status']}"
            if must_stay and not has_stayed:
                yield "N2", it.at, f"{name} cannot be whole on {places}"
            if has_stayed and not must_stay and not is_struck:
                yield "N1", it.at, f"{name} has stayed for no cause: {told}"
            is_called_moved = told.get("destination") and not told["reason"]
            if is_called_moved and places != [told["destination"]]:
                yield "N1", it.at, f"{name} is on {places}, and not on {told['destination']}"
            if not is_struck and not (told.get("reason") if has_stayed else is_called_moved):
                yield "N2", it.at, f"{name} is on {places}, and the drain says {told}"


RULES = (definitions_stay_whole, drains_tell_of_definitions)
