#!/usr/bin/env python3
"""With TLS, m0 gets a new host and a new certificate. The others keep running with the old cluster file.

--control: there is no TLS.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    old, m1, _ = lab.begin(3, flags=["--no-tls" if CONTROL else "--tls"])
    old.kill()
    new = lab.new_host_for(old)
    for _ in range(2):
        subprocess.run([lab.program, "certificates", "--config", lab.file], check=True, capture_output=True)
    new.start()
    is_ok = new.insist("after", 60) and within(90, m1.is_all_ok)
    return not is_ok, "the new host is let in, so that the others can restart one at a time", "just that" if is_ok else "it is refused"


run(case)
