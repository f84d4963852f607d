"""After `init`, a growth adds a machine on another machine's host.

A host is one failure domain, so `grow` must refuse. The control gives the machine a host of its own.
"""

import lab
from fleet import Fleet


def case() -> tuple[bool, str, str]:
    for last in range(1, 5):
        lab.run("ip", "address", "add", f"10.9.0.{last}", "dev", "lo")
    fleet, host = Fleet("shop", "hello").new_file("10.9.0.1,10.9.0.2,10.9.0.3"), "10.9.0.4" if lab.CONTROL else "10.9.0.1"
    first = fleet.begin()
    fleet.write(fleet.text + f'\n[[growth]]\nmachines = [{{ name = "m3", host = "{host}" }}]\n')
    lab.run(fleet.program, "certificates", "--config", fleet.file)
    fleet.start("m3")
    words = first.command("grow", "--config", fleet.file, check=False, timeout=120)[1]
    is_refused = "error" in words and "two failure domains" in words
    return is_refused != lab.CONTROL, "a refusal, unless the host is the machine's own", words


lab.main(case, with_worker=False)
