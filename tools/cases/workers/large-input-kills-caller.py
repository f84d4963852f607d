"""A program gives `client.run` an input of 5 MB, and catches whatever that throws. It does so up to 30 times.

The control's input has 1.1 MB, and gets its 413 too.
"""

import lab

SHOP = 'const shop = service("shop"); shop.workflow("file", { expose: true }, async () => null); await serve(shop);'
CLIENT = """
const client = new Client(), statuses = new Set();
for (let id = 0; id < 30; id++) {
  statuses.add(await client.run(elsewhere("shop").workflow("file"), "x".repeat(CONTROL ? 1.1e6 : 5e6), { id: `${id}` }).catch((it) => it.status));
}
console.log([...statuses].join());
"""


def case(it):
    it.up()
    it.worker(SHOP)
    client = it.worker(CLIENT, wait=False)
    code = client.wait(60)
    said = " ".join(client.output().split())[:110]
    return (code, said) == (0, "413"), "`Rejected` with 413 each time", f"exit code {code}, and: {said}"


lab.main(case)
