"""A token is created, and the cluster then grows by its file. One machine comes back with an empty folder, while it is cut off from
the others. It must not say that the token is wrong. Control: the cluster has not grown."""

import asyncio
import shutil

import lab


async def case(root):
    cluster = lab.Cluster("skylark", root, shards=1, flags=["--flush-ms", "1", "--threads", "1", "--gateway", "http://127.0.0.1:9000"])
    await cluster.begin()
    first, _, emptied = cluster.machines
    made = await cluster.client.must("POST", "/v1/cluster/tokens", {"client": "shop", "workflows": ["checkout/checkout"]})
    holder = lab.Client([first.ingress], made.reply["token"])
    if not lab.CONTROL:
        with open(cluster.file, "a") as file:  # noqa: ASYNC230
            file.write("\n[[growth]]\nshards = { cart = 2 }\n")
        code, output = await lab.run(cluster.program, "grow", "--config", cluster.file, "--dir", first.folder)
        if code:
            raise lab.SetUpFailed(output)
    await holder.must("PUT", "/v1/checkouts/k", {"traveler": "t", "card": "c", "flight": "none", "seats": 1})
    await cluster.kill(emptied)
    shutil.rmtree(emptied.folder)
    # `up` asks the other ingresses from any local address. The client keeps the connection that it has.
    cluster.isolate(emptied)
    cluster.filter([f"ip daddr != {emptied.address} tcp dport 7001 tcp flags syn reject with tcp reset"])
    cluster.start(emptied)
    give_up = lab.now() + 40
    while not (e := await holder.once("GET", "/v1/checkouts/k", host=emptied.ingress)).status:
        if lab.now() > give_up:
            raise lab.SetUpFailed("the emptied machine does not answer")
        await asyncio.sleep(0.2)
    elsewhere = await holder.must("GET", "/v1/checkouts/k")
    return e.status in (200, 503), f"expected 200 or 503 for a valid token; got {e.status} {e.reply['detail']!r}, and {elsewhere.status} at another machine"


lab.main(case)
