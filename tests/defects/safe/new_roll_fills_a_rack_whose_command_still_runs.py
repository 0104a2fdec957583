"""Alice's roll runs its command on r01. Bob's roll of r01 and r02 is refused, with the advice to run
`rolls cancel`, and no word of a command. He does so, and repeats his. It needs no --ran or --rerun,
uncordons r01, and moves r02's guest there. Alice's command, which still runs, then cuts r01's power.
Control: Alice's command has ended before Bob repeats his."""

# Slow: roll_test.cc has the same case in a second.

from fleet_lab import BIN, PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        lab, folder = fleet.lab, fleet.lab.folder
        fleet.populate(db="r02-h01")
        power = f"{BIN}/gangway-lab %s --dir {lab.layout.root} power-loss $GANGWAY_RACK"
        reboot = f"{power % 'strike'} --no-confirm && {power % 'undo'}"
        slow = f"cd {folder}; touch began; until [ -e go ]; do sleep 0.1; done; {reboot}"
        alice = fleet.spawn("roll", "r01", "--run", slow, "--reboots", *PAUSE)
        wait_for((folder / "began").exists)

        def let_alice_end():
            (folder / "go").touch()
            alice.wait(100)

        bobs = ["roll", "r01", "r02", "--run", reboot, "--reboots", *PAUSE]
        status, text = fleet.run(*bobs)
        assert status == 1
        if fleet.run("rolls", "cancel")[0] != 0:
            return False, "the roll is not cancelled while its command runs"
        if not WITH_TRIGGER:
            let_alice_end()
        bob = fleet.spawn(*bobs)
        within(70, lambda: bob.poll() is not None)
        print("Bob's roll:", bob.said(), "libvirt has", fleet.active())
        let_alice_end()
        print("Alice's roll:", alice.said())
        if "db" in fleet.active():
            return False, "db runs"
        return (
            True,
            f"Bob's roll exited with {bob.returncode}, and Alice's command then switched db off",
        )


judge(case)
