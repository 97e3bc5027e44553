"""Judges a record, and prints what it finds."""

from collections import Counter, defaultdict

import rules
from record import SOAK
from rules.registry import TIMED


def report(record, safety=False):
    """Returns whether a rule is broken. With `safety` the timed rules are printed and not judged."""
    breaches, checked = rules.judge(record)
    for name in sorted(TIMED) if safety else ():
        if breaches[name]:
            print(f"not judged: {name} (1 of {len(breaches[name])}): {breaches[name][0]}")
        breaches[name], checked[name] = [], 0
    print_breaches(breaches)
    if record.load == SOAK:  # The numbers of a rule's promises go by what the soak tries.
        print_verdicts(breaches, checked)
    print("cases: " + ", ".join(f"{name} {checked[name]}" for name in rules.RULES))
    print_totals(record)
    return any(breaches.values())


def print_breaches(breaches):
    for name, found in breaches.items():
        kinds = defaultdict(list)  # By a short prefix, so that one known kind hides no other.
        for line in found:
            kinds[line.split(": ")[0] if ": " in line[:10] else ""].append(line)
        for lines in kinds.values():
            print(*(f"BREACH {name} (1 of {len(lines)}): {line}" for line in lines[:3]), sep="\n")


def print_verdicts(breaches, checked):
    verdicts, rows = defaultdict(list), defaultdict(list)
    for name, rule in rules.RULES.items():
        for promise in rule.promises:
            verdicts[promise].append(name)
    for promise, names in sorted(verdicts.items(), key=lambda item: (item[0][0], int(item[0][1:]))):
        if broken := [name for name in names if breaches[name]]:
            rows["BROKEN"].append(f"{promise}({','.join(broken)})")
        else:
            rows["held" if any(checked[name] for name in names) else "no case"].append(promise)
    for verdict in "held", "no case", "BROKEN":
        print(f"{verdict}: {' '.join(rows[verdict]) or 'none'}")


def print_totals(record):
    faults = Counter(harm.how for harm in record.harms)
    print("faults: " + ", ".join(f"{how} {count}" for how, count in sorted(faults.items())))
    print(
        f"totals: {len(record.calls)} calls, {sum(len(call.answers) for call in record.calls)} answers, "
        f"{len(record.streams)} watches, {sum(len(stream.news) for stream in record.streams)} messages, "
        f"{faults.total() - faults['stall']} faults"
    )
