/** The conformance suite's application. `sdks/conformance/README.md` says what each part must do. */

import net from "node:net";
import process from "node:process";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import * as tidewater from "../../typescript/dist/index.js";
// `JSON` would round the driver's largest integers.
import { parse, stringify } from "../../typescript/dist/json.js";
import * as z from "../../typescript/node_modules/zod/index.js";

const { Client, ClientError, elsewhere, Failure, loadCluster, RunFailed, serve, service, signal, TimedOut, view } =
  tidewater;
const BUILD = process.env.TIDEWATER_BUILD;

function misbehave(how) {
  if (how === "exit") process.exit(70);
  if (how === "block") Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  throw new Error(how === "throw" ? "a bug" : `there is no operation \`${how}\``);
}

function interpreter(operations) {
  const run = async (context, [name, ...rest]) => (all[name] ? all[name](context, ...rest) : misbehave(name));
  const all = {
    ...operations,
    quote: (_, value) => value,
    async seq(context, ...list) {
      const results = [];
      for (const operation of list) results.push(await run(context, operation));
      return results;
    },
    fail: (_, reason) => Promise.reject(new Failure(reason)),
    async "fail-in-task"() {
      void Promise.reject(new Error("a bug that nothing awaits"));
      await Promise.all([Promise.reject(new Error("a bug"))]);
    },
    "by-build": (context, choices) => run(context, choices[BUILD]),
  };
  return run;
}

function step(fullName) {
  const [owner, name] = fullName.split("/");
  return elsewhere(owner).step(name);
}

async function request(message, signal) {
  const socket = net.connect({ host: "127.0.0.1", port: process.env.OUTSIDE_PORT, signal });
  socket.write(`${stringify(message)}\n`);
  return parse(await text(socket));
}

function accepted(answer, keepWrites = false) {
  if (answer === "spent") throw new Failure(answer, { retryable: true, newKey: true });
  if (!["busy", "declined", "closed"].includes(answer)) return answer;
  throw new Failure(answer, { retryable: answer === "busy", keepWrites });
}

class Declined extends Failure {
  constructor(code) {
    super("declined");
    this.code = code;
  }
}

class CardExpired extends Declined {}

const Person = z.object({
  name: z.string(),
  serial: z.union([z.int(), z.bigint()]),
  ...(BUILD === "new" && { nickname: z.string().nullable().default(null) }),
});

const [store, late] = [service("store"), service("late")];
const [totals, lateTotals] = [store.value("totals"), late.value("totals")];
const rows = store.table("rows", { unchecked: true });
const fleeting = store.table("fleeting", { lifetimeMs: 2000 });
const [ratios, people] = [store.value("ratios"), store.value("people", Person)];
const [rooms, seats] = [store.counter("rooms"), store.pool("seats")];

async function addTo(state, row, amount) {
  const total = ((await state.get(row)) ?? 0) + amount;
  state.set(row, total);
  return total;
}

async function ask(state, detail) {
  const before = (await state.get(totals)) ?? 0;
  const total = before + accepted(await request(["ask", state.key, detail], state.signal));
  state.set(totals, total);
  return total;
}

