"""A schedule shows in `workflows list` as a run of `.tidewater/schedule`, so `--workflow` must find it, with or without `--id`.

The control leaves `--workflow` out.
"""

import json

import lab


def case() -> tuple[bool, object, object]:
    cluster = lab.Cluster("cluster", "hello").up("--shards", "3").settle()
    for name in "abcd":
        cluster.command("schedules", "put", "greeter/greet", name, "--cron", "0 0 29 2 *", "--input", '"Ada"')

    def timers(*flags: str) -> list[str]:
        code, words = cluster.command("workflows", "list", "--json", *flags, check=False)
        return [words] if code else sorted(it["id"] for it in json.loads(words) if it["workflow"] == ".tidewater/schedule")

    lab.until(lambda: len(timers()) == 4, "the schedules' runs")
    expected, flags = timers(), [] if lab.CONTROL else ["--workflow", ".tidewater/schedule"]
    found = [timers(*flags), [it for id in expected for it in timers(*flags, "--id", id)]]
    return found == [expected, expected], expected, found


lab.main(case, with_worker=False)
