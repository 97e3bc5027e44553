"""The list of rules. The numbers are those of promises.md."""

from typing import Callable, NamedTuple


class Rule(NamedTuple):
    promises: list
    breaches: Callable  # Yields a line for each that it finds in the evidence.
    only: str | None = None  # The one load whose record has what it needs.


# These have no function. A run waits for what they promise, and only a Wait that fails breaks them.
WAITED = {
    "heals": "D60 D61 D101",
    "clones_are_dismissed": "D116",
    "changes_finish": "D78 D84",
    "no_zone_has_a_majority": "D130",
    "no_crash": "B8 D71 D99",
    "daemons_hear_of_lists": "D174",
    "daemons_hold_tenures": "D37",
    "only_runs_set": "D42",
    "drained_can_stop": "D150",
    "drained_keep_places": "D151",
    "library_is_served": "D48 D49 D50 D121",
    "bad_disks_hide_nothing": "D64 D65 D89 D90",
    "named_after_a_loss": "D10 D25",
    "asks_the_operator": "D115",
    "backups_succeed": "D86 D87",
    "changes_happen_once": "D5 D78",
    "roles_hold": "D92 D93",
    "floods_are_pushed_back": "D96",
    "cold_start_is_shared": "D39",
}
RULES = {name: Rule(promises.split(), lambda ev: ()) for name, promises in WAITED.items()}
# These rules assume that programs get their turn on a processor. All others hold on any machine.
TIMED = set(
    """deadline_brings_answers answered calls_return has_its_turn progress heals changes_finish failover_reaches watch_keeps_up
    names_the_living healthy_keep_shards home_by_64ths library_is_served bad_disks_hide_nothing backups_succeed
    daemons_hold_tenures named_after_a_loss drained_can_stop clones_are_dismissed good_paths_pass hand_overs_ask_first
    late_releases_move_nothing releases_end_the_wait later_requests_count daemons_hear_of_lists""".split()
)


def rule(promises, only=None):
    def register(function):
        assert function.__name__ not in RULES
        RULES[function.__name__] = Rule(promises.split(), function, only)
        return function

    return register
