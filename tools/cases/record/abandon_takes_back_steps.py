"""A chain's second step calls a mail server that hangs up, so the history shows its first step as `succeeded`. The run is then
abandoned. Control: a plain kill comes first."""

import asyncio
import json

import lab


async def case(root):
    cluster = lab.Cluster("tidewater", root)
    await cluster.begin(workers=1)
    client, calls = cluster.client, []

    async def serve(reader, writer):
        calls.append(json.loads(await reader.readuntil(b"\n")))
        writer.close()

    server = await asyncio.start_server(serve, "127.0.0.1", 9001)
    await client.must("PUT", "/v1/workflows/front/job/j?wait=false", {"ops": [["chain", 0, [["add", "L"], ["mail", "j"]]]], "batch": "b"})
    outcomes = lambda e: [step["outcome"] for step in e.reply["history"]["steps"]]
    give_up = lab.now() + 30
    while (before := outcomes(await client.must("GET", "/v1/runs/front/job/j")))[:1] != ["succeeded"]:
        if lab.now() > give_up:
            raise lab.SetUpFailed(f"the history has {before} after {len(calls)} calls")
        await asyncio.sleep(0.1)
    if lab.CONTROL:
        await client.must("POST", "/v1/runs/front/job/j/kill")
    await client.must("POST", "/v1/runs/front/job/j/kill?abandon=true")
    last = await client.must("GET", "/v1/runs/front/job/j")
    server.close()
    return outcomes(last)[0] == "succeeded", f"expected step 0 to stay `succeeded`; got {before}, and then {outcomes(last)}: {last.reply['reason']}"


lab.main(case)
