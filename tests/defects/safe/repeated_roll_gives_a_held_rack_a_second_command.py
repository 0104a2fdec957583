"""A roll with --reboots queues the reboot of r01, and then its command fails. That reboot is due, so r01 is
held, and "gets no second command". But a repeat runs the command again at once, which queues another. The
first reboot then counts for both: r01 is reopened, `db` returns, and the second reboot kills it.
Control: the roll is repeated after the first reboot."""

# Slow: it reboots a host twice.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, within

HOST = "r01-h01"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST)
        (queue := lab.folder / "queue").mkdir()
        order = f"mktemp -p {queue}"
        roll = "roll", "r01", "--reboots", "--return", *PAUSE, "--run"

        def do_next_reboot():
            next(queue.iterdir()).unlink()
            fleet.cut_power(HOST, confirm=False)
            lab.command("undo", "power-loss", HOST)

        assert fleet.run(*roll, f"{order}; false")[0] == 1
        assert fleet.run("uncordon", "r01")[0] == 1
        if not WITH_TRIGGER:
            do_next_reboot()
            assert within(60, lambda: fleet.log(HOST).count("ready, with") == 2)
            fleet.wait_until_live()
        client = fleet.spawn(*roll, order)
        within(30, lambda: client.poll() is not None or "has not rebooted" in client.said())
        do_next_reboot()
        within(30, lambda: client.poll() is not None)
        print(client.said())
        if not (fleet.active(HOST) and list(queue.iterdir())):
            return False, "no guest is in r01 while a reboot is queued"
        do_next_reboot()
        return True, f"db returned before the second reboot; libvirt now has {fleet.active()}"


judge(case)
