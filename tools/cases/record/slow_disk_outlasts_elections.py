"""One disk of three takes 15 s for each sync, and 25 s later another machine restarts. It takes three minutes, since the shards are
given the time of ten syncs. Control: no disk is slow."""

import asyncio

import lab

ORDER = {"traveler": "t", "card": "c", "flight": "none", "seats": 1}


async def case(root):
    cluster = lab.Cluster("skylark", root, flags=["--flush-ms", "1", "--threads", "1", "--gateway", "http://127.0.0.1:9000"])
    await cluster.begin()
    slow, restarted, well = cluster.machines
    cluster.client.hosts = [well.ingress]

    async def order():
        for number in range(10**6):
            await cluster.client.once("PUT", f"/v1/checkouts/k{number}", ORDER)
            await asyncio.sleep(0.05)

    ordering = asyncio.ensure_future(order())
    cluster.slow(slow, "" if lab.CONTROL else "sync_ms=15000")
    await asyncio.sleep(25)
    await cluster.kill(restarted)
    cluster.start(restarted)
    give_up, leaderless = lab.now() + 150, ["no view"]
    while leaderless and lab.now() < give_up:
        await asyncio.sleep(2)
        if shards := await cluster.view():
            leaderless = [it["name"] for it in shards if not it["leader"]]
    ordering.cancel()
    return not leaderless, f"expected every shard to have a leader within 150 s; got {len(leaderless)} with none: {leaderless}"


lab.main(case)
