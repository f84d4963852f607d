"""One node's clock is two hours ahead. Another node takes `tokens revoke --after-s 3600`.

It needs libfaketime. In the control that clock is right.
"""

import glob
import json
import os
import signal
import urllib.error
import urllib.request

import lab


def greet(url, token):
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    request = urllib.request.Request(url + "/v1/workflows/greeter/greet/1", json.dumps("Ada").encode(), headers, method="PUT")
    try:
        status = lab.OPENER.open(request, timeout=12).status
    except urllib.error.HTTPError as refusal:
        status = refusal.code
    except OSError:
        return None
    return None if status in (202, 503) else status


def case():
    cluster = lab.Cluster("cluster", "hello").up("--no-restart")
    node, library = cluster.info["nodes"][1], glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    os.kill(node["pid"], signal.SIGKILL)
    lab.until(lambda: not os.path.exists(f"/proc/{node['pid']}"), "the node's end")
    clock = {"FAKETIME": "+0" if lab.CONTROL else "+2h", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    lab.spawn(node["command"], "node.log", env={**os.environ, "LD_PRELOAD": library, **clock})
    token = cluster.settle().ask("POST", "/v1/cluster/tokens", {"client": "front"})["token"]

    def statuses():
        return [lab.until(lambda url=url: greet(url, token), "a clear answer") for url in cluster.info["ingress"]]

    lab.need(statuses() == [200] * 3, "the token is valid at first")
    lab.until(lambda: not cluster.ask("POST", "/v1/cluster/tokens/revoke", {"client": "front", "after_s": 3600})["silent"], "all nodes")
    got = statuses()
    return got == [200] * 3, "200 at every ingress, at the start of an overlap of an hour", got


lab.main(case, with_worker=False)