late.handler("add", { input: z.int() }, (state, amount) => addTo(state, lateTotals, amount));
store.handler("add", { input: z.int() }, (state, amount) => addTo(state, totals, amount));
store.handler("subtract", { input: z.int() }, async (state, amount) => void (await addTo(state, totals, -amount)));
store.handler("total", { query: true }, async (state) => (await addTo(state, totals, 1)) - 1);
store.handler("ask", { readsOutside: true }, ask);
store.handler("ask-briefly", { timeLimitMs: 200 }, ask);
store.handler("swap", { input: Person, output: Person.nullable() }, async (state, person) => {
  const before = await state.get(people);
  state.set(people, person);
  return before ?? null;
});
store.handler(
  "act",
  interpreter({
    key: (state) => state.key,
    "set-fleeting": (state, value) => state.set(fleeting.at("row"), value) ?? null,
    "get-fleeting": async (state) => (await state.get(fleeting.at("row"))) ?? null,
    get: async (state, row) => (await state.get(rows.at(row))) ?? null,
    set: (state, row, value) => state.set(rows.at(row), value) ?? null,
    delete: (state, row) => state.delete(rows.at(row)) ?? null,
    "set-nan": (state) => state.set(ratios, NaN),
    text: (_, length) => "x".repeat(length),
    take: (state, amount, of) => state.take(rooms, amount, { of }),
    "give-back": (state, amount) => state.giveBack(rooms, amount) ?? null,
    used: (state) => state.used(rooms),
    "take-any": async (state, count, of) => (await state.takeAny(seats, count, { of })) ?? null,
    "take-these": (state, items) => state.takeThese(seats, items),
    "put-back": (state, items) => state.putBack(seats, items) ?? null,
    taken: (state) => state.taken(seats),
    decline: (_, code) => Promise.reject(new Declined(code)),
    "fail-keeping-writes": (_, reason) => Promise.reject(new Failure(reason, { keepWrites: true })),
  }),
);

const bank = service("bank");
const receipts = bank.value("receipts", { unchecked: true });
const send = async (name, { idempotencyKey, signal }) =>
  accepted(await request(["send", name, idempotencyKey], signal));
const charge = {
  call: (name, { signal }) => request(["charge", name, null], signal),
  resolve: (name, { signal }) => request(["resolve", name, null], signal),
  record(state, _, answer) {
    state.set(receipts, answer);
    return accepted(answer, true);
  },
};

bank.handler("receipt", { query: true }, (state) => state.get(receipts));
bank.atMostOnce("charge", charge);
bank.atMostOnce("charge-briefly", { ...charge, timeLimitMs: 500 });
bank.idempotent("send", { call: send, attempts: 3 });
bank.idempotent("send-for-ever", { call: send });
bank.idempotent("send-slowly", { call: send, limit: { rate: 2, perMs: 200 } });

async function post(name, amount) {
  const { idempotencyKey, signal } = tidewater.currentCall();
  const answer = await request(["post", name, [amount, idempotencyKey]], signal);
  if (answer === "declined") throw new CardExpired(amount);
  if (answer === "broken" || (answer === "needs the new build" && BUILD !== "new")) throw new Error("a bug");
  return answer;
}

async function watch(name) {
  const { heartbeat, signal } = tidewater.currentCall();
  for (let answer; !signal.aborted; await sleep(20)) {
    if (answer === "fall silent") continue;
    heartbeat();
    if ((answer = await request(["watch", name, null])) === "done") return answer;
  }
  return request(["stopped", name, null]);
}

const unpost = bank.step("unpost", async (name, amount) => void (await request(["unpost", name, amount])));
const PLAIN_STEPS = Object.fromEntries(
  Object.entries({
    post: { retry: { attempts: Infinity, firstPauseMs: 1, longestPauseMs: 50 } },
    "post-thrice": { retry: { attempts: 3, firstPauseMs: 1 }, undo: unpost },
    "post-patiently": { retry: { attempts: Infinity, firstPauseMs: 3_600_000, longestPauseMs: 3_600_000 } },
    "post-soon": { deadlineMs: 300 },
    watch: {},
    "watch-briefly": { timeLimitMs: 3000 },
  }).map(([name, options]) => [name, bank.step(name, options, name.startsWith("post") ? post : watch)]),
);

const flows = service("flows");
const note = signal("note");
const progress = view("progress");
const lines = tidewater.stream("lines");

/** Emits each line that the external system gives. */
const recite = bank.step(
  "recite",
  { retry: { attempts: Infinity, firstPauseMs: 1, longestPauseMs: 50 } },
  async (name) => {
    for (let line; (line = await request(["line", name, null])) !== "end";) {
      if (line === "broken") throw new Error("a bug");
      tidewater.currentCall().emit(lines, line);
    }
  },
);

async function firstOf(events, most) {
  const found = [];
  for await (const { id, kind, first, value } of events) if (found.push([id, kind, first ?? value]) === most) break;
  return found;
}

