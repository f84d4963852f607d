#!/usr/bin/env python3
"""The inside of a schema's default is one object for all keys, so one key's step writes its data into other keys' rows.

A deploy adds a field with a default. The control gives the same default as a function.
"""

import lab

CODE = """
const shop = service("shop");
const empty = () => ({ cards: [] });
const wallet = z.object({ cards: z.array(z.string()) }).default(CONTROL ? empty : empty());
const customer = shop.value("customer", z.object({ name: z.string(), ...(BUILD === "2" && { wallet }) }));
const register = shop.handler("register", (state) => state.set(customer, { name: state.key }));
const addCard = shop.handler("add-card", async (state, card) => {
  const found = await state.get(customer);
  found.wallet.cards.push(card);
  state.set(customer, found);
});
shop.handler("cards", { query: true }, async (state) => (await state.get(customer)).wallet.cards);
shop.workflow("join", { expose: true }, (flow) => flow.call(register, { key: flow.id }));
shop.workflow("add", { expose: true }, (flow, card) => flow.call(addCard, card, { key: flow.id }));
await serve(shop);
"""


def case(it):
    def run_for_each(workflow):
        for name in ("ada", "bob"):
            if (it.run(workflow, name, f"{name}'s card") or {}).get("status") != "succeeded":
                raise lab.SetUpFailed(it.show(workflow, name))

    it.up()
    first = it.worker(CODE)
    run_for_each("shop/join")
    second = it.worker(CODE, build="2")
    it.stop(first)
    run_for_each("shop/add")
    it.stop(second)
    it.worker(CODE, build="2")
    cards = [it.insist("GET", f"/v1/queries/shop/cards/{name}")[1] for name in ("ada", "bob")]
    return cards == [["ada's card"], ["bob's card"]], "each customer's own card in the stored rows", cards


lab.main(case)
