"""Streams' example, and their wrong uses. The conformance suite has the rest."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tidewater import Flow, Service, View

EXAMPLES = Path(__file__).parents[1] / "examples"


def test_the_story_example_voids_its_first_try_and_tells_the_second() -> None:
    environment = os.environ | {"PATH": os.pathsep.join([os.environ["TIDEWATER_BIN"], os.environ["PATH"]])}
    printed = subprocess.check_output([sys.executable, EXAMPLES / "story.py"], text=True, env=environment)
    assert [line.strip() for line in printed.splitlines() if line.startswith("Once")] == [
        "Once Ada sailed ... that try has failed, so forget its words.",
        "Once Ada sailed out with the tide. (The end.)",
    ]


def test_a_view_among_a_workflows_streams_is_refused_with_what_to_write() -> None:
    async def wait(_: Flow) -> None: ...

    with pytest.raises(TypeError, match=r"Give it a `Stream\("):
        Service("writer").workflow(streams=[View("words")])(wait)  # type: ignore[list-item]
