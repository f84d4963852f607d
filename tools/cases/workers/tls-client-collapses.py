"""2,000 `run` calls at once on a new TypeScript `Client`, in a healthy cluster with TLS.

The control makes the same calls 32 at a time. `--plain` makes them at once without TLS, and passes too.
"""

import json
import os
import sys

import lab

CLIENT = """
const greet = elsewhere("greeter").workflow("greet"), client = new Client(), tally = {};
const began = Date.now();
let next = 0;
await Promise.all(Array.from({ length: CONTROL ? 32 : 2000 }, async () => {
  while (next < 2000) {
    const id = `run-${next++}`;
    const outcome = await client.run(greet, id, { id }).then(() => "ok", (it) => `${it.name} (${it.message.split(": ").pop()})`);
    tally[outcome] = (tally[outcome] ?? 0) + 1;
  }
}));
console.log(JSON.stringify([tally, Math.round((Date.now() - began) / 1000), Math.round(process.cpuUsage().user / 1e6)]));
client.close();
"""


def case(it):
    os.environ.pop("NODE_EXTRA_CA_CERTS", None)
    it.folder, hello = f"{it.root}/m0", os.path.join(os.path.dirname(it.program), "hello")
    it.spawn("m0", [hello, "up", "--dir", it.folder] + ["--tls"] * ("--plain" not in sys.argv))
    lab.need(60, lambda: os.path.exists(f"{it.folder}/cluster.json"), "cluster.json")
    client = it.worker(CLIENT, wait=False)
    client.wait(100)
    tally, seconds, busy = json.loads(client.output().splitlines()[-1])
    return tally == {"ok": 2000}, "2,000 answers", f"{tally} after {seconds} s, of which the client computed for {busy}"


lab.main(case)
