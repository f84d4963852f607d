#!/usr/bin/env python3
"""All of a running machine's DIR is copied to a second host with the same private address, which catches up while the first is
cut off. Then each of the two reaches one peer.

--peers-restart: first both peers restart, and serve for a while with the original alone.
--control: the copy lacks `hosts/`.
"""
import shutil
import subprocess
import sys
from collections.abc import Sequence

sys.dont_write_bytecode = True
from lab import CONTROL, Host, Lab, need, run, say


def sh(script: str, prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def put_behind_nat(host: Host, private: str) -> None:
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    host.prefix, host.flags = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], ["--listen", private]
    link = f"to{holder.pid}"
    sh(f"ip link add {link} type veth peer name out netns {holder.pid}; ip link set {link} master lan up")
    sh(f"""ip link set lo up; ip addr add {private}/32 dev lo; ip addr add {host.address}/24 dev out; ip link set out up
        nft 'table ip nat {{ chain pre {{ type nat hook prerouting priority -100; ip daddr {host.address} dnat to {private}; }};
            chain post {{ type nat hook postrouting priority 100; oifname "out" snat to {host.address}; }}; }}'""", host.prefix)


def case(lab: Lab) -> tuple[bool, str, str]:
    lab.network, lab.gateway_address, names = "10.9.0", "10.9.0.1:6999", f"{lab.root}/names"

    def point_name_at(address: str) -> None:
        with open(names, "w") as file:
            file.write(f"127.0.0.1 localhost\n{address} m0.test\n")

    point_name_at("10.9.0.2")
    sh(f"""mount --bind {names} /etc/hosts; ip link add lan type bridge; ip link set lan address 02:00:00:00:00:01 up
        for n in 1 3 4; do ip addr add 10.9.0.$n/24 dev lan; done""")
    original, m1, m2 = lab.begin(3, flags=["--no-tls"], place=lambda number, address: address if number else "m0.test",
                                 prepare=lambda hosts: put_behind_nat(hosts[0], "172.17.0.2"))
    copy = lab.host("m0")
    mend = lab.cut([original], [m1, m2])
    original.pause()
    sh(f"until cp -aT {original.folder} {copy.folder}; do sleep 1; done")
    original.resume()
    if CONTROL:
        shutil.rmtree(f"{copy.folder}/hosts")
    point_name_at(copy.address)
    put_behind_nat(copy, "172.17.0.2")
    copy.start()
    need(copy.insist("by-the-copy", 90), "the copy does not serve")
    m1.await_ok(120)
    say("all is ok with the copy")
    if "--peers-restart" in sys.argv:
        mend_copy = lab.cut([copy], [m1, m2])
        m1.kill()
        m2.kill()
        point_name_at(original.address)
        mend()
        mend = mend_copy
        m1.start()
        m2.start()
        need(original.insist("by-the-original", 90), "the original does not serve")
        m1.await_ok(120)
    lab.cut([original, m1], [copy, m2])
    mend()
    outcomes = [host.insist(name, 12, seats=[77]) for name, host in (("ann", m2), ("bob", m1))]
    is_sold_twice = all(it and it["status"] == "confirmed" for it in outcomes)
    return is_sold_twice, "only one of the two votes", "seat 77 is sold twice" if is_sold_twice else "just that"


run(case)
