"""Times one consumer on a backlog, with the ledger example on three nodes and an 8 ms flush. `run` fetches the broker.

    python measure.py ../../target/release/examples/ledger

Any other arguments go to `up`. The time is from the first commit to the last, and the balances are then checked.
"""

import contextlib
import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tidewater import Client, Service
from tidewater._local import started_by

from broker import Broker, wait_until

PARTITIONS = 4
PAY = Service.elsewhere("bank").workflow("pay", object, int)


def measure(broker: Broker, cluster: Path, workflow: str, events: int, accounts: int) -> str:
    topic = f"{workflow}-{accounts}"
    broker.create(topic, PARTITIONS)
    keys = (f"{topic}-{number % accounts}" for number in range(events))
    broker.send(topic, ((key, json.dumps({"account": key, "cents": 1}).encode()) for key in keys))
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with broker.consume(topic, f"bank/{workflow}", cluster) as consumer, Client(cluster) as client:
        wait_until(lambda: sum(broker.committed(topic, PARTITIONS)), "the first offset")
        began, first = time.monotonic(), sum(broker.committed(topic, PARTITIONS))
        wait_until(lambda: sum(broker.committed(topic, PARTITIONS)) == events, "the last offset")
        rate = (events - first) / (time.monotonic() - began)
        consumer.terminate()
        nothing = {"account": f"{topic}-{accounts - 1}", "cents": 0}
        wait_until(lambda: client.run(PAY, nothing) == events // accounts, "the last run")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return f"{rate:.0f} events a second, and {1e6 * cpu / events:.1f} µs of the consumer's CPU for each"


def main() -> None:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        broker, cluster = Broker(folder), folder / "cluster"
        stack.callback(broker.kill)
        command = [sys.argv[1], "up", "--dir", str(cluster), "--flush-ms", "8", *sys.argv[2:]]
        up = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(up.terminate)
        started_by(up, cluster)
        for workflow, events, accounts in ("pay", 300_000, 10_000), ("apply", 100_000, 10_000), ("apply", 30_000, 1):
            print(f"{workflow}, {accounts} keys:", measure(broker, cluster, workflow, events, accounts), flush=True)


if __name__ == "__main__":
    main()
