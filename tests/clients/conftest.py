import pytest
import tenure


@pytest.fixture
def client(pod):
    with tenure.Client.for_dir(pod.dir) as opened:
        yield opened
