"""An `HttpClient`, 20 ms away, sends an approval to a frozen node, and then 3,000 small starts, which fill that node's socket.

The client closes the connection, and its next try gets 404. The transfer is then started, and the node wakes.
No packet is lost. The control has no other requests. `--near` has them, and no distance.
"""

import json
import subprocess
import sys
import time

import lab
import far

RUN = "/v1/workflows/bank/transfer/t1"
NET = "127.0.0." if "--near" in sys.argv else "10.9.0."


def case():
    cluster, _ = lab.Cluster("transfers").up(), far.Link()
    for name in "ada", "bob":
        cluster.ask("PUT", "/v1/workflows/bank/open/" + name, 5000)
    with open(lab.path("far.json"), "w") as file:
        json.dump({**cluster.info, "ingress": [url.replace("127.0.0.", NET) for url in cluster.info["ingress"]]}, file)
    program = lab.under("CARGO_TARGET_DIR", "release/http-busy_client")
    client = lab.spawn([program, file.name], "client.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def approve(others):
        print(others, file=client.stdin, flush=True)
        lab.say("the approval ->", outcome := client.stdout.readline().strip())
        lab.need(outcome.startswith("Err(NotFound"), outcome)

    approve(0)
    cluster.freeze(0)
    approve(0 if lab.CONTROL else 3000)
    time.sleep(1)
    sockets = subprocess.run(["ss", "-Htn", "dst", cluster.hosts[0].replace("127.0.0.", NET)], capture_output=True, text=True, check=False).stdout
    lab.say("the client's sockets:", [line.split()[:3] for line in sockets.splitlines()])
    cluster.ask("PUT", RUN + "?wait=false", {"from": "ada", "to": "bob", "amount": 2000}, done=(202,), node=1)
    cluster.wake(0)
    status, answer = cluster.clear("GET", RUN + "?wait=true", node=1)
    return status == 202, "the transfer waits, since its only approval got 404", answer


lab.main(case, lab.build_rust)
