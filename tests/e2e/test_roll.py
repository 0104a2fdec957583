"""`gangway roll`, with libvirt's domains, and with the power really cut."""

import contextlib
import json
import os
import signal
import subprocess
import time

import libvirt
import pytest
from domains import NOVA, Fleet, xml
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, needs_root, wait_for
from test_commands import ask
from test_domain_arrivals import SOURCE, boots, start
from virt import Copy, libvirtd_of

pytestmark = needs_root

RACKS = ["r01", "r02", "r03"]


def power(lab, verb):
    options = "--no-confirm" if verb == "strike" else ""
    return f"{BIN}/gangway-lab {verb} --dir {lab.layout.root} power-loss $GANGWAY_RACK {options}"


def note(lab, file):
    return f"echo $GANGWAY_RACK >> {lab.folder / file}"


def noted(lab, file):
    return (lab.folder / file).read_text().split() if (lab.folder / file).exists() else []


def roll(lab, *words, status=0):
    done = lab.gangway("roll", *words, "--max-pause", "60s", status=status)
    return done.stdout + done.stderr


@contextlib.contextmanager
def held_in_its_drain(lab, *words):
    """Yields a client whose drain cannot end, and a function that lets it."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("web", "paused", None)
    command = [BIN / "gangway", "--config", lab.layout.client_config, "roll", *words]
    client = subprocess.Popen([*command, "--max-pause", "60s"])
    with contextlib.ExitStack() as hold:
        hold.callback(breakpoints.release, "web", "paused", None)
        try:
            wait_for(lambda: breakpoints.caught_on("web", "paused"))
            yield client, hold.close
        finally:
            client.kill()


def latest(lab):
    return ask(lab, "rolls", "list")[-1]


def test_one_command_rolls_all_racks_in_the_fewest_moves(lab):
    fleet = Fleet(lab, hosts=(2, 2, 2))
    names = ["one", "two", "three"]
    for name, rack in zip(names, RACKS):
        start(lab, fleet, name, autostart=True)
        lab.gangway("vm", "move", name, "--to", rack, "--max-pause", "60s")
    cycle = f"{note(lab, 'ran')} && {power(lab, 'strike')} && {power(lab, 'undo')}"
    words = [*RACKS, "--run", cycle, "--check", note(lab, "checked")]

    report = lab.folder / "roll.json"
    assert "no rack r09" in roll(lab, "r09", *words, "--report", report, status=2)
    assert not report.exists()
    assert "named twice" in roll(lab, "r01", *words, status=2)
    assert "time of day" in roll(lab, *words, "--until", "25:00", status=2)
    just_past = time.strftime("%H:%M", time.localtime(time.time() - 300))
    assert "has just passed" in roll(lab, *words, "--until", just_past, status=1)
    assert "is blank" in roll(lab, *RACKS, "--run", " ", status=2)
    assert "About 4 moves" in roll(lab, *words, "--dry-run")
    assert not ask(lab, "rolls", "list")

    roll(lab, *words, "--until", "1h30m", "--report", report)
    assert noted(lab, "ran") == noted(lab, "checked") == RACKS
    assert json.loads(report.read_text())["moves"]["committed"] == 4

    homes = fleet.running()
    words = [
        *RACKS,
        "--reboots=false",
        "--run",
        "echo not JSON",
        "--return",
        "--at-once",
        "2",
        "--max-pause",
        "60s",
    ]
    assert ask(lab, "roll", *words)["moves"]["committed"] == 6
    for name in names:
        assert fleet.wait_until_at_rest(name, Copy("running", True, True)) == homes[name]
        assert boots(lab, name) == 1
    assert not any(host["cordoned"] for host in ask(lab, "host", "list"))


def test_a_roll_stops_at_each_failure_and_goes_on_from_there(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    start(lab, fleet, "web")
    managed = fleet.start(SOURCE, "managed", more=NOVA)
    fleet.wait_until_listed({"web": SOURCE, "managed": SOURCE})

    def attempt(run, check="true", *more, status, reboots="--reboots=false"):
        run = f"{note(lab, 'ran')} && {run}"
        return roll(
            lab, "r01", "r02", "--run", run, "--check", check, reboots, *more, status=status
        )

    assert f"managed on {SOURCE}" in attempt("true", status=3)
    assert noted(lab, "ran") == []
    managed.destroy()
    assert "its command has failed with status 7" in attempt("exit 7", status=1)
    text = attempt(power(lab, "strike"), "true", "--host-timeout", "1s", status=1)
    assert f"STOPPED at r01: {SOURCE} (and 1 more) does not answer" in text
    lab.command("undo", "power-loss")
    assert "its check has failed" in attempt("true", "false", status=1)
    assert ask(lab, "rack", "list")[0]["cordoned"] and noted(lab, "ran") == ["r01", "r01"]
    attempt("false", status=1)
    text = attempt(
        "false", "true", "--ran", "r02", "--host-timeout", "1s", status=1, reboots="--reboots"
    )
    assert "has not rebooted" in text
    assert "has not rebooted" in attempt("false", "true", "--host-timeout", "1s", status=1)
    attempt("false", "true", "--no-reboot", "r02", status=0)
    assert noted(lab, "ran") == ["r01", "r01", "r02"] and boots(lab, "web") == 1
    assert [each["state"] for each in ask(lab, "rolls", "list")] == ["DONE"]


def test_a_repeated_roll_keeps_to_its_window(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    start(lab, fleet, "web")
    words = ["r01", "--run", note(lab, "ran"), "--reboots=false"]
    with held_in_its_drain(lab, *words) as (client, _):
        client.kill()
    assert "the window has ended" in roll(lab, *words, "--until", "1ms", status=1)

    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    assert "window" in roll(lab, *words, "--until", "1ms", status=1)
    just_past = time.strftime("%H:%M", time.localtime(time.time() - 2 * 3600))
    assert "has just passed" in roll(lab, *words, "--until", just_past, status=1)
    assert fleet.running() == {"web": SOURCE} and not noted(lab, "ran")
    roll(lab, *words, "--until", "23h")
    assert noted(lab, "ran") == ["r01"]


def test_an_open_roll_refuses_a_cap_that_it_does_not_keep_and_an_early_uncordon(lab):
    start(lab, Fleet(lab), "web")
    words = ["r01", "--run", "true"]  # by default, a reboot is awaited
    with held_in_its_drain(lab, *words, "--cap", "400Mbps") as (_, release):
        lower = ["--cap", "200Mbps", "--host-timeout", "1s"]
        assert "at a cap of 400 Mbps" in roll(lab, *words, *lower, status=1)
        release()
        wait_for(lambda: latest(lab)["racks"][0]["step"] == "BOOTING")
        assert "may be switching r01 off" in lab.gangway("uncordon", "r01", status=1).stderr
        lab.gangway("rolls", "cancel")
        assert "--ended" in lab.gangway("uncordon", "r01", status=1).stderr
        lab.gangway("rolls", "cancel", "--ended")
        lab.gangway("uncordon", "r01")


def test_a_rack_is_held_until_every_process_of_its_command_has_ended(lab):
    Fleet(lab, hosts=(1, 1))
    go = lab.folder / "go"
    # Like ssh, it closes all that it has inherited. It also leaves its session and its parent.
    (daemon := lab.folder / "daemon").write_text(
        "import subprocess as s\n"
        f"s.Popen('until [ -e {go} ]; do sleep 0.1; done', shell=True, start_new_session=True,"
        " stdout=s.DEVNULL, stderr=s.DEVNULL)\n"
    )
    try:
        for rack, status in (("r01", 0), ("r02", 7)):
            words = [
                rack,
                "--reboots=false",
                "--run",
                f"python3 {daemon}; exit {status}",
                "--host-timeout",
                "1s",
            ]
            assert "has left a process in the background" in roll(lab, *words, status=1)
            assert f"may be switching {rack} off" in lab.gangway("uncordon", rack, status=1).stderr
    finally:
        go.touch()
    assert "failed with status 7" in roll(lab, *words[:4], "--rerun", "r02", status=1)
    lab.gangway("uncordon", "r02")


def test_a_client_that_was_stopped_asks_again_whether_the_rack_is_safe(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with held_in_its_drain(lab, "r01", "--run", note(lab, "ran")) as (client, release):
        client.send_signal(signal.SIGSTOP)
        release()
        lab.gangway("drains", "watch")
        libvirtd = libvirtd_of(lab, SOURCE)
        processes.freeze([libvirtd])  # the reply that allows the command waits for it
        client.send_signal(signal.SIGCONT)
        wait_for(lambda: latest(lab)["racks"][0]["step"] == "DRAINED")
        client.send_signal(signal.SIGSTOP)
        os.kill(libvirtd, signal.SIGCONT)
        wait_for(lambda: latest(lab)["racks"][0]["step"] == "RUNNING")
        time.sleep(2)  # that reply grows old
        ban = f"/proc/{libvirtd}/root/run/libvirt/gangway.no-starts"
        wait_for(lambda: os.path.isfile(ban))
        os.remove(ban)
        os.mkdir(ban)  # root gets past the ban on starts, and the daemon cannot put it back
        start(lab, fleet, "late")
        client.send_signal(signal.SIGCONT)
        assert (client.wait(120), noted(lab, "ran")) == (3, [])


@pytest.mark.long
@pytest.mark.parametrize("victim", ["client", "coordinator"])
def test_a_roll_survives_a_kill_in_each_step(lab, victim):
    fleet, breakpoints = Fleet(lab, hosts=(2, 2)), Breakpoints(lab.layout)
    start(lab, fleet, "web", autostart=True)

    def held(file):
        return f"{note(lab, file)}; until [ -e {lab.folder / file}.go ]; do sleep 0.1; done"

    words = ["r01", "--run", f"{power(lab, 'strike')}; {held('ran')}", "--check", held("checked")]
    words += ["--return", "--reboots"]
    command = [BIN / "gangway", "--config", lab.layout.client_config, "roll", *words]
    clients = []

    def start_client(*more):
        process = subprocess.Popen([*command, "--max-pause", "60s", *more], start_new_session=True)
        clients.append(process)

    def kill_in(step):
        wait_for(lambda: ask(lab, "rolls", "list")[0]["racks"][0]["step"] == step)
        if victim == "coordinator":
            before = ask(lab, "status")
            lab.command("strike", "kill", before["coordinator"])
            lab.command("undo", "kill")
            return wait_for(lambda: ask(lab, "status")["term"] != before["term"])
        os.killpg(clients[-1].pid, signal.SIGKILL)
        clients[-1].wait()
        if step == "RUNNING":
            assert "cannot know whether its command for r01" in roll(lab, *words, status=1)
            assert "may be switching r01 off" in lab.gangway("uncordon", "r01", status=1).stderr
        start_client(*["--ran", "r01"] * (step == "RUNNING"))

    def kill_in_a_move(step):
        wait_for(lambda: breakpoints.caught_on("web", "paused"))
        kill_in(step)
        breakpoints.release("web", "paused", None)

    try:
        breakpoints.set("web", "paused", None)
        start_client()
        kill_in_a_move("DRAINING")
        wait_for(lambda: noted(lab, "ran"))
        kill_in("RUNNING")
        (lab.folder / "ran.go").touch()
        kill_in("BOOTING")
        lab.command("undo", "power-loss")
        wait_for(lambda: noted(lab, "checked"))
        kill_in("CHECKING")
        breakpoints.set("web", "paused", None)
        (lab.folder / "checked.go").touch()
        kill_in_a_move("RETURNING")
        assert clients[-1].wait(300) == 0
    finally:
        if clients[-1].poll() is None:
            os.killpg(clients[-1].pid, signal.SIGKILL)
    assert noted(lab, "ran") == ["r01"] and boots(lab, "web") == 1
    assert ask(lab, "rolls", "report")["moves"]["committed"] == 2
    assert fleet.wait_until_at_rest("web", Copy("running", True, True)) == SOURCE


def test_no_domain_starts_in_a_rack_whose_command_may_be_running(lab):
    """The command was told that the rack is safe, and may be stopped for any time before it acts."""
    fleet = Fleet(lab, hosts=(1, 1))
    late = fleet.connection(SOURCE).defineXML(xml("late"))
    began, go = lab.folder / "began", lab.folder / "go"
    work = f"touch {began}; until [ -e {go} ]; do sleep 0.1; done"
    check = f"virsh -c '{fleet.uris[SOURCE]}' start late"
    words = ["roll", "r01", "--reboots=false", "--run", work, "--check", check]
    client = subprocess.Popen([BIN / "gangway", "--config", lab.layout.client_config, *words])
    try:
        wait_for(began.exists)
        fleet.start("r02-h01", "elsewhere")
        for _ in range(2):
            with pytest.raises(libvirt.libvirtError, match=f"roll {latest(lab)['id']} may switch"):
                late.create()
            fleet.restart([SOURCE])
    finally:
        go.touch()
    assert client.wait(120) == 0 and late.isActive()


def test_a_host_lifts_its_ban_on_starts_although_it_missed_the_commands_end(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    late = fleet.connection(SOURCE).defineXML(xml("late"))
    kill = f"{BIN}/gangway-lab strike --dir {lab.layout.root} kill {SOURCE}"
    roll(lab, "r01", "--reboots=false", "--run", f"{kill}; false", status=1)
    with pytest.raises(libvirt.libvirtError, match="may switch this host off"):
        late.create()
    lab.command("undo", "kill")
    lab.gangway("rolls", "cancel", "--ended")

    def starts():
        with contextlib.suppress(libvirt.libvirtError):
            return late.create() == 0

    wait_for(starts)
