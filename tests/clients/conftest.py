import c_link
import pytest
import tenure


@pytest.fixture
def client(pod):
    with tenure.Client.for_dir(pod.dir) as opened:
        yield opened


@pytest.fixture(scope="module")
def c_library(tmp_path_factory):
    return c_link.load(tmp_path_factory.mktemp("c"))
