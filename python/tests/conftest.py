"""A new sandbox of real processes for each test file, so that the sequence of the files affects no result."""

import re
import shutil
from contextlib import ExitStack

import pytest
from support import Sandbox

from vireo import Client, Limits

MAX_WARNINGS_PER_LOG = 5


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Adds the last warnings and errors in the logs of a failed test's sandboxes to its report."""
    report = yield
    if report.failed:
        fixtures = item.funcargs.values()
        directories = {value.directory for value in fixtures if isinstance(value, Sandbox)}
        directories |= {item.funcargs["tmp_path"]} if "tmp_path" in item.funcargs else set()
        for path in sorted(path for directory in directories for path in directory.rglob("node.log")):
            if warnings := re.findall(
                r".*(?:WARN|ERROR|error:|panicked).*", path.read_text(errors="replace")
            ):
                report.sections.append((str(path), "\n".join(warnings[-MAX_WARNINGS_PER_LOG:])))
    return report


@pytest.fixture(scope="module")
def sandbox(tmp_path_factory):
    sandbox = Sandbox(tmp_path_factory.mktemp("sandbox"))
    try:
        sandbox.first_output = sandbox.start_network()
        yield sandbox
    finally:
        sandbox.run_vireo("network", "down", "--directory", sandbox.directory)
        shutil.rmtree(sandbox.directory)


@pytest.fixture
def connect(sandbox):
    """Returns a function that returns the client of a member."""
    with ExitStack() as clients:
        yield lambda member_id: clients.enter_context(Client.from_network(sandbox.directory, member_id))


@pytest.fixture
def client(connect):
    return connect("client-1")


@pytest.fixture
def dealer(connect):
    """A dealer that answers only when the test does."""
    dealer = connect("dealer-2")
    yield dealer
    dealer.set_limits(Limits())
    dealer.set_kill_switch(is_on=False)


@pytest.fixture
def order_id(request):
    return request.node.name