const doIt = tidewater.question("do");
const block = tidewater.question("block", { value: z.object({ address: z.string().refine(net.isIPv4) }) });

async function answer(flow) {
  const asked = await flow.question(doIt);
  try {
    asked.reply(await run(flow, asked.value));
  } catch (error) {
    if (!(error instanceof Failure) || error instanceof tidewater.Cancelled) throw error;
    asked.refuse(error);
  }
  return null;
}

async function blockHost(flow) {
  const asked = await flow.question(block);
  return asked.reply(asked.value.address) ?? null;
}

const keys = flows.limiter("keys", { concurrency: 1 });

/** Gives a handler for `catch` that passes other errors on. */
const only = (kind, handle) => (error) => (error instanceof kind ? handle(error) : Promise.reject(error));

const buildChain = (flow, input, steps, attempts) =>
  steps.reduce(
    (chain, [name, key, undo]) => chain.step(step(name), { key, undo: undo ? step(undo) : undefined }),
    flow.chain(input, { retry: attempts ? { attempts, firstPauseMs: 1 } : undefined }),
  );

const sharedWaits = new WeakMap();

/** The flow's own waits and the combinators, with no function between them that would take their results. */
const WAITS = {
  chain: (flow, ...details) => buildChain(flow, ...details).run(),
  signal: (flow) => flow.signal(note),
  shared: (flow, number) => sharedWaits.get(flow)[number],
  join: (flow, ...parts) => Promise.all(parts.map((it) => waitOf(flow, it))),
  limit: (flow, part) =>
    isSide(part) ? flow.timeout(1000, waitOf(flow, part)) : Promise.race([waitOf(flow, part), flow.sleep(1000)]),
  traced(flow, part) {
    const wait = waitOf(flow, part);
    wait.finally(() => null).catch(() => null);
    return wait;
  },
};
const isSide = ([name, part]) =>
  name === "chain" || name === "signal" || (["limit", "traced"].includes(name) && isSide(part));
const waitOf = (flow, [name, ...rest]) => (WAITS[name] ? WAITS[name](flow, ...rest) : run(flow, [name, ...rest]));
const read = async (flow, wait) => flow.publish(progress, await wait) ?? null;

const run = interpreter({
  share: (flow, ...waits) =>
    sharedWaits.set(
      flow,
      waits.map((it) => waitOf(flow, it)),
    ) && null,
  read: (flow, wait) => read(flow, waitOf(flow, wait)),
  first: (flow, ...waits) =>
    read(flow, flow.race(...waits.map((it) => (isSide(it) ? waitOf(flow, it) : () => read(flow, waitOf(flow, it)))))),
  all: (flow, ...list) => Promise.all(list.map((it) => run(flow, it))),
  race: (flow, ...sides) => flow.race(...sides.map((it) => () => run(flow, it))),
  timeout: (flow, span, work) => flow.timeout(span, () => run(flow, work)).catch(only(TimedOut, () => "timed out")),
  abandon(flow, abandoned, awaited) {
    void run(flow, abandoned);
    return run(flow, awaited);
  },
  chain: buildChain,
  step: (flow, which, name, amount) => flow.step(PLAIN_STEPS[which], name, amount),
  function: (_, which, name, amount) => PLAIN_STEPS[which](name, amount),
  map: (flow, what, items, concurrency) =>
    flow.map(what === "step" ? postOne : script, items, { concurrency }).then(describeFailed),
  count(flow, prefix, count, concurrency) {
    let number = 0;
    const key = () => `${prefix}-${number++ % 3}`;
    return flow.map(step("store/add"), Array(count).fill(1), { key, concurrency }).then(describeFailed);
  },
  "unless-late": (flow, work) => run(flow, work).catch(only(TimedOut, () => "late")),
  "unless-declined": (flow, work) => run(flow, work).catch(only(Declined, ({ code }) => ({ declined: code }))),
  undo: (flow, name, key, input) => flow.undoWith(step(name), input, { key }) ?? null,
  compensate: (flow) => flow.compensate(),
  catch: (flow, work) =>
    run(flow, work).catch(only(Failure, ({ kind, reason, inDoubt }) => ({ kind, reason, in_doubt: inDoubt }))),
  sleep: (flow, span) => flow.sleep(span),
  signal: (flow) => flow.signal(note),
  child: (flow, id, input) => flow.child(script, input, { id: id ?? undefined }),
  "join-child": (flow, id, input) => flow.child(script, input, { id, join: true }),
  spawn: (flow, id, input) => flow.spawn(script, input, { id: id ?? undefined }),
  "send-signal": (flow, id, value) => flow.sendSignal(script, note, value, { id }),
  publish: (flow, value) => flow.publish(progress, value) ?? null,
  permit: (flow, key, work) => flow.withPermit(keys, { key }, () => run(flow, work)),
  insist: (flow, name, key) => flow.call(step(name), key, { key, retry: { attempts: Infinity, longestPauseMs: 1 } }),
  "continue-as": (flow, input) => flow.continueAs(input),
  shielded: (flow, work) => run(flow.shielded(), work),
  "accounted-for": (flow, work) => run(flow.accountedFor(), work),
  answer,
  emit: (flow, value) => flow.emit(lines, value) ?? null,
  recite: async (_, name) => (await recite(name)) ?? null,
  "block-host": blockHost,
  label: (flow, name, value) => flow.label(name, value) ?? null,
  id: (flow) => flow.id,
  now: (flow) => flow.now().getTime(),
  random: (flow) => flow.random(),
  tell: async (flow, key, work) => flow.call(step("store/ask"), await run(flow, work), { key }),
  patched: (flow, newer, older) => run(flow, flow.patched("change") ? newer : older),
  "was-patched": (flow, newer, older) => run(flow, flow.wasPatched("change") ? newer : older),
  "retire-patch": (flow, newer) => flow.retirePatch("change") ?? run(flow, newer),
  persist: (flow, work) => run(flow, work).catch(() => run(flow, ["persist", work])),
  stray: () => new Promise(() => {}),
});

