"""The machines start while the others' names still resolve to one placeholder, as under a wildcard record.

Then the names are published, and `init` must begin the cluster. In the control they are right from the start.
"""

from pathlib import Path

import lab
from fleet import Fleet


def case() -> tuple[bool, str, str]:
    def publish(count: int) -> None:
        names.write_text("".join(f"10.9.0.{it + 1 if it < count or lab.CONTROL else 99} m{it}.test\n" for it in range(3)))

    names = Path(lab.path("names"))
    publish(3)
    lab.run("mount", "--bind", str(names), "/etc/hosts")
    for last in (1, 2, 3, 99):
        lab.run("ip", "address", "add", f"10.9.0.{last}", "dev", "lo")
    fleet = Fleet("shop", "hello").new_file("m0.test,m1.test,m2.test")
    for number, name in enumerate(fleet.names):
        publish(number + 1)
        fleet.start(name)
        lab.until(Path(fleet[name].dir, "plan.json").exists, "`up`")
    code, words = fleet.init(check=False, timeout=120)
    return code == 0, "a cluster, since each machine has a host of its own", words


lab.main(case, with_worker=False)
