import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { elsewhere, Failure, service, signal } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const never = signal("never");
const NO = { kind: "terminal", reason: "no" };

function holding(code) {
  const it = service("s");
  it.workflow("w", code);
  return it;
}

async function decide(t, code, ...results) {
  return (await connected(t, holding(code))).ask(1, start("s/w", ...results));
}

async function two(flow, number) {
  await flow.call(step, number, { key: "k" });
  for (let turn = 0; turn < number; turn++) await null;
  return flow.call(step, number, { key: "k" });
}

const NUMBERS = [7, 6, 5, 4, 3, 2, 1, 0];
const combinators = {
  ...Object.fromEntries(
    ["all", "race", "any", "allSettled"].map((name) => [
      `Promise.${name}`,
      (flow) => Promise[name](NUMBERS.map((number) => two(flow, number))),
    ]),
  ),
  "flow.race": (flow) => flow.race(...NUMBERS.map((number) => () => two(flow, number))),
};

for (const [name, code] of Object.entries(combinators)) {
  test(`${name} replays alike, however results are batched and whatever other runs do`, LIMIT, async (t) => {
    const link = await connected(t, holding(code));
    const play = async (id) => {
      let seed = id;
      const roll = (sides) => (seed = (seed * 48271) % 2147483647) % sides;
      const [head, results, open] = [start("s/w").slice(0, -1), [], []];
      let [, [commands]] = await link.ask(id, start("s/w"));
      const all = [...commands];
      while (commands.at(-1)?.[0] !== "return") {
        open.push(...commands.filter(([kind]) => kind === "chain").map(([, number]) => [number, true, number]));
        const come = Array.from(
          { length: Math.min(open.length, 1 + roll(4)) },
          () => open.splice(roll(open.length), 1)[0],
        );
        results.push(...come);
        [, [commands]] = await link.ask(id, ["activate", [1000, false, come]]);
        all.push(...commands);
      }
      const [, replayed] = await link.ask(id, [...head, start("s/w", ...results).at(-1)]);
      assert.deepEqual(replayed.flat(), all);
    };
    await Promise.all(Array.from({ length: 100 }, (_, index) => play(index + 1)));
  });
}

test("a race withdraws only the waits of its loser, however deep they are", LIMIT, async (t) => {
  const code = async (flow) => {
    const outsider = flow.signal(signal("outside"));
    const loser = async () => {
      await null;
      await flow.timeout(5, () => Promise.all([flow.signal(never), outsider]));
    };
    await flow.race(loser, flow.sleep(1));
    return outsider;
  };
  const [, decisions] = await decide(t, code, [2, true, null], [1, true, "kept"]);
  assert.deepEqual(decisions.slice(1), [
    [
      ["drop", 3],
      ["drop", 4],
    ],
    [["return", "kept"]],
  ]);
});

test("a function that has lost a race sends nothing when something else wakes it", LIMIT, async (t) => {
  const code = async (flow) => {
    const outsider = flow.sleep(9);
    await flow.race(() => outsider.then(() => flow.call(step, { key: "k" })), flow.sleep(1));
    await outsider;
  };
  const [, decisions] = await decide(t, code, [2, true, null], [1, true, null]);
  assert.deepEqual(decisions.slice(1), [
    [],
    [
      ["patch", "tidewater.branches", true],
      ["return", null],
    ],
  ]);
});

test("a replay has the SDK's required patch even if the code no longer shares a promise", LIMIT, async (t) => {
  const node = await connected(
    t,
    holding((flow) => flow.sleep(1)),
  );
  const [, decisions] = await node.ask(1, start("s/w", [1, true, null]).with(5, ["tidewater.branches"]));
  assert.deepEqual(decisions[0].at(-1), ["patch", "tidewater.branches", true]);
});

test("awaiting a task that has lost a race pauses the run", LIMIT, async (t) => {
  const code = async (flow) => {
    const wait = flow.signal(never);
    await flow.race(wait, flow.sleep(1));
    await wait;
  };
  assert.match((await decide(t, code, [2, true, null]))[1], /`never` has lost a race/);
});

test("a race refuses a promise whose waits it could not withdraw", LIMIT, async (t) => {
  assert.match((await decide(t, (flow) => flow.timeout(1, two(flow, 0))))[1], /straight from the flow/);
});

