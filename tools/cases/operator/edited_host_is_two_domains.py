"""Before `init`, a slip of the hand gives two machines of the cluster file one host.

A host is one failure domain, so no shard may get two replicas on it. The control gives the machine a host of its own.
"""

import json

import lab
from fleet import Fleet


def case():
    hosts = ["10.9.0.1", "10.9.0.4" if lab.CONTROL else "10.9.0.1", "10.9.0.3"]
    for host in set(hosts):
        lab.run("ip", "address", "add", host, "dev", "lo")
    fleet, expected = Fleet("shop", "hello").new_file("10.9.0.1,10.9.0.2,10.9.0.3"), "a refusal, or one replica of a shard on each host"
    fleet.write(fleet.text.replace("10.9.0.2", hosts[1]))
    code, words = lab.run(fleet.program, "certificates", "--config", fleet.file, check=False)
    if code == 0:
        code, words = fleet.start().init(check=False, timeout=90)
    if code != 0:
        lab.need("domain" in words or any(it.process.poll() for it in fleet.machines.values()), words)
        return not lab.CONTROL, expected, words
    host_of = {fleet[name].ready().info["nodes"][0]["name"]: host for name, host in zip(fleet.names, hosts)}
    shards = json.JSONDecoder().raw_decode(fleet["m0"].command("status", "--json", check=False)[1])[0]["shards"]
    crowded = [it for it in shards if len({host_of[node] for node in it["replicas"]}) < len(it["replicas"])]
    return not crowded, expected, f"{len(crowded)} of {len(shards)} shards have two replicas on one host"


lab.main(case, with_worker=False)
