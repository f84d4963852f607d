"""Processes, waiting, HTTP and the network. Relative paths are in the story's own folder."""

import contextlib
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from pathlib import Path


class NotSetUp(Exception):
    """The story did not get as far as the promise."""


def program(name):
    return Path(os.environ["TIDEWATER_BIN"]) / name


def within(seconds, condition):
    """The condition's first true value, or its last."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def need(what, condition, seconds=60):
    if not (found := within(seconds, condition)):
        raise NotSetUp(f"waited in vain for {what}")
    return found


def each(function, items, at_once=None):
    items = list(items)
    with ThreadPoolExecutor(at_once or len(items)) as pool:
        return list(pool.map(function, items))


def steadily(rate, count, function):
    """Calls the function with 0, 1, 2 and so on, at this rate however long each call takes."""
    began, calls = time.monotonic(), []
    with ThreadPoolExecutor(count) as pool:
        for number in range(count):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            calls.append(pool.submit(function, number))
    return [it.result() for it in calls]


def spawn(name, *command, **environment):
    """Starts a process in a session of its own, with its output in NAME.out."""
    with open(f"{name}.out", "a") as output:
        options = dict(stdout=output, stderr=output, start_new_session=True, env={**os.environ, **environment})
        return subprocess.Popen([str(it) for it in command], **options)


def end(*processes):
    """Ends these and all that they started, at one moment, as a loss of power would."""
    sessions = {it.pid for it in processes}

    def send(number):
        members = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(pid) in sessions:
                    members.append(pid)
                    os.kill(pid, number)
        return members

    send(signal.SIGSTOP)
    send(signal.SIGKILL)
    for process in processes:
        process.wait()
    need("killed processes to end", lambda: not send(signal.SIGKILL))


def last_words(done):
    return f"exit {done.returncode}: " + "".join((done.stdout + done.stderr).strip().splitlines()[-1:])


def ask(method, address, path, body=None, headers={}, timeout=8):
    """The status, which is 0 if no answer comes, and the body: as JSON if it is that, or else as text."""
    with contextlib.closing(HTTPConnection(address.removeprefix("http://"), timeout=timeout)) as connection:
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            answer = connection.getresponse()
            text = answer.read().decode()
        except (OSError, HTTPException):
            return 0, {}
    try:
        return answer.status, json.loads(text)
    except ValueError:
        return answer.status, text


def cut(left, right):
    """Drops every packet between these two lists of hosts, for good."""
    left, right = ("{ " + ", ".join(it) + " }" for it in (left, right))
    drops = f"ip saddr {left} ip daddr {right} drop; ip saddr {right} ip daddr {left} drop;"
    rules = f"table ip cut {{ chain input {{ type filter hook input priority 0; {drops} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
