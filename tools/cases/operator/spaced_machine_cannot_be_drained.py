"""A cluster file names a machine `db 3`. It starts and serves, and is then to be decommissioned. In the control it is `db-3`."""

import lab
from fleet import Fleet


def case() -> tuple[bool, object, object]:
    name, expected = "db-3" if lab.CONTROL else "db 3", "the name is refused at the start, or the machine is decommissioned"
    fleet = Fleet("shop", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5")
    fleet.write(fleet.text.replace('"m3"', f'"{name}"'))
    code, words = lab.run(fleet.program, "certificates", "--config", fleet.file, check=False)
    if code:
        return not lab.CONTROL, expected, words
    fleet.start("m0", "m1", "m2", name).init()
    code, words = fleet["m0"].ready().settle().command("decommission", name, check=False)
    return code == 0, expected, f"exit {code}: {words.splitlines()[-1]}"


lab.main(case, with_worker=False)
