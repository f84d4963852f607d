"""Sixteen clients of HTTP/1.1 keep their connections open and send requests, during `restart --rolling`.

With --proxy they go through nginx, which keeps its own connections open. The control has a new connection for each request.
"""

import collections
import http.client
import sys
import threading
from pathlib import Path

import lab

PROXIED = "--proxy" in sys.argv
RUN = "/v1/workflows/greeter/greet/visit"


def case():
    cluster = lab.Cluster("hello").up()
    cluster.ask("PUT", RUN, "Ada")
    if PROXIED:
        lab.nginx(cluster.hosts, *([] if lab.CONTROL else ["keepalive 32;", 'proxy_http_version 1.1; proxy_set_header Connection "";']))
    outcomes, is_over = [], threading.Event()

    def client(host):
        connection = http.client.HTTPConnection(host, timeout=30)
        while not is_over.is_set():
            try:
                connection.request("POST", RUN + "/cancel", headers={"Authorization": "Bearer " + cluster.token})
                outcomes.append(lab.read(connection.getresponse())[0])
            except (OSError, http.client.HTTPException) as error:
                outcomes.append(type(error).__name__)
                connection.close()
            if lab.CONTROL and not PROXIED:
                connection.close()

    clients = [threading.Thread(target=client, args=[lab.PROXY if PROXIED else cluster.hosts[it % 3]], daemon=True) for it in range(16)]
    for it in clients:
        it.start()
    for _ in range(8):
        cluster.command("restart", "--rolling")
        if set(outcomes) - {200, 503}:
            break
    is_over.set()
    for it in clients:
        it.join()
    if PROXIED:
        lab.say(Path(lab.path("nginx.log")).read_text()[:800])
    return set(outcomes) == {200}, "200 for every request", dict(collections.Counter(outcomes))


lab.main(case)
