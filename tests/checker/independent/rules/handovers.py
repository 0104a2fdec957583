"""What a pause may leave unread, and what holds between a guest's resume and its move's commit."""

from itertools import pairwise

from ..record import POWER_FAULTS
from .images import RETURN
from .pages import undisturbed

SLOW_SYNC = 1  # seconds: lab/scenarios.md
OUTAGES = ("kill", "pause", "partition", "one-way", *POWER_FAULTS)


def last_told(story):
    """Yields each move, and what the latest report says of it."""
    told = {move["id"]: move for call in story.reports for move in call.reply["moves"]}
    return ((story.moves[name], move) for name, move in told.items())


def commits_wait_for_a_sync(record, story):
    """An image has the device state of the pause, so its sync begins after that."""
    for move in (move for moves in story.commits.values() for move in moves if move.pause):
        if record.is_domain(move.guest):
            continue
        rack = {host for host, its in record.racks.items() if its == record.racks[move.destination]}
        for fault in record.faults_in(move.pause.at, move.decided):
            slow = fault.do == "slow-disk" and len(rack - set(fault.hosts)) < 2
            # A fault is logged as undone a moment after its end.
            if slow and fault.begin < move.pause.at and move.decided + SLOW_SYNC < fault.end:
                if move.decided < move.pause.at + SLOW_SYNC - record.skew:
                    yield 47, move.decided, f"{move.id} was committed sooner than a disk could sync"


def lists_tell_of_uncommitted_moves(record, story):
    for call in (call for call in record.said("vm list") if call.ok):
        for vm in call.reply:
            for move in story.commits.get(vm["name"], []):
                arrived = vm["host"] == move.destination
                early = move.opened < call.begin and call.end < move.decided - record.skew
                if arrived and early and vm.get("uncommitted_source") != move.source:
                    yield 47, call.end, f"{move.id} was listed as done before its commit"


def moves_of_a_guest_take_turns(record, story):
    moves = (move for move in story.moves.values() if move.outcome != "NEVER_OPENED")
    for one, other in pairwise(sorted(moves, key=lambda move: (move.guest, move.opened))):
        if one.guest == other.guest and other.opened < one.decided - record.skew:
            yield 47, other.opened, f"{other.guest} was moved again before {one.id} had ended"


def pauses_read_what_they_must(record, story):
    for move, told in last_told(story):
        pause = (told.get("stats") or {}).get("pause") or {}
        if int(pause.get("pages_wrongly_unread", 0)):
            yield 48, move.decided, f"the pause of {move.id} left changed pages unread"
        if not move.handed_over:
            continue
        # A source that failed before it could report has given no account of its pause. A commit
        # waits for that report; an abort does not.
        due_by = move.decided + RETURN * (move.outcome != "COMMITTED")
        faults = record.faults_in(move.closed, due_by)
        failed = any(move.source in fault.hosts and fault.do in OUTAGES for fault in faults)
        if failed and not (told.get("stats") or {}).get("pause_us"):
            continue
        due = ["source"] if move.guest.startswith("untracked") else []
        if story.drains[move.gang].last.get("verify_full"):
            due = ["source", "destination"]
        for end in (end for end in due if not pause.get(end, {}).get("read_all")):
            yield 48, move.decided, f"the {end} of {move.guest} did not read all in {move.id}"


def sources_check_afterwards(record, story):
    for move, told in last_told(story):
        if move.outcome == "COMMITTED" and told["source_check"] != "CHECKED":
            faults = record.faults_in(move.closed - RETURN, move.decided)
            if not any(move.source in fault.hosts for fault in faults):
                yield 49, move.decided, f"{move.id} was committed with no check by its source"


def bases_are_there_and_allowed(record, story):
    tried = set()
    for move, told in sorted(last_told(story), key=lambda pair: pair[0].opened):
        pages = (told.get("stats") or {}).get("pages") or {}
        if int(pages.get("lacked_bases", 0)) and undisturbed(record, story.drains[move.gang]):
            yield 18, move.decided, f"with no fault, {move.id} sent pages in vain"
        first = (move.gang, move.guest) not in tried
        tried.add((move.gang, move.guest))
        # A later try may use the pages of the first.
        if first and int(pages.get("shared_bases", 0)) and move.guest.startswith("isolated-alone"):
            yield 21, move.decided, f"{move.guest} was compressed against others' pages"


RULES = (
    commits_wait_for_a_sync,
    lists_tell_of_uncommitted_moves,
    moves_of_a_guest_take_turns,
    pauses_read_what_they_must,
    sources_check_afterwards,
    bases_are_there_and_allowed,
)
