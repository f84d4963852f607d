"""`init --config` starts a moment before the machines' names resolve, as the Helm chart's Job does beside its pods.

The cluster is off loopback, and so has TLS. The case listens on the network of its own namespace for the operator's token.
The control lets the names resolve first.
"""

import json
import os
import re
import socket
import threading
from pathlib import Path

import lab
from fleet import Fleet

HOSTS = {f"tw-{it}.tw-nodes.shop.svc": f"10.9.0.{it + 1}" for it in range(3)}
IPV4 = 0x0800


def case():
    table, overheard = Path(lab.path("hosts")), set()
    table.write_text("127.0.0.1 localhost\n")
    Path(lab.path("nsswitch.conf")).write_text("passwd: files\ngroup: files\nhosts: files\n")
    for name in ("hosts", "nsswitch.conf"):
        lab.run("mount", "--bind", lab.path(name), "/etc/" + name)
    for address in HOSTS.values():
        lab.run("ip", "address", "add", address, "dev", "lo")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(IPV4))

    def listen():
        while True:
            overheard.update(it.decode() for it in re.findall(rb"Bearer (\w+)", wire.recv(1 << 16)))

    def publish_names():
        with open(table, "a") as file:
            file.writelines(f"{address} {name}\n" for name, address in HOSTS.items())

    threading.Thread(target=listen, daemon=True).start()
    fleet = Fleet("shop").new_file(",".join(HOSTS))
    if lab.CONTROL:
        publish_names()
    init, said = lab.spawn([fleet.program, "init", "--unattended", "--config", fleet.file], "init.log"), Path(lab.path("init.log"))
    lab.until(lambda: "still waiting" in said.read_text() or init.poll() is not None, "`init` to wait")
    if not lab.CONTROL:
        publish_names()
    fleet.start()
    code = init.wait(90)

    if code:
        fleet.init()
    lab.until(lambda: os.path.exists(fleet["m0"].dir + "/cluster.json"), "the cluster")
    info = fleet["m0"].info
    lab.need(info["ingress"][0].startswith("https"), json.dumps(info["ingress"]))
    has_leaked = info["token"] in overheard
    got = f"the token {'was' if has_leaked else 'was not'} sent in clear; exit {code}: {said.read_text().splitlines()[-1]}"
    return not has_leaked, "the operator's token never crosses the network in clear", got


lab.main(case, with_worker=False)
