/**
 * Steps that are transactions in the application's own PostgreSQL, and take effect exactly once.
 *
 * It needs the package `pg`. `sdks/postgres/README.md` gives the protocol.
 */

import { setTimeout as sleep } from "node:timers/promises";

import pg from "pg";

import type { Details } from "./calls.js";
import { asFailure, fromWire, OutcomeUnknown, toWire, type WireFailure } from "./failure.js";
import { type Json, parse, stringify } from "./json.js";
import { attemptWith, BY_ARGUMENTS, isInStep, type PlainStep, type PlainStepOptions } from "./plain.js";
import { SQL } from "./postgres-sql.js";
import { read, write } from "./schema.js";
import { type Definition, Service } from "./service.js";
import { checkedCode, type Code } from "./signatures.js";

/** A step's first parameter: a connection whose transaction is open. */
export type Transaction = pg.ClientBase;

const ISOLATIONS = ["read committed", "repeatable read", "serializable"] as const;
type Isolation = (typeof ISOLATIONS)[number];

export interface PostgresStepOptions<Arguments extends unknown[], Out> extends PlainStepOptions<Arguments, Out> {
  /** By default the database's own. */
  isolation?: Isolation;
}

type Body<Arguments extends unknown[], Out> = (transaction: Transaction, ...parameters: Arguments) => PromiseLike<Out>;
type Outcome = ["returned", Json] | ["failed", WireFailure] | ["unfinished"];
type Transact = <T>(isolation: Isolation | undefined, work: (transaction: Transaction) => Promise<T>) => Promise<T>;

const TRIES_IN_A_CONFLICT = 10;
/** A serialization failure, and a deadlock. */
const CONFLICTS: unknown[] = ["40001", "40P01"];
/** A node would refuse over 1 MiB, and only after the commit. */
const LARGEST_OUTCOME = 1_000_000;
const UNFINISHED: Outcome = ["unfinished"];

function ignore(): void {
  // A lost connection also fails its next query. Without a listener, Node would end the process.
}

/** One database. */
export class Postgres {
  readonly #pool: pg.Pool;
  readonly #ownsPool: boolean;
  #hasTable = false;

