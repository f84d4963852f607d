"""One client that may have 1,024 files awaits 10,000 results through a default nginx, and meanwhile runs a trivial workflow.

nginx allows 512 connections in all, and 128 streams on each. The client is Python's, or `--typescript` or `--rust`.
With `--direct` there is no proxy. The control has ten waits.
"""

from lab import *

WAITS, RUNS = 10 if CONTROL else 10_000, 1_500
WORKER = """
@shop.workflow(expose=True)
async def review(flow: Flow) -> str:
    await asyncio.sleep(3600)
    return "late"
serve(shop)
"""
CLIENTS = {
    "py": f"""
import asyncio, json, os, time
from tidewater import *
shop = Service.elsewhere("shop")
review, quick = shop.workflow("review", None, str), shop.workflow("quick", None, str)
async def main():
    client = AsyncClient()
    waits = [asyncio.create_task(client.result(review, id=f"review-{{n % {RUNS}}}")) for n in range({WAITS})]
    await asyncio.sleep(12)
    began = time.monotonic()
    output = await client.run(quick, id="beside")
    seconds, files = time.monotonic() - began, len(os.listdir("/proc/self/fd"))
    print(json.dumps([seconds, output, sum(it.done() for it in waits), files]), flush=True)
    os._exit(0)
asyncio.run(main())
""",
    "mjs": f"""
import {{ readdirSync }} from "node:fs";
import {{ setTimeout }} from "node:timers/promises";
import {{ Client, elsewhere }} from "tidewater";
const [client, shop] = [new Client(), elsewhere("shop")];
const [review, quick] = [shop.workflow("review"), shop.workflow("quick")];
let ended = 0;
for (let n = 0; n < {WAITS}; n++) client.result(review, {{ id: `review-${{n % {RUNS}}}` }}).catch(() => null).then(() => ended++);
await setTimeout(12_000);
const began = performance.now();
const output = await client.run(quick, null, {{ id: "beside" }});
console.log(JSON.stringify([(performance.now() - began) / 1000, output, ended, readdirSync("/proc/self/fd").length]));
process.exit();
""",
}


def case(lab):
    lab.up()
    lab.worker(WORKER)
    each(lambda number: lab.start("review", f"review-{number}"), range(RUNS), 8)
    access, few_files = lab.access(*lab.cluster["ingress"]), ["prlimit", "--nofile=1024"]
    if not flag("direct"):
        lab.nginx(f"listen 127.0.0.1:8080 {'http2' * flag('rust')}; location / {{ proxy_pass {lab.cluster['ingress'][0]}; }}")
        access = lab.access("http://127.0.0.1:8080")
    if flag("rust"):
        client = lab.spawn("client", [*few_files, builds.target("release/stalls-waiting-client"), access, str(WAITS), str(RUNS)])
    else:
        kind = "mjs" if flag("typescript") else "py"
        client = lab.script(CLIENTS[kind], kind, under=few_files, TIDEWATER_CLUSTER=access)
    expected = "the other run ends at once, all waits go on, and the client has under 200 files"
    if client.wait(120) != 0:
        return False, expected, client.output()[-500:]
    seconds, output, ended, files = json.loads(client.output().splitlines()[-1])
    got = f"{output!r} after {seconds:.2f} s, {ended} waits have given up, and {files} files"
    return output == "done" and seconds < 4 and not ended and files < 200, expected, got


main(case, build_rust if flag("rust") else builds.typescript_sdk)
