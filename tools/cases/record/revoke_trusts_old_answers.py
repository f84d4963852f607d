"""Of six machines, one is dead, so each poll of the nodes lasts a second. During a scrape of `/metrics`, two more are cut off
and a token is revoked. A node that the revocation does not name as silent must refuse the token. Control: no scrape."""

import asyncio
import json

import lab

ORDER = {"traveler": "t", "card": "c", "flight": "none", "seats": 1}


async def case(root):
    cluster = lab.Cluster("skylark", root, machines=6, shards=4, flags=["--flush-ms", "1", "--threads", "1", "--gateway", "http://127.0.0.1:9000"])
    await cluster.begin()
    client = cluster.client
    replicas = {it["name"]: it["replicas"] for it in (await client.must("GET", "/v1/cluster")).reply["shards"]}
    dead = next(it for it in cluster.machines if it.node not in replicas["coordinator/0"])
    home = next(nodes for name, nodes in replicas.items() if name.startswith("checkout/") and dead.node in nodes)
    near, far = ([it for it in cluster.machines if (it.node in home) == is_far and it is not dead] for is_far in (False, True))
    await cluster.kill(dead)

    async def scrape():
        try:
            await client.once("GET", "/metrics", host=near[0].ingress)
        except json.JSONDecodeError:
            pass

    revocations = 0
    for attempt in range(8):
        made = await client.must("POST", "/v1/cluster/tokens", {"client": f"c{attempt}", "workflows": ["checkout/checkout"]})
        holder = lab.Client([far[0].ingress], made.reply["token"])
        await lab.each(range(20), lambda number: holder.must("PUT", f"/v1/checkouts/before-{attempt}-{number}", ORDER))  # noqa: B023
        await asyncio.sleep(1.5)
        scraping = asyncio.ensure_future(asyncio.sleep(0) if lab.CONTROL else scrape())
        await asyncio.sleep(0.2)
        mend = cluster.cut([pair for a in near for b in far for pair in ((a, b), (b, a))])
        revoked = await client.once("POST", "/v1/cluster/tokens/revoke", {"client": f"c{attempt}"}, host=near[0].ingress)
        lab.say(revoked)
        if revoked.status == 200:
            revocations += 1
            if far[0].node not in revoked.reply["silent"]:
                puts = [holder.once("PUT", f"/v1/checkouts/after-{attempt}-{it}", ORDER, "Prefer: respond-async\r\n") for it in range(20)]
                if served := [e for e in await asyncio.gather(*puts) if e.status in (200, 202)]:
                    return False, f"expected {far[0].node} to be named or to refuse; got silent={revoked.reply['silent']}, and it started {len(served)} of 20 checkouts"
        mend()
        await scraping
        if revocations == 4:
            break
    if not revocations:
        raise lab.SetUpFailed("no revocation was answered")
    return True, f"expected each node to be named or to refuse; got that in {revocations} revocations"


lab.main(case)
