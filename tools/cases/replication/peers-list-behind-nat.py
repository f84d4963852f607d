#!/usr/bin/env python3
"""As two-hosts-behind-nat.py, but the new host is given another machine's list of hosts, as growing.md says for a move back.

--control: it is given no list.
"""
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from lab import CONTROL, run, say


def sh(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def put_behind_nat(host, private):
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    host.prefix, host.flags = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], ["--listen", private]
    link = f"to{holder.pid}"
    sh(f"ip link add {link} type veth peer name out netns {holder.pid}; ip link set {link} master lan up")
    sh(f"""ip link set lo up; ip addr add {private}/32 dev lo; ip addr add {host.address}/24 dev out; ip link set out up
        nft 'table ip nat {{ chain pre {{ type nat hook prerouting priority -100; ip daddr {host.address} dnat to {private}; }};
            chain post {{ type nat hook postrouting priority 100; oifname "out" snat to {host.address}; }}; }}'""", host.prefix)


def case(lab):
    lab.network, lab.gateway_address, names = "10.9.0", "10.9.0.1:6999", f"{lab.root}/names"

    def point_name_at(address):
        with open(names, "w") as file:
            file.write(f"127.0.0.1 localhost\n{address} m0.test\n")

    point_name_at("10.9.0.2")
    sh(f"""mount --bind {names} /etc/hosts; ip link add lan type bridge; ip link set lan address 02:00:00:00:00:01 up
        for n in 1 3 4; do ip addr add 10.9.0.$n/24 dev lan; done""")
    old, m1, m2 = lab.begin(3, flags=["--no-tls"], place=lambda number, address: address if number else "m0.test",
                            prepare=lambda hosts: put_behind_nat(hosts[0], "172.17.0.2"))
    new = lab.host("m0")
    if not CONTROL:
        os.makedirs(new.folder, 0o700)
        os.makedirs(f"{new.folder}/hosts", 0o700)
        shutil.copy(f"{m1.folder}/hosts/{m1.node}", f"{new.folder}/hosts/{new.node}")
    mend = lab.cut([old], [m1, m2])
    point_name_at(new.address)
    put_behind_nat(new, "172.17.0.2")
    new.start()
    time.sleep(5)
    m1.await_ok()
    say("all is ok with the new host")
    lab.cut([old, m1], [new, m2])
    mend()
    outcomes = {name: host.insist(name, 12, seats=[77]) for name, host in (("ann", m2), ("bob", m1))}
    confirmed = [name for name, it in outcomes.items() if it and it["status"] == "confirmed"]
    wrong = ["seat 77 is sold twice"] if len(confirmed) == 2 else []
    for host in (m2, m1):
        host.insist("both", 6)
    if lab.charges().count("both") > 1:
        wrong.append("one checkout is charged twice")
    return bool(wrong), "at different addresses, only the newer host is heard", "; ".join(wrong) or "just that"


run(case)
