"""Two machines of a cluster from 6fd6bd7e share a host's name. That host gets another address, and one of them loses its folder.

Nobody has edited the cluster file, so the machine must rejoin. In the control the address stays.
With --newly-shared each machine had a name of its own until the file was edited, and `up` must refuse, but not in the control.
"""

import json
import shutil
from pathlib import Path

import lab
from fleet import Fleet
from harness import cases

IS_NEW = cases.flag("newly-shared")


def has_coordinator(machine: lab.Cluster) -> bool:
    words = machine.command("status", "--json", check=False)[1]
    return words.startswith("{") and bool(json.JSONDecoder().raw_decode(words)[0]["shards"][0]["leader"])


def case() -> tuple[bool, str, str]:
    def publish(*lasts: int) -> None:
        names.write_text("".join(f"10.9.0.{last} h{number}.test\n" for number, last in enumerate(lasts)))

    names = Path(lab.path("names"))
    publish(1, 2, 3, 4, 5)
    lab.run("mount", "--bind", str(names), "/etc/hosts")
    for last in range(1, 7):
        lab.run("ip", "address", "add", f"10.9.0.{last}", "dev", "lo")
    fleet = Fleet("shop", "hello", release=True).new_file(",".join(f"h{it}.test" for it in range(5)))

    def share() -> None:
        fleet.write(fleet.text.replace("h4.test", "h3.test"))
        lab.run(fleet.program, "certificates", "--config", fleet.file)

    if not IS_NEW:
        share()
    fleet.begin()
    *_, emptied = [fleet[name].ready() for name in fleet.names]
    fleet.stop()
    fleet.program, others = lab.program("hello"), fleet.names[:-1]
    if not lab.CONTROL:
        share() if IS_NEW else publish(1, 2, 3, 6)
    shutil.rmtree(emptied.dir)
    fleet.start(*others)
    lab.until(lambda: all(has_coordinator(fleet[name]) for name in others), "the coordinator", 120)
    earlier = len(emptied.process.output())
    fleet.start("m4")
    lab.until(lambda: emptied.process.poll() is not None or Path(emptied.dir, "logs/node-4.log").exists(), "m4's `up`")
    words, is_refused = emptied.process.output()[earlier:], emptied.process.poll() is not None
    lab.need(not is_refused or "two failure domains" in words, words)
    return is_refused == (IS_NEW and not lab.CONTROL), "a refusal only of a host that is newly shared", words


lab.main(case, with_worker=False)
