"""The promises as rules. A rule takes a Record, and yields (held, what to say if not) for each case that it checks."""

import inspect

from . import api, copies, drains, gate, guests, haste, migrations

RULES = {
    name: rule
    for module in (gate, copies, haste, guests, migrations, drains, api)
    for name, rule in vars(module).items()
    if inspect.isgeneratorfunction(rule) and not name.startswith("_")
}


def judge(record):
    """For each rule, how many cases it checked, and those that broke it."""
    cases = {name: list(rule(record)) for name, rule in RULES.items()}
    return {
        name: {"checked": len(found), "violations": [message for held, message in found if not held]}
        for name, found in cases.items()
    }