  constructor(database: string | pg.Pool) {
    this.#ownsPool = typeof database === "string";
    this.#pool =
      typeof database === "string"
        ? new pg.Pool({ connectionString: database, connectionTimeoutMillis: 30_000, allowExitOnIdle: true })
        : database;
    // A `pg.Client` can connect too, but all steps would share its one transaction.
    if (!Reflect.has(Object(this.#pool) as object, "idleCount"))
      throw new TypeError("give `postgres` a URL or a `pg.Pool`");
    this.#pool.on("error", ignore);
  }

  /**
   * Makes `(transaction, ...parameters) => …` a step, which a workflow calls with the other parameters.
   * The transaction commits if the function returns, and is rolled back if it throws. The function may run several
   * times, so it must change nothing else.
   */
  step<Arguments extends unknown[], Out>(
    service: Service,
    name: string,
    code: Body<Arguments, Out>,
  ): PlainStep<Arguments, Out>;
  step<Arguments extends unknown[], Out>(
    service: Service,
    name: string,
    options: PostgresStepOptions<Arguments, Out>,
    code: Body<Arguments, Out>,
  ): PlainStep<Arguments, Out>;
  step(service: Service, name: string, second: unknown, third?: unknown): PlainStep<unknown[], unknown> {
    if (!(service instanceof Service)) throw new TypeError('name the service first, as in `step(shop, "pay", pay)`');
    const { isolation, ...options } = (third ? second : {}) as PostgresStepOptions<unknown[], unknown>;
    if (isolation !== undefined && !ISOLATIONS.includes(isolation)) {
      throw new TypeError(`the \`isolation\` of \`${name}\` must be one of: ${ISOLATIONS.join(", ")}`);
    }
    const body = checkedCode(name, third ?? second, Infinity);
    const step = service.step(name, options, (...parameters) => {
      if (isInStep()) throw new TypeError(`only a workflow can call \`${name}\`: from a step it could commit twice`);
      return this.#transact(isolation, async (transaction) => await body(transaction, ...parameters));
    });
    const plain = service.definitions.get(step.name) as Definition;
    service.definitions.set(step.name, {
      ...plain,
      settings: { ...plain.settings, may_repeat_after_restore: false },
      call: (_, call) => this.#attempt(plain, isolation, body, call as Details),
    });
    return step;
  }

  /** Deletes the records of old steps, and gives their number. A step that is repeated after that runs again. */
  async forget(olderThanMs: number): Promise<number> {
    if (!(olderThanMs >= 86_400_000)) {
      throw new RangeError(`a step's record is needed for a day at the very least, and this is ${olderThanMs} ms`);
    }
    await this.#createTable();
    for (let total = 0; ;) {
      const { rowCount } = await this.#pool.query(SQL.forget, [olderThanMs]);
      if (!rowCount) return total;
      total += rowCount;
    }
  }

  /** Closes the connections, unless their pool is the application's. */
  async close(): Promise<void> {
    if (this.#ownsPool) await this.#pool.end();
  }

  async #createTable(): Promise<void> {
    if (!this.#hasTable) await this.#pool.query(SQL.create);
    this.#hasTable = true;
  }

  async #transact<T>(
    isolation: Isolation | undefined,
    work: (transaction: Transaction) => Promise<T>,
    signal?: AbortSignal,
  ): Promise<T> {
    const client = (await this.#pool.connect()).on("error", ignore);
    // Closing the connection rolls its transaction back, and fails the function's next query.
    const abort = (): void => void client.connection.stream.destroy();
    signal?.addEventListener("abort", abort);
    let isBroken = false;
    try {
      signal?.throwIfAborted();
      await client.query(isolation ? `BEGIN ISOLATION LEVEL ${isolation}` : "BEGIN");
      const result = await work(client);
      // A query that has failed, even if nothing awaited it, turns a commit into a rollback with no error.
      const { command } = await client.query("COMMIT");
      if (command !== "COMMIT") throw new Error("a query has failed, so the transaction was rolled back");
      return result;
    } catch (error) {
      await client.query("ROLLBACK").catch(() => (isBroken = true));
      throw error;
    } finally {
      signal?.removeEventListener("abort", abort);
      client.off("error", ignore).release(signal?.aborted === true || isBroken);
    }
  }

  async #attempt(step: Definition, isolation: Isolation | undefined, body: Code, call: Details): Promise<unknown> {
    let outcome: Outcome;
    try {
      await this.#createTable();
      const transact: Transact = (level, work) => this.#transact(level, work, call.signal);
      outcome = await new Attempt(step, body, call, transact).outcome(isolation);
      if (outcome[0] === "returned") return read(step.output, outcome[1]);
    } catch (cause) {
      throw new OutcomeUnknown(cause);
    }
    if (outcome[0] === "failed") throw Object.assign(fromWire(outcome[1]), { newKey: true });
    const reason = `\`${step.name}\` ended its transaction by itself, so some of its writes may stand`;
    throw fromWire({ kind: "terminal", reason, in_doubt: true });
  }
}

class Attempt {
  readonly #id: unknown[];
  readonly #input: string;
  #hasClaimed = false;

  constructor(
    readonly step: Definition,
    readonly body: Code,
    readonly call: Details,
    readonly transact: Transact,
  ) {
    const { idempotencyKey = "", key, host } = call;
    const run = key.startsWith(BY_ARGUMENTS) ? key.slice(BY_ARGUMENTS.length, key.lastIndexOf(":")) : key;
    this.#id = [host.keyScope + idempotencyKey, run];
    this.#input = stringify(write(undefined, call.sent));
  }

  /** The one outcome that the database has for this key. */
  async outcome(isolation: Isolation | undefined): Promise<Outcome> {
    let outcome: Outcome;
    try {
      outcome = await this.#transactDespiteConflicts(isolation);
      if (outcome !== UNFINISHED) return outcome;
    } catch (error) {
      if (!this.#hasClaimed || this.call.signal.aborted) throw error;
      outcome = ["failed", toWire(asFailure(this.call.host.logger, this.step.name, error))];
    }
    // The commit may have got through after all, or a frozen attempt may be about to begin.
    return (await this.transact("read committed", (it) => this.#claim(it, stringify(outcome)))) ?? outcome;
  }

  async #transactDespiteConflicts(isolation: Isolation | undefined): Promise<Outcome> {
    for (let count = 1; ; count++) {
      try {
        return await this.transact(isolation, (transaction) => this.#run(transaction));
      } catch (error) {
        if (count === TRIES_IN_A_CONFLICT || !CONFLICTS.includes(Reflect.get(Object(error), "code"))) throw error;
      }
      await sleep(Math.random() * 2 ** count);
    }
  }

  async #run(transaction: Transaction): Promise<Outcome> {
    const earlier = await this.#claim(transaction, null);
    if (earlier) return earlier;
    // Each try gets arguments of its own, since the function may change them.
    const attempt = attemptWith((...parameters) => this.body(transaction, ...parameters));
    const result = write(this.step.output, await attempt(read(this.step.input, parse(this.#input)), this.call));
    const text = stringify(["returned", result]);
    if (Buffer.byteLength(text) > LARGEST_OUTCOME) {
      throw new RangeError(`its result may have ${LARGEST_OUTCOME} bytes at most`);
    }
    const { rowCount } = await transaction.query(SQL.finish, [...this.#id, text]);
    return rowCount ? (parse(text) as Outcome) : UNFINISHED;
  }

  /** Takes the key, or gives the outcome that it has. This waits for any other attempt that holds the key. */
  async #claim(transaction: Transaction, outcome: string | null): Promise<Outcome | undefined> {
    if ((await transaction.query(SQL.claim, [...this.#id, this.step.name, this.#input, outcome])).rowCount) {
      this.#hasClaimed = true;
      return undefined;
    }
    const [row] = (await transaction.query<{ outcome: string }>(SQL.read, this.#id)).rows;
    if (!row) throw new Error("the step's record was deleted while it was being read");
    return parse(row.outcome) as Outcome;
  }
}

/** One database, by its URL or by a pool of the application's. A URL gets ten connections, at its first use. */
export function postgres(database: string | pg.Pool): Postgres {
  return new Postgres(database);
}
