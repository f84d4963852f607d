"""An `HttpClient` deletes a schedule and puts a new one, while it cannot reach its first ingress for three seconds.

Both calls succeed. The client's own kernel then delivers the try of `delete` that the client had given up, a round trip
ahead of its hang-up. The control has the same distant client, and no cut.
"""

import json
import subprocess
import time

import lab
import far

SCHEDULE = "/v1/schedules/greeter/greet/nightly"


def case():
    cluster, link = lab.Cluster("hello").up(), far.Link()
    with open(lab.path("far.json"), "w") as file:
        json.dump({**cluster.info, "ingress": [url.replace("127.0.0.", "10.9.0.") for url in cluster.info["ingress"]]}, file)
    program = lab.under("CARGO_TARGET_DIR", "release/http-schedule_client")
    client = lab.spawn([program, file.name], "client.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(command):
        print(command, file=client.stdin, flush=True)
        lab.say(command, "->", outcome := client.stdout.readline().strip())
        lab.need(outcome == "Ok(())", command)

    call("old")
    if not lab.CONTROL:
        link.cut.add(int(cluster.hosts[0].split(":")[1]))
    call("delete")
    call("new")
    lab.need(cluster.ask("GET", SCHEDULE)["input"] == "new", "the new schedule")
    time.sleep(0.5)
    link.cut.clear()
    time.sleep(10)
    status, answer = cluster.clear("GET", SCHEDULE)
    return status == 200, "the schedule that was put last stands", f"{status} {answer.get('input') or answer['detail']}"


lab.main(case, lab.build_rust)