const script = flows.workflow(
  "script",
  { expose: true, signals: [note], views: [progress], questions: [doIt, block], streams: [lines] },
  run,
);
flows.workflow("single", { expose: true, signals: [note], limit: { concurrency: 1 } }, run);
flows.workflow("serial", { expose: true, signals: [note], serialBy: "account" }, (flow, event) =>
  run(flow, event.script),
);
const postOne = bank.step("post-one", { retry: { attempts: Infinity, firstPauseMs: 1, longestPauseMs: 50 } }, (name) =>
  post(name, 1),
);
const describeFailed = (failed) =>
  failed.map(({ index, failure }) => [index, failure.message, failure instanceof Declined ? failure.code : null]);
flows.workflow("hold", { expose: true, signals: [note], input: Person, output: Person }, async (flow, person) => {
  await flow.signal(note);
  return person;
});

function describe(status) {
  const { state, output = null, reason, inDoubt = false, unreadSignals = [], leftovers, rollbacks = 0 } = status;
  const left = { unread_signals: unreadSignals.map(({ name, id }) => [name, id]), leftovers: leftovers ?? "" };
  left.failure_class = status.failureClass ?? null;
  return { state, output, reason: state === "failed" ? reason : null, in_doubt: inDoubt, rollbacks, ...left };
}

function describeSchedule({ paused, recentRuns, runsStarted, nextTimes }) {
  const next_times = nextTimes.map((it) => it.toISOString().slice(0, 19));
  return { paused, recent_runs: recentRuns, runs_started: runsStarted, next_times };
}

function outcomesOf(prefix, count, request) {
  const unlessMissing = (error) => (error instanceof tidewater.NotFound ? "NotFound" : Promise.reject(error));
  return Promise.all(
    Array.from({ length: count }, (_, number) => request(`${prefix}\u2028${number}`).catch(unlessMissing)),
  );
}

function describeHistory({ run: { status, labels }, input, output = null, steps, events }) {
  const row = (it) => [it.name, it.outcome, it.attempts, it.error ?? null, it.lastCallError ?? null];
  return { status, labels, input, output, steps: steps.map(row), events: events.map((it) => it.kind) };
}

