"""The command line of gangway-lab."""

import argparse
import signal
import sys
from pathlib import Path

from . import persistent, run, units
from .errors import LabError
from .scenario import FAULTS, ROLES
from .spread import driver, floor, machine, packs, plan, probe


def _parser():
    parser = argparse.ArgumentParser(
        prog="gangway-lab",
        description="Runs Gangway on an emulated cluster, strikes it with faults, and audits it.",
        epilog="Exit status: 0 drained, 1 error, 2 bad input, 3 guests left behind, 4 violation.",
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(main, summary, *shared):
        sub = commands.add_parser(main.__name__, help=summary, description=summary)
        sub.set_defaults(main=main)
        for add in shared:
            add(sub.add_argument)
        return sub

    def scenario(add):
        add("scenario", type=Path, help="a scenario file; see lab/scenarios.md")
        add("--seed", type=_seed, metavar="N", help="in place of the scenario's")
        # The witness lets the audit compare all memory across each pause; the gain was not measured.
        # It is off because it lengthens pauses. Use it for runs that test correctness and not time.
        # See journal/independent-check.md.
        add(
            "--witness", action="store_true", help="guests log a hash of their memory at each pause"
        )

    def loopback(add):
        # --loopback tries the lab as it runs where namespaces are refused, and gains nothing else.
        # It is off because the report then leaves measurements out. Use it to test that fallback.
        # It has no journal entry; see lab/README.md.
        add("--loopback", action="store_true", help="use no namespaces, as if they were refused")

    def directory(add):
        add("--dir", type=Path, required=True, help="the lab's directory")

    def report(add):
        add("--report", type=Path, metavar="FILE", help="write the report there, as JSON")

    sub = command(
        run.run, "start a cluster, drain it, audit and clean up", scenario, loopback, report
    )
    sub.epilog = "Options after -- are given to gangway drain."
    sub.add_argument("--keep", type=Path, metavar="DIR", help="leave the logs there")
    sub.add_argument("--stage", type=_time, metavar="TIME", help="stage, and drain that much later")
    sub.add_argument("--stage-cap", metavar="RATE", help="of the staging (the drain's)")
    # --ext4 makes a run comparable with one that has a power fault; the difference was not
    # measured. It is off because the machine's own disk is faster. Use it for such a comparison. It
    # has no journal entry; see lab/README.md.
    sub.add_argument("--ext4", action="store_true", help="use the disks that power faults need")

    command(persistent.up, "start a cluster and leave it running", scenario, loopback, directory)
    command(persistent.down, "end a cluster that is up", directory)

    sub = command(
        persistent.strike, "strike a fault, and print the hosts that it struck", directory
    )
    sub.add_argument("do", choices=FAULTS, metavar="DO", help=", ".join(FAULTS))
    sub.add_argument("target", metavar="TARGET", help="a host, a rack, " + ", ".join(ROLES))
    sub.add_argument(
        "--for", dest="lasts", type=_time, metavar="TIME", help="undo it after that long"
    )
    sub.add_argument("--rate", help="of slow-link, such as 300Mbps, or slow-disk, such as 30MB/s")
    sub.add_argument("--cores", type=float, help="of slow-cpu, such as 0.25")
    sub.add_argument("--wait", type=_time, default=30, metavar="TIME", help="for a target (30s)")
    sub.add_argument(
        "--no-confirm",
        dest="confirm",
        action="store_false",
        help="after cutting power, do not run `gangway host confirm-off`",
    )

    sub = command(persistent.undo, "undo the faults in force, or those that match", directory)
    sub.add_argument("do", nargs="?", choices=FAULTS, metavar="DO")
    sub.add_argument("target", nargs="?", metavar="TARGET")

    sub = command(persistent.audit, "audit a lab that is up, or its logs", directory, report)
    sub.add_argument("--wait", type=_time, default=90, metavar="TIME", help="for recovery (90s)")

    def logs(add):
        add("--logs", type=Path, required=True, help="this machine's; they outlast a power loss")

    sub = command(plan.prepare, "on separate machines: make what they share", scenario, directory)
    sub.add_argument(
        "--addresses",
        type=Path,
        required=True,
        metavar="FILE",
        help="one a line: three control hosts, then the scenario's hosts",
    )

    command(floor.floor, "on separate machines: work out the floor for all runs", directory)

    sub = command(machine.host, "on separate machines: be one host, until stopped", directory, logs)
    sub.add_argument("--index", type=int, required=True, help="in the list of addresses, from 0")
    sub.add_argument("--data", type=Path, required=True, help="the daemon's data_dir")

    sub = command(
        driver.drive, "on separate machines: create the guests, and drain", directory, logs
    )
    sub.add_argument("--create-only", action="store_true", help="leave the drain for a second call")

    sub = command(
        packs.pack, "on separate machines: reduce this one's logs to a file", directory, logs
    )
    sub.add_argument("--out", type=Path, required=True, metavar="FILE")
    sub.add_argument(
        "--one-in",
        type=int,
        default=16,
        choices=[1 << n for n in range(9)],
        metavar="N",
        help="name this sample of the pages (16; 1 is exact)",
    )

    sub = command(probe.probe, "on separate machines: measure them with no migrator", directory)
    sub.add_argument("--index", type=int, required=True, help="in the list of addresses, from 0")
    sub.add_argument("--data", type=Path, required=True, help="a folder on the vault's disk")
    sub.add_argument("--at", type=int, required=True, help="when all begin, in Unix seconds")

    sub = command(packs.collate, "on separate machines: audit their packs", directory, report)
    sub.add_argument("packs", type=Path, nargs="+", metavar="PACK")
    sub.add_argument("--skew", type=_time, default=0.05, metavar="TIME", help="of clocks (50ms)")
    sub.add_argument(
        "--struck",
        nargs="+",
        action="append",
        default=[],
        metavar="WORD",
        help="DO TARGET [BEGIN END]: a fault that its machine could not see, such as a partition,"
        " with its seconds after the command",
    )
    return parser


def _time(text):
    try:
        return units.seconds(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(error) from None


def _seed(text):
    if not text.isdigit() or int(text) >= 2**63:
        raise argparse.ArgumentTypeError("expected a whole number")
    return int(text)


def main():
    words = sys.argv[1:]
    ours = words.index("--") if "--" in words else len(words)
    arguments = _parser().parse_args(words[:ours])
    arguments.options = words[ours + 1 :]
    try:
        sys.exit(arguments.main(arguments))
    except (LabError, OSError) as error:
        print(f"gangway-lab: {error}", file=sys.stderr)
        sys.exit(getattr(error, "status", LabError.status))
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
