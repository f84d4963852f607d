"""Random workflows, whose results come in random orders, with a replay at each decision.

The code publishes every value that it reads. No such value may be dropped, and any other must be dropped or named.
"""

import contextlib
import json
import os
import random
import re

import pytest

from harness.programs import COMMANDS
from harness.scripts import SIGNAL, add, seq
from harness.stand_in import StandIn

SEEDS = range(*map(int, os.environ.get("TIDEWATER_WORKFLOW_SEEDS", "0..600").split("..")))
REFUSAL = {"kind": "terminal", "reason": "no"}
# Code that reads a result which it has given up pauses its run.
GIVEN_UP = "was given up|has lost a race|has lost another|CancelledError"


@pytest.fixture(scope="module", params=COMMANDS)
def deployed(request, tmp_path_factory):
    with contextlib.closing(StandIn(request.param, tmp_path_factory.mktemp("stand-in"))) as node:
        node.shares_waits = request.param != "rust"
        yield node


class Scripts:
    def __init__(self, dice, shared):
        self.dice, self.shared = dice, shared

    def wait(self, depth, *, is_bare=False):
        kinds = ["call", "signal"] + ["shared"] * bool(self.shared and not is_bare)
        if depth:
            kinds += ["join", "join", "limit", "traced"] + ["code"] * (not is_bare)
        match self.dice.choice(kinds):
            case "call":
                return add("key")
            case "signal":
                return SIGNAL
            case "shared":
                return ["shared", self.dice.randrange(self.shared)]
            case "join":
                return ["join", *(self.wait(depth - 1, is_bare=is_bare) for _ in range(2))]
            case "code":
                return self.code(depth - 1)
            case kind:
                return [kind, self.wait(depth - 1, is_bare=is_bare)]

    def code(self, depth):
        match self.dice.choice(["read", "first", "seq", "seq", "abandon", "timeout"]) if depth else "read":
            case "read":
                return ["read", self.wait(depth + 1 if depth else 0)]
            case "first":
                return ["first", self.wait(depth - 1), self.wait(depth - 1)]
            case "timeout":
                return ["timeout", 1000, self.code(depth - 1)]
            case kind:
                return [kind, ["catch", self.code(depth - 1)], self.code(depth - 1)]

    def whole(self):
        shared = [self.wait(1, is_bare=True) for _ in range(self.shared)]
        return seq(*[["share", *shared]] * bool(shared), self.code(3))


def play(node, script, dice):
    """Gives the activations and their decisions, and whether the code has ended."""
    id, activations, decisions, waits = next(node.ids), [[1000, False, []]], [], {}

    def start(id):
        journaled = decisions[: len(activations) - 1]
        patches = [command[1] for commands in journaled for command in commands if command[0] == "patch"]
        return node.link.ask(id, ["start", "flows/script", "w", "1" * 32, script, patches, activations])

    kind, answer = start(id)
    while kind == "decision":
        decisions += answer
        replay = next(node.ids)
        assert start(replay) == ["decision", decisions]
        node.link.send(replay, ["forget"])
        for verb, number, *_ in answer[0]:
            if verb in ("return", "fail"):
                return activations, decisions, True
            if verb in ("chain", "signal", "sleep"):
                waits[number] = verb
            elif verb in ("drop", "lost"):
                waits.pop(number, None)
        results = []
        for number in dice.sample(sorted(waits), min(len(waits), dice.choice([1, 1, 2]))):
            fails = waits.pop(number) == "chain" and dice.random() < 0.2
            results.append([number, not fails, REFUSAL if fails else f"result {number}"])
        activations.append([1000, False, results])
        kind, answer = node.link.ask(id, ["activate", activations[-1]])
    assert re.search(GIVEN_UP, answer)
    return activations, decisions, False


def check(activations, decisions, has_ended):
    def numbers_of(*verbs):
        return {command[1] for commands in decisions for command in commands if command[0] in verbs}

    read = set(map(int, re.findall(r"result (\d+)", json.dumps(decisions))))
    assert not read & numbers_of("drop"), "a value that the code has read is undone, or given back"
    succeeded = {number for *_, results in activations for number, has_succeeded, _ in results if has_succeeded}
    hidden = (succeeded & numbers_of("chain", "signal")) - read - numbers_of("drop", "lost")
    assert not (has_ended and hidden), "a result is neither read, nor dropped, nor named"


def test_each_result_is_read_or_dropped_or_named_and_every_replay_fits(deployed):
    for seed in SEEDS:
        dice = random.Random(seed)
        script = Scripts(dice, dice.randrange(3) * deployed.shares_waits).whole()
        try:
            check(*play(deployed, script, dice))
        except AssertionError as error:
            error.add_note(f"seed {seed}: {json.dumps(script)}")
            raise
