"""Every rule is shown to be able to fail, by one of the records in doctored/."""

from doctored.test_audit_records import DOCTORED
from doctored.test_soak_records import DOCTORS
from rules import RULES


def test_every_rule_is_tried():
    """No record can break `nobody_is_fenced_out` alone, so it has a test of its own."""
    assert {*DOCTORED, *(name for name, _, _ in DOCTORS), "nobody_is_fenced_out"} == set(RULES)
