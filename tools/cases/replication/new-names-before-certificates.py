#!/usr/bin/env python3
"""With TLS, the cluster file is changed to give each machine by a DNS name for its present address.

The file is handed out ahead of the certificates for those names. Meanwhile m0's node restarts.
--control: the machines keep the old file.
"""
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    hosts = lab.begin(3, flags=["--tls", "--stop-notice-s", "0"])
    Path(lab.root, "names").write_text("".join(f"{it.address} {it.name}.test\n" for it in hosts))
    subprocess.run(["mount", "--bind", f"{lab.root}/names", "/etc/hosts"], check=True)
    for host in hosts:
        lab.edit(lambda text, host=host: text.replace(f'"{host.address}"', f'"{host.name}.test"'))
    for host in [] if CONTROL else hosts:
        host.take_file()
    time.sleep(6)  # Time for `up` to go wrong. A slow host can only hide the bug.
    hosts[0].command("restart", "--machine", "m0", "--patience-s", "30")
    is_ok = hosts[0].insist("after", 60) and within(120, hosts[1].is_all_ok)
    return not is_ok, "the machines keep their hosts until they restart", "just that" if is_ok else "m0 is cut off"


run(case)
