#!/usr/bin/env python3
"""With TLS, m0 moves to a second host and back, and every machine is given each new file and certificate.
Then the second host boots again, and its DNS name has another address than before, as in a cloud.

--control: m0 moves on to a third host, and not back.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Host, Lab, need, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    first, m1, m2 = lab.begin(3, flags=["--tls"])

    def move(old: Host, new: Host) -> None:
        subprocess.run([lab.program, "certificates", "--config", lab.file], check=True, capture_output=True)
        for host in (old, m1, m2):
            host.kill()
        for host in (new, m1, m2):
            host.take_file()
            host.start()
        need(new.insist(f"at-{new.address}", 90), "the new host does not serve")
        m1.await_ok(120)

    def point_name_at(address: str) -> None:
        with open(f"{lab.root}/names", "w") as file:
            file.write(f"127.0.0.1 localhost\n{address} second.test\n")

    second = lab.host("m0")
    point_name_at(second.address)
    subprocess.run(["mount", "--bind", f"{lab.root}/names", "/etc/hosts"], check=True)
    lab.edit(lambda text: text.replace(f'"{first.address}"', '"second.test"'))
    move(first, second)
    subprocess.run("mkdir seconds-files && cp -a cluster.* seconds-files", shell=True, cwd=lab.root, check=True)
    second.file = f"{lab.root}/seconds-files/cluster.toml"
    first.wipe()
    last = lab.host("m0") if CONTROL else first
    lab.edit(lambda text: text.replace('"second.test"', f'"{last.address}"'))
    move(second, last)

    point_name_at("127.0.0.99")
    second.start()
    refusal, ousting = "its certificate is not for that node's address", "takes no further part"
    need(within(120, lambda: refusal in m1.log() + m2.log() or ousting in last.log()), "the second host calls nobody")
    is_let_in = ousting in last.log()
    return is_let_in, "the second host's certificate is refused", "it ousts the host that every file names" if is_let_in else "just that"


run(case)
