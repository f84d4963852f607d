"""A handler hangs, and a deploy under the same label mends it. While both workers are up, a node freezes.

In the control no node does.
"""

import os
import signal

import lab

CODE = """
const shop = service("shop");
const quote = shop.handler("quote", { timeLimitMs: 200 }, () => process.env.MENDED ? 7 : new Promise(() => {}));
shop.workflow("ask", { expose: true }, (flow, key) => flow.call(quote, { key }));
await serve(shop);
"""
KEYS = "abcdefgh"


def leaders(it: lab.Lab) -> set[str | None]:
    return {shard["leader"] for shard in it.insist("GET", "/v1/cluster")[1]["shards"] if shard["name"].startswith("shop/")}


def freeze_a_leader(it: lab.Lab) -> None:
    node = lab.need(60, lambda: [node for node in it.cluster["nodes"][1:] if node["name"] in leaders(it)], "a leader")[0]
    os.kill(node["pid"], signal.SIGSTOP)
    lab.need(60, lambda: not leaders(it) & {None, node["name"]}, "new leaders")


def unended(it: lab.Lab) -> list[str]:
    return [key for key in KEYS if it.ask("GET", f"/v1/workflows/shop/ask/{key}")[0] != 200]


def case(it: lab.Lab) -> tuple[bool, str, str]:
    it.up()
    old = it.worker(CODE)
    for key in KEYS:
        it.start("shop/ask", key, key)
    lab.need(90, lambda: all("time limit" in it.show("shop/ask", key) for key in KEYS), "the pauses")
    it.worker(CODE, MENDED="1")
    lab.need(60, lambda: len(it.insist("GET", "/v1/workers")[1]["workers"]) == 2, "the mended worker")
    if not lab.CONTROL:
        freeze_a_leader(it)
    lab.within(5, lambda: not unended(it))
    old.terminate()
    lab.within(40, lambda: not unended(it))
    left = unended(it)
    return not left, "the paused runs go on under the mended code", f"{len(left)} of {len(KEYS)} have not ended"


lab.main(case)
