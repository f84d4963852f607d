"""A crash loses results that were passed on. All work that used them is discarded, and nothing outside sees it."""

import itertools

from harness.app import Run
from harness.scripts import call, chain, seq
from harness.waiting import eventually

# Six machines make two copysets, so that one can lose its memory while the other goes on.
FLAGS = {"--machines": "6", "--flush-ms": "200", "--election-ms": "1500"}


class Raffle:
    """Draws a ticket, which differs in each execution. Two other keys store it, and then the outside is sent it."""

    def __init__(self, app, tickets):
        self.app, self.run, self.drawn = app, Run(app, app.name()), []
        self.keys = self.drum, _, self.witness = [app.name() for _ in range(3)]
        self.told = app.name()
        self._tickets = tickets
        steps = zip(["store/ask", "store/add", "store/ask"], self.keys, strict=True)
        self.script = seq(["tell", self.told, chain(None, *steps)], call("bank/send", self.told, self.told))
        for key in self.witness, self.told:
            app.outside.answer("ask", key, lambda ticket: ticket)
        app.outside.answer("send", self.told, lambda _: len(self.drawn))

    def release(self):
        def draw(_):
            self.drawn.append(next(self._tickets))
            return self.drawn[-1]

        self.app.outside.answer("ask", self.drum, draw)

    def tickets_seen_by_the_workflow(self):
        return list(dict.fromkeys(self.app.outside.requests("ask", self.told)))


def crash_during_raffles(app, tickets):
    """Returns whether some run's home survived, and rewound code that had been given a lost ticket."""
    raffles = [Raffle(app, tickets) for _ in range(16)]
    app.run(["all", *[["spawn", it.run.id, it.script] for it in raffles]])
    [coordinator] = app.cluster.shards("coordinator")
    copysets = [set(shard["replicas"]) for shard in app.cluster.shards("store")]
    # The coordinator keeps its majority.
    victims = min(copysets, key=lambda nodes: len(nodes.intersection(coordinator["replicas"])))
    for raffle in raffles:
        app.outside.wait_for("ask", raffle.drum)
    for raffle in raffles:
        raffle.release()
    eventually(lambda: all(it.tickets_seen_by_the_workflow() for it in raffles))
    app.cluster.crash(*victims)

    has_rewound = False
    for raffle in raffles:
        status = raffle.run.ended()
        ticket, draws_before_the_call = status.output
        assert [app.total(key) for key in (*raffle.keys, raffle.told)] == [ticket] * 4
        assert len(set(app.outside.requests("send", raffle.told))) == 1
        assert ticket in raffle.drawn[:draws_before_the_call]
        history = raffle.run.history()
        assert (history.output, history.events) == (status.output, ["rollback"] * status.rollbacks)
        assert [outcome for _, outcome, *_ in history.steps] == ["succeeded"] * 5
        has_rewound |= status.rollbacks > 0 and raffle.tickets_seen_by_the_workflow()[0] != ticket
    return has_rewound


def test_work_that_used_a_lost_result_is_discarded_and_done_again(app):
    # On a stalled host a flush may end before the kill. Such a round is checked too, but proves no rollback.
    tickets = itertools.count(1)
    assert any(crash_during_raffles(app, tickets) for _ in range(10))
