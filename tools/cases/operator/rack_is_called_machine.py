"""Six machines stand in three racks, written HOST@RACK. One dies. Every report must name it as `drain` and `restart` know it.

The control names no racks.
"""

import re

import lab
from fleet import Fleet


def case():
    hosts = [f"127.0.0.{it + 2}" + ("" if lab.CONTROL else f"@rack{it % 3}") for it in range(6)]
    fleet = Fleet("shop", "hello").new_file(",".join(hosts), "--shards", "6")
    first = fleet.begin()
    node = fleet["m4"].ready().info["nodes"][0]["name"]
    lab.until(lambda: first.http("GET", "/readyz", ingress=4)[0] == 200, "m4")
    fleet["m4"].lose()

    unwell = lab.until(lambda: [it for it in first.ask("GET", "/v1/cluster").get("unwell", []) if it["node"] == node], "an unwell node")

    def its_incidents():
        incidents = first.ask("GET", "/v1/incidents")["incidents"]
        return [it for it in incidents if "not back" in it["summary"] and {"m4", "rack1"} & set(it["machines"])]

    incident = lab.until(its_incidents, "an incident")
    names = {
        "status": [unwell[0]["machine"]],
        "metrics": re.findall(rf'tidewater_node_up\{{node="{node}".*?machine="(\w+)"', first.ask("GET", "/metrics")),
        "console": [it["machine"] for it in first.ask("GET", "/v1/overview")["nodes"] if it["name"] == node],
        "incidents": incident[0]["machines"],
    }
    return all("m4" in it for it in names.values()), "the dead machine is called m4", names


lab.main(case, with_worker=False)
