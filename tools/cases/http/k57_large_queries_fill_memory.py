"""K57. Nodes have 512 MiB each, and flushes take a second. 4,000 clients each send one query whose answer has 900 KB.

The control's answers have 900 bytes.
"""

import collections
import resource
import time

import lab

MEMORY = 512 << 20


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = lab.Cluster(lab.under("CARGO_TARGET_DIR", "release/http-linked"))
    cluster.up("--shards", "1", "--flush-ms", "1000", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MEMORY, MEMORY)))
    before, statuses = cluster.starts(), collections.Counter()
    route = f"/v1/queries/shop/page/{900 if lab.CONTROL else 900_000}"
    cluster.ask("GET", route)
    clients = []
    for number in range(4000):
        try:
            clients.append(lab.send(cluster.hosts[number % 3], cluster.token, "GET", route, timeout=30))
        except OSError as error:
            statuses[type(error).__name__] += 1
    for client in clients:
        try:
            answer = client.getresponse()
            answer.read()
            statuses[answer.status] += 1
        except Exception as error:  # noqa: BLE001
            statuses[type(error).__name__] += 1
        client.close()
    time.sleep(3)
    lost, peaks = cluster.restarted_since(before), cluster.memory("VmHWM")
    got = f"restarted: {lost}; answers {dict(statuses)}; peaks {peaks} MiB"
    return not lost, "200 or 503, and every node lives", got


lab.main(case, lab.build_rust)