test("a name, a function or a number in the wrong place pauses the run, and says what to pass", LIMIT, async (t) => {
  const mistakes = [
    [(flow) => flow.signal("approve"), /as it was declared/],
    [(flow) => flow.child("s/w", { id: "1" }), /as it was declared/],
    [(flow) => flow.call(two, { key: "k" }), /no handler or effect/],
    [(flow) => flow.call(step), /`other\/step` needs a string as its key/],
    [(flow) => flow.call(step, { key: 7 }), /needs a string as its key/],
  ];
  for (const [code, advice] of mistakes) assert.match((await decide(t, code))[1], advice);
});

test("a failure wins a race", LIMIT, async (t) => {
  const code = (flow) => flow.timeout(5, flow.chain(1).step(step, { key: "k" }));
  const [, decisions] = await decide(t, code, [2, false, NO]);
  assert.deepEqual(decisions[1], [
    ["drop", 1],
    ["fail", NO],
  ]);
});

test("Promise.any fails the run with the first of its failures", LIMIT, async (t) => {
  const code = (flow) => Promise.any([flow.call(step, { key: "k" }), Promise.reject(new Failure("later"))]);
  assert.deepEqual((await decide(t, code, [1, false, NO]))[1][1], [["fail", NO]]);
});

test("a chain that is awaited twice is sent once", LIMIT, async (t) => {
  const code = async (flow) => {
    const chain = flow.chain(1).step(step, { key: "k" });
    return [await chain, await chain];
  };
  assert.deepEqual((await decide(t, code, [1, true, 2]))[1][1], [["return", [2, 2]]]);
});

test("a chain that was built before its undo ran is not sent", LIMIT, async (t) => {
  const code = async (flow) => {
    flow.undoWith(step, null, { key: "k" });
    const late = flow.chain(null).step(step, { key: "k" });
    await flow.compensate();
    await late;
  };
  const [, [, [[kind, failure]]]] = await decide(t, code, [1, true, null]);
  assert.deepEqual([kind, failure.reason.slice(0, 8)], ["fail", "not sent"]);
});

test("an input that cannot be written fails the run, and that of an undo pauses it", LIMIT, async (t) => {
  const [, [[[kind, failure]]]] = await decide(t, (flow) => flow.call(step, new Date(), { key: "k" }));
  assert.deepEqual([kind, failure.kind], ["fail", "defect"]);
  const undo = (flow) => assert.throws(() => flow.undoWith(step, new Date(), { key: "k" }));
  assert.equal((await decide(t, undo))[0], "unfit");
});

test("code that a foreign timer wakes pauses its run", LIMIT, async (t) => {
  let woken;
  const code = (flow) => Promise.all([flow.signal(never), (woken = sleep(1).then(() => void flow.sleep(1)))]);
  const link = await connected(t, holding(code));
  await link.ask(1, start("s/w"));
  await woken;
  assert.match((await link.ask(1, ["activate", [1000, false, [[1, true, null]]]]))[1], /not from its flow/);
});

test("timers keep within the protocol", LIMIT, async (t) => {
  const code = (flow) =>
    Promise.all([flow.sleep(0.5), flow.sleepUntil(new Date(5000)), flow.sleep(Infinity), flow.sleep(-1)]);
  const [, [commands]] = await decide(t, code);
  assert.deepEqual(
    commands.map((it) => it[3]),
    [1001, 5000, "integer 9007199254740991", 1000],
  );
});

test("the run that was used least recently is evicted", LIMIT, async (t) => {
  const link = await connected(
    t,
    holding((flow) => flow.signal(never)),
    { cachedRuns: 2 },
  );
  const wake = async (id) => (await link.ask(id, ["activate", [1000, false, []]]))[0];
  await link.ask(1, start("s/w"));
  await link.ask(2, start("s/w"));
  await wake(1);
  await link.ask(3, start("s/w"));
  assert.deepEqual([await wake(1), await wake(2), await wake(3)], ["decision", "miss", "decision"]);
});

const ok = (number) => [number, true, null];
const call = (flow) => flow.call(step, { key: "k" });
const wrapped = async (flow) => await call(flow);

async function lastOf(t, work, ...results) {
  const code = async (flow) => {
    await work(flow);
    throw new Failure("no");
  };
  return (await decide(t, code, ...results))[1].at(-1).slice(0, -1);
}