const settlementOf = ({ in_doubt: inDoubt, ...settlement }) => ({ ...settlement, inDoubt });

async function obey(patienceMs) {
  const operator = () => new Client(loadCluster(process.env.TIDEWATER_CLUSTER, { asOperator: true }));
  const client = new Client(undefined, { patienceMs });
  for await (const line of createInterface({ input: process.stdin })) {
    const [method, name, id, [first, second, third, fourth]] = parse(line);
    const workflow = elsewhere(name.split("/")[0]).workflow(name.split("/")[1]);
    const ask = (question) =>
      client.ask(workflow, question, second, { id, questionId: first }).then(
        (reply) => ["replied", reply],
        only(tidewater.NoReply, ({ state, reason }) => [state, state === "ended" ? null : reason]),
      );
    const requests = {
      follow: () => firstOf(client.follow(workflow, lines, { id, after: first }), second),
      "stream-token": () => client.streamToken(workflow, { id, lifetimeMs: first * 1000 }),
      ask: () => ask(doIt),
      "ask-to-block": () => ask(tidewater.question("block")),
      run: () => client.run(workflow, first, { id }),
      "run-all": () => outcomesOf(id, first, (id) => client.run(workflow, second, { id })),
      "await-all": () => outcomesOf(id, first, (id) => client.result(workflow, { id })),
      start: () => client.start(workflow, first, { id }).then(describe),
      status: () => client.status(workflow, { id }).then(describe),
      result: () => client.result(workflow, { id }),
      signal: () => client.signal(workflow, note, second, { id, signalId: first }),
      cancel: () => client.cancel(workflow, { id }),
      "signal-with-start": () => client.signalWithStart(workflow, first, note, third, { id, signalId: second }),
      view: async () => (await client.view(workflow, progress, { id })) ?? null,
      "put-schedule": () =>
        client
          .putSchedule(workflow, first, { id, cron: second, timeZone: third, overlap: fourth })
          .then(describeSchedule),
      schedule: () => client.schedule(workflow, { id }).then(describeSchedule),
      "pause-schedule": () => client.pauseSchedule(workflow, { id }).then(describeSchedule),
      "resume-schedule": () => client.resumeSchedule(workflow, { id }).then(describeSchedule),
      "trigger-schedule": () => client.triggerSchedule(workflow, { id, triggerId: first }),
      "delete-schedule": () => client.deleteSchedule(workflow, { id }).then(() => null),
      schedules: async () => (await client.schedules()).map((it) => it.id),
      query: () => client.query(step(name), { key: id }),
      history: () => operator().history(workflow, { id }).then(describeHistory),
      retry: async () => (await operator().retry(workflow, { id })).outcome,
      settle: async () => (await operator().settle(workflow, settlementOf(first), { id })).outcome,
      fork: () => operator().fork(workflow, { id, fromStep: first.from_step, undone: first.undone }),
      async "repair-all"() {
        const repair = first.length > 1 ? { [first[0]]: first[1] } : first[0];
        const repaired = await operator().repairAll(repair, { labels: { batch: id } });
        return repaired.map((it) => [it.id, it.outcome, it.fork ?? null]);
      },
      async values() {
        const { steps } = await operator().history(workflow, { id, values: true });
        return steps.map(({ key = null, input = null, result = null }) => [key, input, result]);
      },
      runs: async () => (await operator().runs({ workflow, labels: { [first]: id } })).map((it) => it.id),
    };
    const answer = await requests[method]().then(
      (value) => ["ok", value],
      only(ClientError, (error) => [error.name, error instanceof RunFailed ? describe(error.status) : error.message]),
    );
    process.stdout.write(`${stringify(answer)}\n`);
  }
}

const { values, positionals } = parseArgs({ options: { "longest-block": { type: "string" } }, allowPositionals: true });
const [mode, ...rest] = positionals;
const chosen = [flows, store, bank, late].filter(({ name }) => rest.includes(name));
await (mode === "client" ? obey(rest[0] * 1000) : serve(chosen, { longestBlockMs: values["longest-block"] * 1000 }));
