import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, service, signal } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const never = signal("never");
const ignore = () => null;

/** Plays a run on a clock of its own, and gives the keys of its steps, or why it has paused. */
async function stepsOf(t, code) {
  const it = service("s");
  it.workflow("w", code);
  const link = await connected(t, it);
  const [due, keys] = [new Map(), []];
  for (let [message, now] = [start("s/w"), 1000]; ;) {
    const [kind, decisions] = await link.ask(1, message);
    if (kind !== "decision") return decisions;
    for (const [command, number, , time, steps] of decisions[0]) {
      if (command === "return") return keys;
      if (command === "drop") due.delete(number);
      if (command === "chain") keys.push(steps[0][1]);
      if (command === "sleep" || command === "chain") due.set(number, time ?? now);
    }
    const [[number, time]] = [...due].sort((one, other) => one[1] - other[1]);
    due.delete(number);
    [message, now] = [["activate", [time, false, [[number, true, null]]]], time];
  }
}

async function slowly(flow, key, milliseconds = 100) {
  await flow.sleep(milliseconds);
  return flow.call(step, { key });
}

const preludes = {
  "a turn": () => null,
  "a timer": (flow) => flow.sleep(1),
  "a function that returns a promise": async (flow) => flow.sleep(1),
  "a combinator": (flow) => Promise.all([(async () => flow.sleep(1))(), flow.sleep(1)]),
  "a race": (flow) => flow.timeout(10, async () => flow.sleep(1)),
  "another job that it has announced": (flow, announce) => announce((async () => flow.sleep(1))()),
};
const sequels = {
  returns: (_, job) => job,
  awaits: async (_, job) => void (await job),
  leaves: (flow) => flow.signal(never),
};

for (const [after, prelude] of Object.entries(preludes)) {
  for (const [does, sequel] of Object.entries(sequels)) {
    test(`a loser's own job stops if the loser announces it after ${after}, and ${does} it`, LIMIT, async (t) => {
      const code = async (flow) => {
        const resolvers = [];
        for (let count = 0; count < 2; count++) void new Promise((resolve) => resolvers.push(resolve)).then(ignore);
        const announce = (job) => (resolvers.pop()(job), job);
        const side = async () => {
          await prelude(flow, announce);
          return sequel(flow, announce(slowly(flow, "late")));
        };
        await flow.timeout(50, side).catch(ignore);
        await flow.sleep(1000);
      };
      assert.deepEqual(await stepsOf(t, code), []);
    });
  }
}

for (const [does, sequel] of Object.entries(sequels)) {
  test(`a loser's own job stops if the loser announces it in a callback, and ${does} it`, LIMIT, async (t) => {
    const code = async (flow) => {
      let announce;
      void new Promise((resolve) => (announce = (job) => (resolve(job), job))).then(ignore);
      const side = () => flow.sleep(1).then(() => sequel(flow, announce(slowly(flow, "late"))));
      await flow.timeout(50, side).catch(ignore);
      await flow.sleep(1000);
    };
    assert.deepEqual(await stepsOf(t, code), []);
  });
}

/** Each passes a job's outcome on, and then starts the next. */
const runners = {
  "awaits the job": async (job, resolve, next) => {
    const begun = (async () => job())();
    resolve(begun);
    await begun;
    next();
  },
  "reacts to the job": (job, resolve, next) => {
    const begun = job();
    resolve(begun);
    begun.catch(ignore).then(next);
  },
  "awaits the job as it is": async (job, resolve, next) => {
    const begun = job();
    resolve(begun);
    await begun;
    next();
  },
  "waits in a combinator": (job, resolve, next) => {
    const begun = job();
    resolve(begun);
    Promise.allSettled([begun]).then(next);
  },
  "has a finally block": (job, resolve, next) => {
    const run = async () => {
      try {
        return await job();
      } finally {
        next();
      }
    };
    resolve(run());
  },
};

// Known issue: journal/bugs/javascript-race-revokes-shared-result.md
const pausingRunners = {
  "adds a finally": (job, resolve, next) => resolve(job().finally(next)),
  "gives resolve to then": (job, resolve, next) => job().then(resolve, ignore).finally(next),
  "resolves with a job's value": async (job, resolve, next) => {
    resolve(await job());
    next();
  },
};

function limiter(runner) {
  const waiting = [];
  const begin = () => runner(...waiting[0], () => void (waiting.shift() && waiting.length && begin()));
  return (job) => new Promise((resolve) => waiting.push([job, resolve]) === 1 && begin());
}

const behindALoser = (runner) => (flow) => {
  const limit = limiter(runner);
  const extra = flow.timeout(50, () => limit(() => flow.sleep(1)).then(() => flow.signal(never))).catch(ignore);
  return Promise.all([extra, ...[1, 100, 200].map((span) => limit(() => slowly(flow, `${span}`, span)))]);
};

for (const [how, runner] of Object.entries(runners)) {
  test(`a queue that ${how} goes on with others' jobs after its first has lost`, LIMIT, async (t) => {
    assert.deepEqual(await stepsOf(t, behindALoser(runner)), ["1", "100", "200"]);
  });
}

for (const [how, runner] of Object.entries(pausingRunners)) {
  test(`expected to fail: a queue that ${how} goes on after its first has lost`, LIMIT, async (t) => {
    assert.match(await stepsOf(t, behindALoser(runner)), /not from its flow/);
  });
}

for (const [how, runner] of Object.entries({ ...runners, ...pausingRunners })) {
  test(`a queue that ${how} sends no later job of a loser`, LIMIT, async (t) => {
    const code = async (flow) => {
      const limit = limiter(runner);
      let announce;
      void new Promise((resolve) => (announce = (job) => (resolve(job), job))).then(ignore);
      const jobs = [() => slowly(flow, "1", 1), () => announce(slowly(flow, "2")), () => slowly(flow, "3")];
      const side = () => Promise.all(jobs.map(limit));
      await flow.timeout(50, side).catch(ignore);
      await flow.sleep(1000);
    };
    assert.deepEqual(await stepsOf(t, code), ["1"]);
  });
}

const reports = {
  "then(resolve)": (job, resolve) => job.then(resolve),
  "resolve(job.finally())": (job, resolve) => (resolve(job.finally(ignore)), job),
};

for (const [how, report] of Object.entries(reports)) {
  test(`a loser's second stage stops if the loser reports it by ${how}`, LIMIT, async (t) => {
    const code = async (flow) => {
      let onPaid;
      void new Promise((resolve) => (onPaid = resolve)).then(ignore);
      const side = async () => {
        const held = flow.sleep(1);
        void new Promise((resolve) => resolve(held)).then(ignore);
        await held;
        await report(slowly(flow, "late"), onPaid);
      };
      await flow.timeout(50, side).catch(ignore);
      await flow.sleep(1000);
    };
    assert.deepEqual(await stepsOf(t, (flow) => flow.timeout(5000, () => code(flow))), []);
  });
}

test("Promise behaves as usual in a side of a race", LIMIT, async (t) => {
  const side = async () => {
    class Own extends Promise {}
    const plain = new Promise((resolve) => resolve(1));
    assert.ok(plain instanceof Promise && Own.resolve() instanceof Own && new Own(ignore) instanceof Own);
    assert.equal(Promise.resolve(plain), plain);
    assert.equal(plain.constructor, Promise);
    assert.throws(() => new Promise(), TypeError);
    assert.equal(await new Promise(() => assert.fail("thrown")).catch((error) => error.message), "thrown");
  };
  assert.deepEqual(await stepsOf(t, (flow) => flow.timeout(50, side)), []);
});
