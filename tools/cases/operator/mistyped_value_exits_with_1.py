"""A command with a value that cannot be read, `--since yesterdy`, must exit with 2. The control mistypes the flag instead."""

import lab


def case() -> tuple[bool, object, object]:
    cluster = lab.Cluster("cluster", "hello").up("--shards", "1").settle()
    flags = ["--sinse", "1d"] if lab.CONTROL else ["--since", "yesterdy"]
    code, words = cluster.command("workflows", "list", *flags, check=False)
    lab.need(code in (1, 2), words)
    return code == 2, "exit 2", f"exit {code}"


lab.main(case, with_worker=False)
