"""The TypeScript client deletes a schedule and puts a new one, while it cannot reach its first ingress for three seconds.

Both calls succeed. The client's own kernel then delivers the try of `deleteSchedule` that the client had given up, a round
trip ahead of its hang-up. The control has the same distant client, and no cut.
"""

import time

import lab
import far

SHOP = 'const shop = service("shop"); shop.workflow("report", { expose: true }, async (flow, it) => it); await serve(shop);'
CLIENT = """
const report = elsewhere("shop").workflow("report"), id = "nightly";
const client = new Client({ ingress: process.env.INGRESS.split(","), token: process.env.TOKEN });
await client.putSchedule(report, "old", { id, cron: "@daily" });
await bank("/wait", { id: "cut" });
await client.deleteSchedule(report, { id });
await client.putSchedule(report, "new", { id, cron: "@daily" });
console.log("confirmed", (await client.schedule(report, { id })).input);
setTimeout(() => {}, 60_000);
"""


def case(it):
    it.up()
    it.worker(SHOP)
    link, urls = far.Link(), [url.replace("127.0.0.", "10.9.0.") for url in it.cluster["ingress"]]
    it.bank.held.add("cut")
    client = it.worker(CLIENT, wait=False, INGRESS=",".join(urls), TOKEN=it.cluster["client_token"])
    lab.need(30, lambda: it.bank.got("/wait"), "the old schedule")
    if not lab.CONTROL:
        link.cut.add(int(urls[0].split(":")[2]))
    it.bank.held.clear()
    lab.need(30, lambda: "confirmed new" in client.output(), "the new schedule")
    time.sleep(0.5)
    link.cut.clear()
    time.sleep(10)
    status, answer = it.insist("GET", "/v1/schedules/shop/report/nightly")
    return status == 200, "the schedule that was put last stands", f"{status} {answer.get('input') or answer['detail']}"


lab.main(case)
