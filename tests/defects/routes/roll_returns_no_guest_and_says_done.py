"""`roll --return`, whose command fails and is repeated. Each repeat drains the empty racks again, and
only the last 20 drains are kept. Once the first is dropped, the return brings nobody back, and the
roll ends as done, with status 0. Control: the command fails only once."""

# Slow: routes_test.cc has the same case in seconds.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, within

RACKS = ["r01", "r02", "r03", "r04"]


def case():
    with site((1, 1, 1, 1, 1)) as fleet:
        fleet.populate(web="r01-h01", db="r02-h01")
        homes = fleet.active()
        roll = ["roll", *RACKS, "--at-once", "4", "--return", *PAUSE]
        for _ in range(5 if WITH_TRIGGER else 1):  # with --at-once 10, two failures do
            status, text = fleet.run(
                *roll, "--reboots=false", "--run", "sleep 3; false", quiet=True
            )
            assert status == 1 and "its command has failed" in text, text
        go = fleet.lab.folder / "go"
        client = fleet.spawn(
            *roll, "--reboots=false", "--run", f"until [ -e {go} ]; do sleep 0.1; done"
        )
        steps = lambda: {rack["step"] for rack in fleet.ask("rolls", "list")[0]["racks"]}
        assert within(
            60, lambda: steps() == {"RUNNING"} and client.said().count("running the") == 4
        )
        within(40, lambda: len(fleet.ask("drains", "list")) <= 20)  # one is dropped every 5 s
        go.touch()
        status = client.wait(120)
        print(client.said(), f"[exit {status}]")
        away = {name: host for name, host in fleet.active().items() if homes[name] != host}
        if away and status == 0:
            return (
                True,
                f"the roll exited with 0, and named nobody; libvirt has {away}, from {homes}",
            )
        return False, "the guests are back, or the roll has said that they are not"


judge(case)
