"""After a restore, the operator asks whether one listed id has had no run since: `--label restore:unmatched --id ada`.

The control asks by the label alone.
"""

import json

import lab


def case() -> tuple[bool, object, object]:
    old, new = lab.Cluster("old", "skylark").up("--shards", "1"), lab.Cluster("new", "skylark")
    old.backup()
    old.stop()
    new.restore({"checkout/checkout": [{"id": "ada", "effect": "payment/charge", "input": {"amount": 100}}]})
    by_id = [] if lab.CONTROL else ["--id", "ada"]
    words = new.up().settle().command("workflows", "list", "--json", "--label", "restore:unmatched", *by_id)[1]
    found = [it["id"] for it in json.loads(words)]
    return found == ["ada"], ["ada"], found


lab.main(case, with_worker=False)
