/** The service of the protocol's example conversations. It uses every part of the SDK, and misuses some on purpose. */

import { once } from "node:events";

import { Cancelled, elsewhere, Failure, retiring, service, signal, TimedOut } from "tidewater";
import { z } from "zod";

const Profile = retiring(z.object({ name: z.string(), credit: z.int() }), "fax");

export const shop = service("shop");
export const balances = shop.value("balance", z.int());
const profile = shop.value("profile", Profile);
const notes = shop.table("notes", { unchecked: true });
const rooms = shop.counter("rooms");
const nights = shop.counter("nights");
const seats = shop.pool("seats");
export const approve = signal("approve", z.int());

const never = (): Promise<never> => new Promise(() => undefined);

const echo = shop.handler("echo", (_, value: unknown) => value);

shop.handler("ids", (state) => [state.key, state.runId, state.stepId]);

const deposit = shop.handler("deposit", { input: z.int() }, async (state, amount) => {
  const total = ((await state.get(balances)) ?? 0) + amount;
  state.set(balances, total);
  if (total < 0) throw new Failure("overdrawn");
  return total;
});

export const balance = shop.handler("balance", { query: true }, async (state) => (await state.get(balances)) ?? 0);

shop.handler("enrol", { input: Profile }, (state, who) => {
  state.set(profile, who);
});

shop.handler("rename", async (state, name: string) => {
  const known = await state.get(profile).catch(() => undefined);
  state.set(profile, { credit: 0, ...known, name });
});

shop.handler("note", async (state, [name, value]: [string, unknown]) => {
  const before = await state.get(notes.at(name));
  if (value === null) state.delete(notes.at(name));
  else state.set(notes.at(name), value);
  return before;
});

shop.handler("compare", async (state, names: string[]) => {
  const found = await Promise.all(names.map((name) => state.get(notes.at(name))));
  return [...found, await state.get(balances)];
});

shop.handler("scribble", async (state) => {
  const written = [1];
  state.set(notes.at("a"), written);
  written.push(2);
  ((await state.get(notes.at("a"))) as number[]).push(3);
  return state.get(notes.at("a"));
});

const book = shop.handler("book", async (state, count: number) => {
  if (!(await state.take(rooms, count, { of: 10 }))) throw new Failure("full", { retryable: true });
  return (await state.used(rooms)) as number;
});

const release = shop.handler("release", (state, count: number) => {
  state.giveBack(rooms, count);
});

shop.handler("stay", (state, night: string) => state.take(nights.at(night), 1, { of: 2 }));

shop.handler("seat", async (state, wanted: number | number[]) =>
  typeof wanted === "number" ? state.takeAny(seats, wanted, { of: 100 }) : state.takeThese(seats, wanted),
);

shop.handler("unseat", (state, held: number[]) => {
  state.putBack(seats, held);
  return state.taken(seats);
});

shop.handler("decline", (state) => {
  state.set(balances, 0);
  throw new Failure("declined", { keepWrites: true });
});

shop.handler("crash", () => {
  throw new Error("boom");
});

shop.handler("look-up", { readsOutside: true }, () => Promise.reject(new Error("boom")));

shop.handler("not-a-number", () => NaN);

shop.handler("hang", never);

shop.atMostOnce("charge", {
  input: Profile,
  async call({ name }, { signal }) {
    if (name === "timeout") throw new Error("boom");
    if (name === "hang") await once(signal, "abort");
    if (name === "refuse") throw new Failure("refused");
    return "approved";
  },
  resolve: (_, { afterRestore }) => (afterRestore ? "restored" : "closed"),
  record(state, who, status) {
    state.set(balances, who.credit);
    return status;
  },
});

const mail = shop.idempotent("mail", {
  call: (_: string, { key, idempotencyKey }) => [key, idempotencyKey],
  attempts: 3,
});

export const order = shop.workflow("order", { input: z.int(), expose: true, signals: [approve] }, (flow, count) =>
  flow.chain(count, { retry: {} }).step(book, { key: flow.id, undo: release }).step(deposit, { key: flow.id }),
);

shop.workflow("both", (flow) => {
  const key = flow.id;
  return Promise.all(["a", "b"].map(async (word) => flow.call(echo, await flow.call(echo, word, { key }), { key })));
});

function unlessLate<T>(value: T): (error: unknown) => T {
  return (error) => {
    if (error instanceof TimedOut) return value;
    throw error;
  };
}

shop.workflow("approval", (flow) => flow.timeout(60_000, () => flow.signal(approve)).catch(unlessLate(null)));

shop.workflow("quorum", async (flow) => {
  const both = () => Promise.all([flow.signal(approve), flow.signal(approve)]);
  return (await flow.timeout(60_000, both).catch(unlessLate(null))) ?? [await flow.signal(approve)];
});

shop.workflow("careless", async (flow) => {
  void flow.call(mail, "ada", { key: flow.id });
  await flow.signal(approve);
  throw new Failure("no luck");
});

shop.workflow("hurry", async (flow) => {
  const booking = flow.timeout(1000, () => flow.call(book, 1, { key: flow.id, undo: release }));
  return flow.call(echo, await booking.then(() => true, unlessLate(false)), { key: flow.id });
});

shop.workflow("linger", async (flow) => {
  await flow.call(echo, { key: flow.id });
  return flow.timeout(60_000, async () => {
    await flow.call(mail, "ada", { key: flow.id });
    return flow.signal(approve);
  });
});

const nap = shop.workflow("nap", async (flow) => {
  await flow.sleep(1500);
  return [flow.now().getTime(), flow.random(), flow.uuid()];
});

shop.workflow("family", async (flow, count: number) => {
  await flow.spawn(nap, { id: `${flow.id}-nap` });
  return flow.child(order, count, { id: `${flow.id}-order` });
});

shop.workflow("saga", async (flow) => {
  flow.undoWith(release, 1, { key: flow.id });
  try {
    await flow.accountedFor().call(book, 1, { key: flow.id });
    return "booked";
  } catch (error) {
    if (!(error instanceof Failure && error.inDoubt)) throw error;
    await flow.compensate();
    return "undone";
  }
});

shop.workflow("reword", (flow) =>
  flow.call(book, 1, { key: flow.id }).catch((cause: unknown) => Promise.reject(new Failure("no luck", { cause }))),
);

shop.workflow("tidy", async (flow) => {
  try {
    await flow.sleep(60_000);
  } catch (error) {
    if (error instanceof Cancelled) await flow.shielded().call(echo, flow.isCancelled, { key: flow.id });
    throw error;
  }
});

shop.workflow("patchy", async (flow) => {
  flow.retirePatch("old");
  await flow.call(echo, flow.patched("new"), { key: flow.id });
  return [flow.patched("new"), flow.wasPatched("gone")];
});

shop.workflow("tally", async (flow, total: number) => flow.continueAs(total + (await flow.signal(approve))));

shop.workflow("fetch", async (flow) => {
  const findProfile = elsewhere("shop").step("echo", { output: Profile });
  return (await flow.call(findProfile, { key: flow.id })).name;
});

shop.workflow("unwritable", () => NaN);

shop.workflow("broken", () => {
  throw new Error("boom");
});

shop.workflow("stuck", never);
