/** The tests' application, whose steps run the SQL that they are given. `app.py` is the same in Python. */

import console from "node:console";
import process from "node:process";

import { Failure, serve, service, signal } from "../typescript/dist/index.js";
import { postgres } from "../typescript/dist/postgres.js";
import { Simulation } from "../typescript/dist/testing.js";

const [bank, database, go] = [service("bank", { shards: 1 }), postgres(process.env.DATABASE_URL), signal("go")];

class Declined extends Failure {
  code = 51;
}

/** Gives the last value that a statement has returned. It uses its argument up. */
async function execute(transaction, statements) {
  let result = null;
  for (const statement of statements.splice(0)) {
    if (statement === "unstorable") result = new Map();
    else if (statement === "nest") await tick();
    else result = (await transaction.query({ text: statement, rowMode: "array" })).rows[0]?.[0] ?? result;
    if (result === "decline") throw new Declined("no funds");
  }
  return result;
}

const reverse = database.step(bank, "reverse", async (transaction) => {
  await transaction.query("INSERT INTO entries (name) SELECT 'undo ' || name FROM entries WHERE name = 'undone'");
});

const tick = database.step(bank, "tick", async (transaction) => {
  await transaction.query("INSERT INTO entries (name) VALUES ('tick')");
});

const OPTIONS = {
  endless: { retry: { attempts: Infinity, firstPauseMs: 10, longestPauseMs: 100 } },
  once: { retry: { attempts: 1 } },
  serial: { retry: { attempts: 1 }, isolation: "serializable" },
  undoable: { undo: reverse },
  hurried: { timeLimitMs: 2000 },
};
const steps = new Map(Object.entries(OPTIONS).map(([name, it]) => [name, database.step(bank, name, it, execute)]));

const script = bank.workflow("script", { expose: true, signals: [go] }, async (flow, lines) => {
  const results = [];
  for (const [name, ...statements] of lines) {
    if (name === "wait") await flow.signal(go);
    else results.push(await (name === "tick" ? tick() : steps.get(name)(statements)));
  }
  return results;
});

/** Ticks as a function, in two simulations, and in one with a mock. */
async function withoutACluster(server) {
  await tick();
  for (const mocks of [[], [], [[tick, () => null]]]) {
    const simulation = await Simulation.start(bank, { mocks, server });
    await simulation.run(script, [["tick"]], { id: "same" }).finally(() => simulation.close());
  }
}

if (process.argv[2] === "forget") console.log(await database.forget(Number(process.argv[3]) * 86_400_000));
else if (process.argv[2] === "test") await withoutACluster(process.argv[3]);
else await serve([bank]);
