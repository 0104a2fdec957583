"""Gives the real `gangway drain` command, and times it."""

import argparse
import signal
import threading
from typing import Any

from . import configs, processes, units
from .errors import BadInput
from .scenario import Scenario, positive

_LIFTED_PAUSE = 60.0  # seconds: a witness hashes all its memory in the pause


def command_for(scenario, witness, options, report):
    """The command's arguments, and the terms that the audit holds it to. `options` prevail."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False, exit_on_error=False)
    parser.add_argument("--cap", default=configs.bit_rate(scenario.cap))
    pause = _LIFTED_PAUSE if witness else scenario.max_pause
    parser.add_argument("--max-pause", default=f"{pause * 1000:.3f}".rstrip("0").rstrip(".") + "ms")
    parser.add_argument("--to", nargs="+", default=scenario.to)
    parser.add_argument("--dedup", default="rack")
    parser.add_argument("--report")
    try:
        given, rest = parser.parse_known_args(options)
        cap = units.bit_rate(given.cap)
    except (argparse.ArgumentError, ValueError) as error:
        raise BadInput(f"options for gangway drain: {error}") from None
    if given.report:
        raise BadInput('give --report to gangway-lab; the drain\'s own is under its key "drain"')
    arguments = ["drain", *scenario.drained, "--cap", given.cap, "--max-pause", given.max_pause]
    arguments += ["--dedup", given.dedup, *rest, *(["--to", *given.to] if given.to else [])]
    terms = {"cap": cap, "dedup": given.dedup, "to": given.to or scenario.destinations()}
    return [*arguments, "--report", report], terms


def staging_for(
    scenario: Scenario, terms: dict[str, Any], cap: str | None
) -> tuple[list[str], float]:
    """The arguments of `gangway stage` for a drain with those terms, and its cap."""
    if terms["dedup"] != "rack":
        raise BadInput("--stage needs --dedup rack")
    try:
        rate = positive(units.bit_rate)(cap) if cap is not None else terms["cap"]
    except ValueError as error:
        raise BadInput(f"--stage-cap: {error}") from None
    to = ["--to", *terms["to"]] if terms["to"] else []
    return ["stage", *scenario.drained, "--cap", configs.bit_rate(rate), *to], rate


def wait(process, deadline):
    """Its exit status, or None if it had to be given up on."""
    overdue = threading.Event()
    pinned = [processes.Process(process.pid)]  # this thread may free its id as the timer goes off
    timer = threading.Timer(
        deadline, lambda: (overdue.set(), processes.send(pinned, signal.SIGKILL))
    )
    timer.start()
    status = process.wait()  # wait(timeout) would poll, and blur the moment of its end
    timer.cancel()
    return None if overdue.is_set() else status
