import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, Failure, service, signal } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const vote = signal("vote");
const NO = { kind: "terminal", reason: "no" };

const ok = (number) => [number, true, number];
const call = (flow) => flow.call(step, { key: "k", undo: step });
const wrapped = async (flow) => await call(flow);
const ignore = () => null;

/** What a run that is not being replayed gives up, and how it ends. */
async function outcome(t, code, ...results) {
  const it = service("s");
  it.workflow("w", code);
  const link = await connected(t, it);
  const commands = [];
  for (const message of [start("s/w"), ...results.map((result) => ["activate", [1000, false, [result]]])]) {
    const [kind, decisions] = await link.ask(1, message);
    if (kind !== "decision") return decisions;
    commands.push(...decisions[0]);
  }
  const told = commands.filter(([kind]) => ["drop", "lost", "return", "fail"].includes(kind));
  return told.map(([kind, detail]) => `${kind} ${detail?.reason ?? detail}`).join("; ");
}

/** Runs one job at a time, and starts each from the end of the last. */
function limiter(begin = (job, resolve) => resolve(job)) {
  const waiting = [];
  const next = async () => {
    const [job, resolve] = waiting[0];
    const begun = (async () => job())();
    begin(begun, resolve);
    await begun.catch(ignore);
    waiting.shift();
    if (waiting.length) void next();
  };
  return (job) => new Promise((resolve) => waiting.push([job, resolve]) === 1 && next());
}

test("Promise.any that succeeds gives up a chain that failed after its first step", LIMIT, async (t) => {
  const code = (flow) => Promise.any([flow.chain(1).step(step, { key: "k" }).step(step, { key: "k" }), call(flow)]);
  assert.equal(await outcome(t, code, [2, false, NO], ok(1)), "drop 2; return 1");
});

test("a settled call that loses Promise.race to a plain promise is given up", LIMIT, async (t) => {
  const code = async (flow) => {
    const paid = call(flow);
    await flow.sleep(1);
    return Promise.race([Promise.resolve("late"), paid]);
  };
  assert.equal(await outcome(t, code, ok(1), ok(2)), "drop 1; return late");
});

const derivations = {
  catch: (it) => it.catch(ignore),
  "catch in Promise.resolve": (it) => Promise.resolve(it.catch(ignore)),
  finally: (it) => it.finally(ignore),
  "catch and finally": (it) => it.catch(ignore).finally(ignore).catch(ignore),
  "catch of a combinator": (it) => Promise.race([it]).catch(ignore),
};
const readings = {
  await: async (it) => await it,
  return: async (it) => it,
  then: (it) => it.then((value) => value),
  "Promise.any": (it) => Promise.any([it]),
  "for await": async (it) => {
    for await (const value of [it]) return value;
  },
};

for (const [name, derive] of Object.entries(derivations)) {
  test(`a signal behind a ${name} that loses a race stays unread`, LIMIT, async (t) => {
    const code = (flow) => Promise.race([derive(flow.signal(vote)), flow.sleep(1)]).then(() => call(flow));
    assert.equal(await outcome(t, code, ok(2), ok(1), ok(3)), "drop 1; return 3");
  });
  test(`a signal behind a ${name} is given back by a loser, and then yields nothing`, LIMIT, async (t) => {
    const code = async (flow) => {
      let derived;
      await flow.race(flow.sleep(1), () => Promise.all([(derived = derive(flow.signal(vote))), flow.sleep(1)]));
      return await derived;
    };
    assert.match(await outcome(t, code, ok(2), ok(1)), /`vote` has lost a race/);
  });
  for (const [how, read] of Object.entries(readings)) {
    test(`a call behind a ${name} is taken by ${how}`, LIMIT, async (t) => {
      assert.equal(await outcome(t, (flow) => read(derive(call(flow))), ok(1)), "return 1");
    });
  }
}

for (const work of [call, wrapped]) {
  test(`for await receives a ${work.name} result`, LIMIT, async (t) => {
    assert.equal(await outcome(t, (flow) => readings["for await"](work(flow)), ok(1)), "return 1");
  });
}

test("a call that only a finally has seen end is named and not undone", LIMIT, async (t) => {
  const code = (flow) => call(flow).finally(ignore) && call(flow);
  assert.equal(await outcome(t, code, ok(1), ok(2)), "lost 1; return 2");
});

test("Promise.all yields no result that a race has revoked", LIMIT, async (t) => {
  const code = async (flow) => {
    const calls = [call(flow), call(flow)];
    const both = Promise.all(calls);
    await flow.sleep(1);
    await flow.race(...calls);
    return both.catch((error) => error.name);
  };
  assert.equal(await outcome(t, code, ok(1), ok(2), ok(3)), "drop 2; return Abandoned");
});

test("a race does not revoke a result that a catch has passed on", LIMIT, async (t) => {
  const code = async (flow) => {
    const calls = [call(flow), call(flow)];
    const second = calls[1].catch(ignore);
    await flow.sleep(1);
    return [await flow.race(...calls), await second];
  };
  assert.equal(await outcome(t, code, ok(1), ok(2), ok(3)), "return 1,2");
});

test("a failed Promise.all names the jobs that its limiter had finished", LIMIT, async (t) => {
  const code = (flow) => {
    const limit = limiter();
    const refuse = () => call(flow).then(() => Promise.reject(new Failure("no")));
    return Promise.all([limit(() => wrapped(flow)), limit(refuse)]);
  };
  assert.equal(await outcome(t, code, ok(1), ok(2)), "lost 1; fail no");
});

const besideALoser = (limit) => async (flow) => {
  const extra = flow.race(flow.sleep(1), () => limit(() => flow.sleep(1)).then(() => flow.signal(vote)));
  const jobs = [limit(() => wrapped(flow).then(() => call(flow))), limit(() => call(flow))];
  await extra;
  return Promise.all(jobs);
};

test("a loser leaves alone the jobs that a limiter has started from its own", LIMIT, async (t) => {
  assert.equal(await outcome(t, besideALoser(limiter()), ...[2, 1, 3, 5, 6].map(ok)), "drop 4; return 5,6");
});

// Known issue: journal/bugs/javascript-race-revokes-shared-result.md
test("expected to fail: a loser leaves alone a job whose limiter passes its outcome on by then", LIMIT, async (t) => {
  const ending = await outcome(
    t,
    besideALoser(limiter((job, resolve) => job.then(resolve))),
    ...[2, 1, 4, 5, 6].map(ok),
  );
  assert.throws(() => assert.equal(ending, "drop 3; return 5,6"), /not from its flow/);
});

test("a loser leaves alone its call that other code awaits", LIMIT, async (t) => {
  const code = async (flow) => {
    let shared;
    void flow.race(flow.sleep(1), () => (shared = call(flow)));
    return await shared;
  };
  assert.equal(await outcome(t, code, ok(1), ok(2)), "return 2");
});

for (const [name, begin, told] of [
  ["a wait", (flow) => flow.signal(vote), "drop 1; "],
  ["a wait with a catch", (flow) => flow.signal(vote).catch(ignore), "drop 1; "],
  ["a function", wrapped, "lost 1; "],
]) {
  test(`a loser is not resumed by ${name} that was begun outside it`, LIMIT, async (t) => {
    const code = async (flow) => {
      let status = "expired";
      const outside = begin(flow);
      await flow.race(flow.sleep(1), async () => (status = await outside));
      await flow.sleep(1);
      return status;
    };
    assert.equal(await outcome(t, code, ok(2), ok(1), ok(3)), `${told}return expired`);
  });
}
