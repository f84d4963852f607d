#!/usr/bin/env python3
"""With TLS, m0 gets a new host and a new certificate. The others are given the new cluster file, and keep running.

--control: there is no TLS.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    old, m1, m2 = lab.begin(3, flags=["--no-tls" if CONTROL else "--tls"])
    old.kill()
    new = lab.new_host_for(old)
    subprocess.run([lab.program, "certificates", "--config", lab.file], check=True, capture_output=True)
    for host in (m1, m2):
        host.take_file()
    new.start()
    is_ok = new.insist("after", 120) and within(180, m1.is_all_ok)
    return not is_ok, "the new host is let in, and no other machine restarts", "just that" if is_ok else "it is refused"


run(case)
