"""Judges the records in a folder, and prints a verdict on each promise."""

import gzip
import json
import re
from collections import Counter, defaultdict
from pathlib import Path

from independent import record as campaign_record
from independent import rules as campaign_rules
from independent.rules import records

from . import known, occasions, rules
from .story import SILENT, Story

LIST = Path(__file__).resolve().parents[1] / "PROMISE-LIST.md"
SHOWN = 3  # objections to one promise in one record
RECOVERY = 30  # seconds after a fault in which an objection breaks B1 too
ONLY_TIME = {"A4", "A8", "A10", "B5", "C4", "C9", "E5", "E15"}  # B1 is about wrong answers


def promises():
    """Each promise's number, and the numbers of the rules in PROMISES.md that cover it."""
    rows = re.findall(r"(?m)^\| ([A-Z]\d+) \|.*\| ([^|]*) \|$", LIST.read_text())
    numbers = lambda cell: re.findall(r"\d+", re.sub(r"\(.*?\)", "", cell))
    return {promise: set(map(int, numbers(cell))) for promise, cell in rows}


def read_record(file):
    """Returns its occasions, its objections as (promises, text), and the recorder's failures."""
    with gzip.open(file) as text:
        story = Story(json.load(text))
    objections = []
    for at, numbers, theme, text in rules.check(story):
        numbers = numbers.split()
        if story.struck(at - RECOVERY, at, kinds=SILENT) and not ONLY_TIME & set(numbers):
            numbers.append("B1")
        objections.append((numbers, f"at {at:.2f} in {theme}: {text}"))
    return occasions.in_record(story), objections, sorted(set(story.r["mishaps"]))


def read_campaign(folder):
    record, covered = campaign_record.load(folder), promises()
    objections = [
        ([p for p in covered if violation.promise in covered[p]], f"rule {str(violation)[8:]}")
        for violation in campaign_rules.check(record, (*campaign_rules.MODULES, records))
    ]
    return occasions.in_campaign(record), objections, []


def verdict(promise, seen, broken_in, defects):
    needs, _, part = occasions.NEEDS.get(promise, "").partition("; ")
    missing = [need for need in needs.split() if not seen[need]]
    if not needs or missing:
        own = "not exercised", f"no {', '.join(missing)}" if needs else "no rule"
    else:
        own = "held", ", ".join(f"{seen[n]} {n}" for n in needs.split()) + f"; {part}" * bool(part)
    scripts = f"open: {defects[0]}" if defects else ""
    scripts += f" and {len(defects) - 1} more" * (len(defects) > 1)
    if broken_in:
        return "broken", "; ".join(filter(None, [f"in {', '.join(sorted(broken_in))}", scripts]))
    return ("broken (script)", f"{scripts}; in these records {own[0]}") if defects else own


def judge(folder):
    seen, broken_in, failures, objected = Counter(), defaultdict(set), [], False
    names = {path.name.partition(".")[0] for path in folder.iterdir()}
    for name in sorted(names):
        log = folder / f"{name}.log"
        if log.exists() and "Traceback" in log.read_text():
            failures.append(f"{name} ended early: see {log}")
        try:
            if (folder / name).is_dir():
                found, objections, mishaps = read_campaign(folder / name)
            else:
                found, objections, mishaps = read_record(folder / f"{name}.gz")
        except Exception as error:  # the other records are still worth judging
            failures.append(f"{name} cannot be judged: {error!r}")
            continue
        seen.update(found)
        failures += [f"{name}: {mishap}" for mishap in mishaps[:SHOWN]]
        objected |= bool(objections)
        print(f"{name}: {len(objections)} objections")
        shown = Counter()
        for numbers, text in objections:
            shown[key := " ".join(numbers)] += 1
            if shown[key] <= SHOWN:
                print(f"  {key}: {text}")
            for promise in numbers:
                broken_in[promise].add(name)
        for key in (key for key in shown if shown[key] > SHOWN):
            print(f"  {key}: and {shown[key] - SHOWN} more")

    defects = defaultdict(list)
    for script, numbers in known.open_defects():
        if not numbers:
            print(f"{script} is open, and does not say which promises it breaks")
        for promise in numbers:
            defects[promise].append(script)
    counts = Counter()
    print()
    for promise in promises():
        word, why = verdict(promise, seen, broken_in[promise], defects[promise])
        counts[word] += 1
        print(f"{promise:4} {word:16} {why}")
    totals = {
        "requests": seen["requests"],
        "drains": seen["all-drains"],
        "faults": seen["faults"],
        "commits": seen["commits"] + seen["domain-commits"],
    }
    print("\n" + ", ".join(f"{n + seen[f'campaign-{what}']} {what}" for what, n in totals.items()))
    print(", ".join(f"{count} {word}" for word, count in counts.most_common()))
    for failure in failures:
        print(f"FAILED RUN: {failure}")
    return 1 if objected else 2 if failures or not names else 0
