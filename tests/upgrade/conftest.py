import pytest

pytest.register_assert_rewrite("releases")

from releases import Machines  # noqa: E402


@pytest.fixture
def make_machines(make_pod, tmp_path):
    """Takes the flags of `tenure up`."""
    return lambda **flags: Machines(make_pod, tmp_path / "machines", flags)


@pytest.fixture
def machines(make_machines):
    return make_machines()
