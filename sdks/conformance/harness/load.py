"""Checkouts from several clients at once, whose every answer is checked against the state and the bank."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from .programs import Client, ClientError
from .scripts import add, charge, seq
from .waiting import eventually

_CLIENTS = 3


class Load:
    """Each checkout adds to its client's own total and to one that all share, and then charges a card."""

    def __init__(self, app):
        self._app, self._shared = app, app.name()
        self._confirmed = {app.name(): [] for _ in range(_CLIENTS)}
        self._is_over = threading.Event()
        self.closed = []
        """The checkouts that failed because a fault left their charge in doubt."""

    def __enter__(self):
        self._pool = ThreadPoolExecutor(_CLIENTS)
        self._clients = [self._pool.submit(self._buy, key) for key in self._confirmed]
        try:
            self.goes_on()
        except BaseException:
            self._is_over.set()
            raise
        return self

    def __exit__(self, error, *_):
        self._is_over.set()
        self._pool.shutdown()
        for client in self._clients:
            client.result()
        if not error:
            self._audit()

    def goes_on(self):
        """Waits until every client has had three more checkouts confirmed."""
        goals = [(ids, len(ids) + 3) for ids in self._confirmed.values()]
        eventually(lambda: all(len(ids) >= goal for ids, goal in goals) or any(it.done() for it in self._clients))

    def _buy(self, key):
        confirmed = self._confirmed[key]
        with contextlib.closing(Client(self._app.language, self._app.environment)) as client:
            while not self._is_over.is_set():
                self._app.outside.approve(id := self._app.name())
                try:
                    output = client.request("run", "flows/script", id, seq(add(key), add(self._shared), charge(id)))
                except ClientError as error:
                    if error.kind != "RunFailed" or error.detail["reason"] != "closed" or error.detail["in_doubt"]:
                        raise
                    self.closed.append(id)
                else:
                    assert (output[0], output[2]) == (len(confirmed) + 1, "approved"), (id, output)
                    confirmed.append(id)

    def _audit(self):
        app, confirmed = self._app, [id for ids in self._confirmed.values() for id in ids]
        totals = {key: len(ids) for key, ids in self._confirmed.items()} | {self._shared: len(confirmed)}
        assert {key: app.total(key) for key in totals} == totals
        assert all(len(app.outside.requests("charge", id)) == 1 for id in confirmed)
        assert all(len(app.outside.requests("charge", id)) <= 1 for id in self.closed)
        assert all(app.receipt(id) == "closed" for id in self.closed)