const givenUp = {
  "an awaited Promise.all": [(flow) => Promise.all([call(flow), flow.chain(1).step(step, { key: "k" })]), []],
  "an awaited Promise.allSettled in another": [
    (flow) => Promise.all([Promise.allSettled([call(flow)]), call(flow)]),
    [],
  ],
  "a call that is awaited late": [
    async (flow) => {
      const early = call(flow);
      await flow.sleep(1);
      await early;
    },
    [],
  ],
  "a call that is never awaited": [(flow) => call(flow) && flow.sleep(1), [["drop", 1]]],
  "a Promise.all that is never awaited": [(flow) => Promise.all([call(flow)]) && flow.sleep(1), [["drop", 1]]],
  "an abandoned function": [(flow) => wrapped(flow) && flow.sleep(1), [["lost", 1]]],
};

for (const [name, [work, told]] of Object.entries(givenUp)) {
  test(`a run that fails after ${name} gives up ${told.length} results`, LIMIT, async (t) => {
    assert.deepEqual(await lastOf(t, work, ok(1), ok(2)), told);
  });
}

for (const name of ["race", "any"]) {
  for (const [loser, told] of [
    [call, "drop"],
    [wrapped, "lost"],
  ]) {
    test(`a ${loser.name} loser of Promise.${name} that comes back is given up at the end`, LIMIT, async (t) => {
      const work = (flow) => Promise[name]([flow.sleep(1), loser(flow)]).then(() => flow.sleep(1));
      assert.deepEqual(await lastOf(t, work, ok(1), ok(2), ok(3)), [[told, 2]]);
    });
  }
}

const nap = async (flow) => await flow.sleep(1);
const refusal = (flow) => nap(flow).then(() => Promise.reject(new Failure("no")));
const losers = {
  "loses a Promise.race": (flow) => Promise.race([flow.sleep(1), wrapped(flow)]),
  "loses a Promise.race to another": (flow) => Promise.race([nap(flow), wrapped(flow)]),
  "loses a Promise.any over a set": (flow) => Promise.any(new Set([nap(flow), wrapped(flow)])),
  "loses inside a Promise.all": (flow) => Promise.race([flow.sleep(1), Promise.all([wrapped(flow)])]),
  "is left by a Promise.all that fails": (flow) => Promise.all([refusal(flow), wrapped(flow)]).catch(() => null),
};

for (const [name, work] of Object.entries(losers)) {
  test(`a run that succeeds names the call of a function that ${name}`, LIMIT, async (t) => {
    const [, decisions] = await decide(t, (flow) => work(flow).then(() => nap(flow)), ok(1), ok(2), ok(3));
    assert.deepEqual(decisions.at(-1), [
      ["lost", 2],
      ["return", null],
    ]);
  });
}

test("a run that succeeds names no call of the functions in a Promise.all", LIMIT, async (t) => {
  const code = async (flow) => {
    await Promise.race([flow.sleep(1)]);
    await Promise.all([wrapped(flow), wrapped(flow)]);
  };
  const [, decisions] = await decide(t, code, ok(1), ok(3), ok(2));
  assert.deepEqual(decisions.at(-1), [["return", null]]);
});

function semaphore() {
  let free = Promise.resolve();
  return async (work) => {
    const turn = free;
    let release;
    free = new Promise((resolve) => (release = resolve));
    await turn;
    try {
      return await work();
    } finally {
      release();
    }
  };
}

/** Gives every command its result in turn, and returns the `lost` commands of a run that then succeeds. */
async function lostBy(t, work) {
  const link = await connected(
    t,
    holding(async (flow) => void (await work(flow))),
  );
  const [, [commands]] = await link.ask(1, start("s/w"));
  for (let number = 1; !["return", "continue-as"].includes(commands.at(-1)[0]); number++) {
    commands.push(...(await link.ask(1, ["activate", [1000, false, [ok(number)]]]))[1][0]);
  }
  return commands.filter(([kind]) => kind === "lost");
}

const callThenRefusal = (flow) => wrapped(flow).then(() => Promise.reject(new Failure("no")));
const neverAwaited = {
  "an async function": (flow) => wrapped(flow) && nap(flow),
  "a callback of `then`": (flow) => call(flow).then(() => null) && nap(flow),
  "a function with only a `catch`": (flow) => wrapped(flow).catch(() => null) && nap(flow),
  "a function that goes on waiting": (flow) => wrapped(flow).then(() => flow.signal(never)) && nap(flow),
  "a Promise.all of functions": (flow) => Promise.all([wrapped(flow)]) && nap(flow),
  "a function inside an awaited one": (flow) => Promise.all([(async () => wrapped(flow) && (await nap(flow)))()]),
  "a function inside a race's winner": (flow) => flow.race(() => wrapped(flow) && nap(flow)),
  "a function that hands a semaphore on": (flow, limit = semaphore()) =>
    limit(() => call(flow)) && limit(() => nap(flow)),
  "a function before continueAs": (flow) => wrapped(flow) && nap(flow).then(() => flow.continueAs()),
};

