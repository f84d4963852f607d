/** Moves money between two accounts in PostgreSQL. Each transaction takes effect exactly once, and needs no key. */

import console from "node:console";
import process from "node:process";

import { Failure, service } from "tidewater";
import { postgres } from "tidewater/postgres";
import { TemporaryCluster } from "tidewater/testing";

const ledger = service("ledger");
const database = postgres(process.env.DATABASE_URL ?? "");

async function add(transaction, account, cents) {
  const query = "UPDATE accounts SET cents = cents + $2 WHERE name = $1 AND cents + $2 >= 0 RETURNING cents";
  const [row] = (await transaction.query(query, [account, cents])).rows;
  if (!row) throw new Failure(`${account} has no account, or too little in it`);
  return row.cents;
}

const deposit = database.step(ledger, "deposit", add);
const withdraw = database.step(ledger, "withdraw", { undo: deposit }, (transaction, account, cents) =>
  add(transaction, account, -cents),
);

const pay = ledger.workflow("pay", { expose: true }, async (flow, payee) => {
  const left = await withdraw("ada", 100);
  return `ada has ${left}, and ${payee} has ${await deposit(payee, 100)}`;
});

const cluster = await TemporaryCluster.start(ledger, { flushMs: 8, server: "tidewater" });
try {
  const payBob = () => cluster.client.run(pay, "bob");
  console.log("The worker dies just after a commit:", await cluster.crashAfter(withdraw, payBob, { of: "worker" }));
  await cluster.client
    .run(pay, "eve")
    .catch((failed) => console.log("A payment fails, and is undone:", failed.message));
  console.log("Every node dies just after a commit:", await cluster.crashAfter(deposit, payBob, { of: "nodes" }));
} finally {
  await cluster.close();
}
