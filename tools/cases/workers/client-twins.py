"""Three small mistakes of the TypeScript client, one for each flag.

--signal: a signal's answers are lost for the client's patience, and the caller sends it again, as `Unavailable` says.
    The control passes a `signalId`.
--patience: with a patience of 3 s, `run` waits for a run of 7 s in a healthy cluster. The control has the default.
--schedule: `putSchedule` passes on an option that is `undefined`, and its input has 16 digits in a row. The control has 15.
"""

import sys

import lab

SHOP = """
const shop = service("shop"), deposit = signal("deposit");
shop.workflow("nap", { expose: true }, async (flow) => (await flow.sleep(7000), "woke"));
shop.workflow("account", { expose: true, signals: [deposit] }, async (flow) => {
  let balance = 0;
  for (let amount; (amount = await flow.signal(deposit)); ) balance += amount;
  return balance;
});
await serve(shop);
"""
CLIENTS = {
    "--signal": ("100", """
        const client = new Client(undefined, { patienceMs: 6000 }), account = elsewhere("shop").workflow("account"), id = "ada";
        const pay = (amount, signalId, told) => client.signal(account, signal("deposit"), amount, { id, ...(CONTROL && { signalId }), ...(told && { signalId: told }) });
        await client.start(account, null, { id });
        await bank("/wait", { id: "cut" });
        const error = await pay(100, "a").catch((it) => it);
        if (error.name !== "Unavailable") process.exit(3);
        await bank("/wait", { id: "mend" });
        await pay(100, "a", error.signalId);
        await pay(0, "b");
        return client.result(account, { id });"""),
    "--patience": ("woke", """
        return new Client(undefined, CONTROL ? {} : { patienceMs: 3000 }).run(elsewhere("shop").workflow("nap"), null, { id: "1" });"""),
    "--schedule": ("skip", """
        const put = (input, overlap) => new Client().putSchedule(elsewhere("shop").workflow("nap"), input, { id: "1", cron: "@daily", overlap });
        return (await put({ account: "1".repeat(CONTROL ? 15 : 16) })).overlap;"""),
}


def case(it):
    expected, code = next(CLIENTS[flag] for flag in sys.argv if flag in CLIENTS)
    it.up()
    it.worker(SHOP)
    it.bank.held.update(["cut", "mend"])
    client = it.worker(f"console.log(String(await (async () => {{ {code} }})().catch((it) => it)));", wait=False)
    if "--signal" in sys.argv:
        lab.need(30, lambda: "cut" in it.bank.got("/wait"), "the start")
        # Only the packets that carry an answer.
        mend = it.cut(*(f"tcp sport {url.rsplit(':')[-1]} tcp flags & psh == psh" for url in it.cluster["ingress"]))
        it.bank.held.remove("cut")
        lab.need(30, lambda: "mend" in it.bank.got("/wait"), "`Unavailable`")
        mend()
        it.bank.held.clear()
    client.wait(40)
    got = client.output().strip()
    return got == expected, expected, got


lab.main(case)
