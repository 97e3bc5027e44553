"""The rules. Each reads only the record. A breach that a listed limit explains is still a breach."""

import pkgutil
from importlib import import_module

from rules.evidence import Evidence
from rules.registry import RULES

for module in pkgutil.iter_modules(__path__):
    import_module(f"rules.{module.name}")


def judge(record):
    """By rule, its breaches; and how many cases each looked at."""
    assert {wait.rule for wait in record.waits} <= set(RULES)
    ev, breaches = Evidence(record), {}
    for name, (_, function, only) in RULES.items():
        breaches[name] = list(ev.failed_waits(name))
        if only in (None, record.load):
            breaches[name] += function(ev)
    return breaches, ev.checked


def broken(record):
    """The breaches of each rule that has any."""
    return {name: lines for name, lines in judge(record)[0].items() if lines}
