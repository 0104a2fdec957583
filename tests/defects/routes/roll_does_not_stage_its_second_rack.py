"""A roll is to stage the next rack while its command runs. During the first rack's command it stages
nothing, and does not say so, although a rack outside the roll has room.

A roll that says why it has not staged is right too. `control` adds `--return`, with which it stages.
"""

from recorded_case import IS_CONTROL, main, need


def case(rig):
    rig.define("first", "r01-h01", writes=0, pages=16)
    rig.define("second", "r02-h01", writes=0, pages=16)
    need(rig.soon(30, lambda: len(rig.vms()) == 2), "the domains are not listed")
    gate, calls = rig.folder / "gate", []
    run = (
        f"[ $GANGWAY_RACK != r01 ] || {{ touch {gate}; while [ -e {gate} ]; do sleep 0.1; done; }}"
    )
    words = [
        "roll",
        "r01",
        "r02",
        "--reboots=false",
        "--run",
        run,
        "--cap",
        "40Mbps",
        "--max-pause",
        "30s",
    ] + ["--return"] * IS_CONTROL
    roll = rig.thread(lambda: calls.append(rig.cli("roll", *words, patience=150)))
    need(rig.soon(60, gate.exists), "the first command did not run")
    stagings = rig.soon(20, lambda: rig.status()["open_stagings"])
    second = rig.ask("rolls", "GET /v1/rolls")["reply"]["rolls"][0]["racks"][1]
    gate.unlink()
    roll.join()
    need(calls[0]["status"] == 0, f"the roll failed: {calls[0]['said']}")
    if stagings or "stag" in second["waiting_for"] + second["failure"] + calls[0]["said"]:
        return (
            True,
            f"r02 was staged during the command of r01, or the roll said why not: {stagings}",
        )
    return False, "20 s into the command of r01, no staging of r02 had begun, and nothing said why"


main(case, racks=(2, 2, 2))
