"""The previous release restores Skylark with a list, and the cluster is upgraded. A listed checkout then finds its flight sold out.

In the control this release restores the same backup with the same list.
"""

import json

import lab

ORDER = {"traveler": "ada", "card": "visa-1", "flight": "f", "seats": 1}
GATEWAY = ["--gateway", "http://127.0.0.1:9100", "--shards", "1"]


def case():
    lab.spawn([lab.program("skylark"), "gateway", "--listen", "127.0.0.1:9100", "--log", lab.path("gateway")], "gateway.log")
    old = lab.Cluster("old", "skylark", old=True).up(*GATEWAY)
    old.ask("PUT", "/v1/flights/f", {"capacity": 1, "price": 100})
    old.backup()
    lab.need(old.ask("PUT", "/v1/checkouts/ada", ORDER)["status"] == "confirmed", "the first checkout")
    old.lose()

    calls = [it for it in map(json.loads, open(lab.path("gateway"))) if it["kind"] == "charge"]  # noqa: SIM115
    lines = [
        {"id": it["checkout"], "effect": "payment/charge", "input": {name: it["body"][name] for name in ("card", "amount", "flight")}}
        for it in calls
    ]
    new = lab.Cluster("new", "skylark", old=not lab.CONTROL)
    new.restore({"checkout/checkout": lines})
    new.up(*GATEWAY).stop()
    new = lab.Cluster("new", "skylark").up(*GATEWAY)
    lab.need(new.ask("PUT", "/v1/checkouts/bob", {**ORDER, "traveler": "bob"})["status"] == "confirmed", "the last seat")
    answer = new.ask("PUT", "/v1/checkouts/ada", ORDER)
    return answer["status"] == "in_doubt", "the charged checkout ends `in_doubt`", answer


lab.main(case, with_worker=False)
