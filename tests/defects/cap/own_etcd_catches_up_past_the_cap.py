"""The members of the store run without Gangway's supervisors, as a site's own etcd does. One of them
stands in rack r01, which has the lowest cap that is accepted. It misses 30 MB of the log, and catches up.

control: the supervisors run the members.
"""

# Open: nothing limits how fast a member of a site's own etcd catches up.
# Breaks: A10
# Slow: it takes about a minute.

import contextlib
import sys
from pathlib import Path

from catching_up import catch_up_under_the_lowest_cap, is_whole, small_lab
from gangway_lab import processes
from harness import BIN, wait_for
from steps import edit_config, judge
from test_cap import put_a_follower_in_r01, running


def bare_etcd(lab, host):
    """Its present command, but listening where its supervisor does."""
    data = f"--data-dir={lab.layout.host(host).data_dir}/"
    commands = (processes.arguments(int(each.name)) for each in Path("/proc").glob("[0-9]*"))
    command = next(each for each in commands if any(word.startswith(data) for word in each))
    flags = dict(word.split("=", 1) for word in command if "=" in word)
    return [*filter(None, command), f"--listen-peer-urls={flags['--initial-advertise-peer-urls']}"]


def case():
    with small_lab() as lab, contextlib.ExitStack() as own:
        behind, _ = put_a_follower_in_r01(lab)
        wait_for(lambda: is_whole(lab))
        hosts = [] if "control" in sys.argv else ["control-1", "control-2", "control-3"]
        for host, etcd in {host: bare_etcd(lab, host) for host in hosts}.items():
            lab.command("strike", "kill", host)
            edit_config(lab, host, lambda config: config["store"].update(external=True))
            daemon = [BIN / "gangwayd", "--config", lab.layout.host(host).config]
            for command in (etcd, daemon):
                own.enter_context(running(lab, host, *command))
        return catch_up_under_the_lowest_cap(lab, behind, grows=False)


judge(case)
