import shutil

import pytest
from harness import Server

import rangefs


@pytest.fixture
def lease_seconds():
    return 90


@pytest.fixture
def server(tmp_path, lease_seconds):
    started = Server(tmp_path / "data", lease_seconds)
    yield started
    started.kill()
    shutil.rmtree(started.data_directory)


@pytest.fixture
def client(server):
    with rangefs.Client(server.address, name="first") as connected:
        yield connected


@pytest.fixture
def other_client(server):
    with rangefs.Client([server.address], name="second") as connected:
        yield connected
