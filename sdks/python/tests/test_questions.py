"""Questions' example, and their wrong uses. The conformance suite has the rest."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tidewater import Flow, Service, Signal

EXAMPLES = Path(__file__).parents[1] / "examples"


def test_the_auction_example_refuses_replies_repeats_its_reply_and_ends() -> None:
    environment = os.environ | {"PATH": os.pathsep.join([os.environ["TIDEWATER_BIN"], os.environ["PATH"]])}
    printed = subprocess.check_output([sys.executable, EXAMPLES / "auction.py"], text=True, env=environment)
    assert [line.partition(") ")[2] for line in printed.splitlines() if line.startswith("Bid")] == [
        "refused: bid at least 300",
        "refused: that is beyond your credit",
        "sold, and your credit is 600",
        "sold, and your credit is 600",
        "ended: the workflow has ended without taking the question",
    ]


def test_a_signal_among_a_workflows_questions_is_refused_with_what_to_write() -> None:
    async def wait(_: Flow) -> None: ...

    with pytest.raises(TypeError, match=r"Give it a `Question\("):
        Service("house").workflow(questions=[Signal("bid")])(wait)  # type: ignore[list-item]
