"""A stand-in for a model server. Like a real one it is slow, and may score one text differently each time."""

import argparse
import contextlib
import json
import random
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class ModelServer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port: int, seconds: float) -> None:
        super().__init__(("127.0.0.1", port), _Request)
        self.seconds = seconds

    def judge(self, text: str) -> dict[str, object]:
        time.sleep(self.seconds)
        return {"is_spam": "buy now" in text.lower(), "score": random.randint(0, 100)}


class _Request(BaseHTTPRequestHandler):
    server: ModelServer

    def do_POST(self) -> None:
        # A worker that is killed hangs up, perhaps in the middle of its request.
        with contextlib.suppress(ConnectionError, json.JSONDecodeError):
            verdict = self.server.judge(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"])
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(verdict).encode())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8500)
    parser.add_argument("--seconds", type=float, default=2, help="how long each answer takes")
    options = parser.parse_args()
    ModelServer(options.port, options.seconds).serve_forever()
