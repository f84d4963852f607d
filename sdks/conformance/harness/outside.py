"""A mock of an external system. A request is one line, `[verb, name, detail]`, and waits until a case has an answer."""

import contextlib
import json
import socketserver
import threading
from collections import defaultdict

from .waiting import eventually

HANG_UP = object()
"""In place of an answer: the request has arrived, and its sender cannot know that."""


class Outside(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Request)
        self.port = self.server_address[1]
        self._changed = threading.Condition()
        self._answers = {}
        self._details = defaultdict(list)
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()

    def answer(self, verb, name, *answers):
        """Gives such requests these answers in turn, and the last from then on. A function is given the detail."""
        with self._changed:
            self._answers[verb, name] = list(answers)
            self._changed.notify_all()

    def approve(self, name):
        """Acts as a sound bank: it approves this charge, unless a `resolve` has come first and closed it."""
        book = {}
        self.answer("charge", name, lambda _: book.setdefault(name, "approved"))
        self.answer("resolve", name, lambda _: book.setdefault(name, "closed"))

    def requests(self, verb, name):
        """The detail of each such request that has arrived."""
        with self._changed:
            return list(self._details[verb, name])

    def wait_for(self, verb, name, count=1):
        return eventually(lambda: self.requests(verb, name), lambda details: len(details) >= count)

    def take(self, verb, name, detail):
        with self._changed:
            self._details[verb, name].append(detail)
            answers = self._changed.wait_for(lambda: self._answers.get((verb, name)))
            answer = answers.pop(0) if len(answers) > 1 else answers[0]
            return answer(detail) if callable(answer) else answer


class _Request(socketserver.StreamRequestHandler):
    def handle(self):
        # The worker may be killed, or give the request up, at any moment.
        with contextlib.suppress(ConnectionError):
            if (line := self.rfile.readline()) and (answer := self.server.take(*json.loads(line))) is not HANG_UP:
                self.wfile.write(json.dumps(answer).encode())
