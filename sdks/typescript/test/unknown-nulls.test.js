import assert from "node:assert/strict";
import { test } from "node:test";

import { retiring, service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

const Item = z.object({ id: z.int(), count: z.int() });
const Note = z.object({ text: z.string(), tax: z.int().nullable() });
const Cart = z.object({
  items: z.array(z.union([Item, Note])),
  saved: z.record(z.string(), Item).optional(),
  notes: z.array(Note).optional(),
});

const item = (id, count = 1) => ({ id, count });
const untaxed = (id, count) => ({ ...item(id, count), tax: null });
const NOTE = { text: "gift", tax: null };

async function rewritten(t, items, cart, schema = retiring(Cart, "items.fax")) {
  const it = service("s");
  const row = it.value("row", schema);
  it.handler("h", async (state) => (await state.get(row)) && state.set(row, cart));
  const reply = await (
    await connected(t, it)
  ).ask(1, ["step", "s/h", "k", "1.1.1/0", { rows: { row: [{ items }] } }, null]);
  return reply[0] === "done" ? reply[1].at(-1).at(-1).items : reply[0];
}

test("a step waits if it may have moved an item with an unknown null", LIMIT, async (t) => {
  for (const cart of [
    { items: [item(1, 5), item(2), item(3)] },
    { items: [item(1, 5)] },
    { items: [item(2), item(1, 5)] },
    { items: [item(2, 5), item(1, 5)] },
    { items: [item(2)], saved: { later: item(1) } },
  ]) {
    assert.equal(await rewritten(t, [untaxed(1), item(2)], cart), "unfit");
  }
});

test("a step goes on if each unknown null is kept or was removed", LIMIT, async (t) => {
  for (const [items, cart, expected] of [
    [[untaxed(1), item(2)], { items: [item(2)], notes: [NOTE] }, [item(2)]],
    [[untaxed(1), item(2)], { items: [item(2), item(1)] }, [item(2), untaxed(1)]],
    [[untaxed(1), item(2), item(2)], { items: [item(1), item(3)] }, [untaxed(1), item(3)]],
    [[untaxed(1), untaxed(2)], { items: [item(1, 5), item(2, 5)] }, [untaxed(1, 5), untaxed(2, 5)]],
    [[{ ...item(1), fax: null }], { items: [item(2), item(2)] }, [item(2), item(2)]],
    [[untaxed(1)], { items: [item(1), NOTE] }, [untaxed(1), NOTE]],
  ]) {
    assert.deepEqual(await rewritten(t, items, cart), expected);
  }
});

test("an unknown null is kept beside a default that is a date", LIMIT, async (t) => {
  const schema = Cart.extend({ at: z.date().default(new Date(0)) });
  assert.deepEqual(await rewritten(t, [untaxed(1)], { items: [item(1, 5)] }, schema), [untaxed(1, 5)]);
});
