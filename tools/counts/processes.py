"""Starting the programs of a measurement, and waiting for them."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator


@contextlib.contextmanager
def running(*command: object, **variables: str) -> Iterator[subprocess.Popen[bytes]]:
    words, environment = list(map(str, command)), os.environ | variables
    with subprocess.Popen(words, env=environment, stdout=subprocess.DEVNULL, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def wait_until(is_so: Callable[[], bool], process: subprocess.Popen[bytes]) -> None:
    while not is_so():
        if process.poll() is not None:
            sys.exit(f"{process.args!r} has ended too soon")
        time.sleep(0.05)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"