for (const [name, work] of Object.entries(neverAwaited)) {
  test(`a run that succeeds names the call of ${name} if that is never awaited`, LIMIT, async (t) => {
    assert.deepEqual(await lostBy(t, work), [["lost", 1]]);
  });
}

const awaited = {
  "a function in a function": async (flow) => (async () => [await wrapped(flow), await wrapped(flow)])(),
  "a function that returns another's promise": async (flow) => (await wrapped(flow)) ?? wrapped(flow),
  "a function that ended long before": async (flow) => {
    const early = wrapped(flow);
    await nap(flow);
    await early;
  },
  "functions in another order than they end": async (flow) => {
    for (const each of [wrapped(flow), wrapped(flow), wrapped(flow)].reverse()) await each;
  },
  "nested combinators of functions": (flow) =>
    Promise.all([Promise.allSettled([callThenRefusal(flow), two(flow, 3)]), call(flow), wrapped(flow)]),
  "a Promise.any whose functions all fail": (flow) =>
    Promise.any([callThenRefusal(flow), callThenRefusal(flow)]).catch(() => null),
  "the winner of a Promise.race": (flow) => Promise.race([wrapped(flow), flow.signal(never)]),
  "the winner of flow.race": (flow) => flow.race(() => wrapped(flow), flow.signal(never)),
  "a function that throws": (flow) => callThenRefusal(flow).catch(() => nap(flow)),
  "a `finally`": (flow) => wrapped(flow).finally(() => wrapped(flow)),
  "a promise that a function's `then` resolves": (flow) => new Promise((resolve) => wrapped(flow).then(resolve)),
  "thenables of a library": (flow) => Promise.all([1, 2].map(() => ({ then: (done) => wrapped(flow).then(done) }))),
  "a function that a microtask starts": (flow) =>
    new Promise((resolve) => queueMicrotask(() => resolve(wrapped(flow)))),
  "functions that share a semaphore": (flow, limit = semaphore()) =>
    Promise.all([1, 2, 3].map(() => limit(() => call(flow)))),
  "an async generator": async (flow) => {
    async function* pages() {
      yield await call(flow);
      yield wrapped(flow);
      await call(flow);
    }
    for await (const page of pages()) assert.equal(page, null);
  },
  "a function before another calls continueAs": async (flow) => {
    await wrapped(flow);
    await nap(flow).then(() => flow.continueAs());
  },
};

for (const [name, work] of Object.entries(awaited)) {
  test(`a run that awaits ${name} names no call as lost`, LIMIT, async (t) => {
    assert.deepEqual(await lostBy(t, work), []);
  });
}

test("a Promise.all that fails gives up the result beside the failure", LIMIT, async (t) => {
  assert.deepEqual(await lastOf(t, (flow) => Promise.all([call(flow), call(flow)]), ok(1), [2, false, NO]), [
    ["drop", 1],
  ]);
});

test("steps inside a timeout that ends in time are received", LIMIT, async (t) => {
  const work = (flow) => flow.timeout(5, () => call(flow).then(() => call(flow)));
  assert.deepEqual(await lastOf(t, work, ok(2), ok(3)), [["drop", 1]]);
});

test("a signal that a timed-out function has had is not given back", LIMIT, async (t) => {
  const votes = (flow) => Promise.all([flow.signal(never)]).then(() => flow.signal(never));
  const work = (flow) => flow.race(flow.sleep(1), () => votes(flow));
  assert.deepEqual(await lastOf(t, work, ok(2), ok(1)), [["drop", 3]]);
});

test("awaiting a signal that was given back pauses the run", LIMIT, async (t) => {
  const code = async (flow) => {
    let first;
    await flow.race(flow.sleep(1), () => Promise.all([(first = flow.signal(never)), flow.signal(never)]));
    await first;
  };
  assert.match((await decide(t, code, ok(2), ok(1)))[1], /`never` has lost a race/);
});
