"""A host is typed twice, for `init-cluster`: 10.9.0.1,10.9.0.1,10.9.0.3. That is two hosts, and so two failure domains.

The cluster must be refused, or warned of. The control types three hosts.
"""

import collections
import json
from pathlib import Path

import lab
from fleet import Fleet


def case():
    hosts = ["10.9.0.1", "10.9.0.2" if lab.CONTROL else "10.9.0.1", "10.9.0.3"]
    for host in set(hosts):
        lab.run("ip", "address", "add", host, "dev", "lo")
    fleet, expected = Fleet("shop", "hello"), "a refusal, a warning, or one replica of a shard on each host"
    code, words = lab.run(fleet.program, "init-cluster", ",".join(hosts), "--out", fleet.file, check=False)
    if code:
        return not lab.CONTROL, expected, words
    first = fleet.begin()
    host_of = {fleet[name].ready().info["nodes"][0]["name"]: host for name, host in zip(fleet.names, hosts)}
    code, status = first.command("status", "--json", check=False)
    shards = json.JSONDecoder().raw_decode(status)[0]["shards"]
    crowded = [it["name"] for it in shards if max(collections.Counter(host_of[node] for node in it["replicas"]).values()) > 1]
    has_warned = "warning" in words + status + Path(lab.path(first.name + ".log")).read_text()
    got = f"{len(crowded)} of {len(shards)} shards have two replicas on one host; {'a' if has_warned else 'no'} warning; `status` exits with {code}"
    return has_warned or not crowded, expected, got


lab.main(case, with_worker=False)
