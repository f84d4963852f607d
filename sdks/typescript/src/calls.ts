/** Makes one attempt of an effect's `call` or `resolve`. It has its final reply only once its code has really ended. */

import { AsyncResource } from "node:async_hooks";

import type { Connection } from "./connection.js";
import {
  Abandoned,
  asFailure,
  defect,
  Failure,
  type Logger,
  messageOf,
  OutcomeUnknown,
  report,
  shorten,
  toWire,
} from "./failure.js";
import type { Host } from "./host.js";
import { type Json, wholeKey } from "./json.js";
import { atRest } from "./rest.js";
import { LossyValue, readStable, write } from "./schema.js";
import type { Call, Definition } from "./service.js";
import { emitMessage } from "./streams.js";

export type WireCall = [
  verb: "call" | "resolve",
  name: string,
  key: string | null,
  input: Json,
  timeLimitMs: number,
  detail: string | boolean | null,
];

// A timer that is set for longer fires at once.
export const LONGEST_TIMER_MS = 2 ** 31 - 1;
const MOST_QUEUED = 16;
/** For a worker that has no call past its queue. A crash of one node closes the queues of all its workers. */
const MOST_QUEUED_AT_A_STANDSTILL = 4;
/** How long code has to end once its signal is aborted. */
const ABORT_MS = 100;

/** An object literal's getters would be allocated as old, and keep each call alive until a full collection. */
export class Details implements Call {
  readonly idempotencyKey: string | undefined;
  readonly afterRestore: boolean | undefined;
  readonly #key: string | null;
  readonly #aborter: AbortController;
  #hasGivenSignal = false;

  constructor(
    key: string | null,
    detail: string | boolean | null,
    aborter: AbortController,
    readonly queued: Call["queued"],
    readonly emit: Call["emit"],
    readonly heartbeat: Call["heartbeat"],
    /** The input, as the node has it. */
    readonly sent: Json,
    readonly host: Host,
  ) {
    this.idempotencyKey = typeof detail === "string" ? detail : undefined;
    this.afterRestore = typeof detail === "boolean" ? detail : undefined;
    this.#key = key;
    this.#aborter = aborter;
  }

  get key(): string {
    if (this.#key !== null) return wholeKey(this.#key);
    throw new Error("the step's key is not known, since its run was killed while it was paused");
  }

  /** Making a signal costs more than the rest of a call, so one is made only for code that uses it. */
  get signal(): AbortSignal {
    this.#hasGivenSignal = true;
    return this.#aborter.signal;
  }

  /** A function that has taken this for a second input must not send it anywhere. */
  toJSON(): never {
    throw new TypeError("the second parameter of `call` and `resolve` is a `Call`, and no input");
  }

  [Symbol.toPrimitive](): never {
    return this.toJSON();
  }

  /** Code that has caught its abort may answer without having heard from the external system. */
  get isInterrupted(): boolean {
    return this.#hasGivenSignal && this.#aborter.signal.aborted;
  }
}

export function attempt(connection: Connection, id: number, [verb, name, key, sent, limit, detail]: WireCall): void {
  const { definitions, logger, calls, overdueCalls, queuedCalls } = connection.host;
  const definition = definitions.get(name);
  const kind = verb === "call" && detail !== null ? "idempotent" : "at-most-once";
  if (definition?.settings.kind !== kind) {
    connection.finish(id, ["unfit", `this worker has no ${kind} effect \`${name}\``]);
    return;
  }
  let input: unknown;
  try {
    input = readStable(definition.input, sent, { fillsTimes: verb === "call" });
  } catch (error) {
    const reply = verb === "resolve" || error instanceof LossyValue ? "unfit" : "not-called";
    connection.finish(id, [reply, shorten(`cannot read the input of \`${name}\`: ${messageOf(error)}`)]);
    return;
  }
  const mostQueued = Math.min(Math.max(calls.size, MOST_QUEUED_AT_A_STANDSTILL), MOST_QUEUED);
  if (verb === "call" && kind === "at-most-once" && (queuedCalls.get(name) ?? 0) >= mostQueued) {
    connection.finish(id, ["busy"]);
    return;
  }
  const aborter = new AbortController();
  let hasBeaten = false;
  const heartbeat = (): void => void (hasBeaten = true);
  const emit: Call["emit"] = (stream, value) => {
    const message = emitMessage(stream, value);
    if (calls.has(giveUp)) connection.send(id, message);
  };
  const queued: Call["queued"] = (wait) => countWhile(wait, queuedCalls, name);
  const call = new Details(key, detail, aborter, queued, emit, heartbeat, sent, connection.host);
  const end = (reply: unknown[]): void => {
    clearTimeout(timer);
    overdueCalls.delete(giveUp);
    if (!calls.delete(giveUp)) return;
    connection.interrupts.delete(id);
    connection.finish(id, reply);
  };
  const giveUp = (why: string): void => {
    end(["unclear", why]);
    aborter.abort(new Abandoned(why));
  };
  const late = `\`${name}\` passed its time limit of ${limit} ms`;
  const tellOfDelay = (): void => {
    // `resolve` closes an at-most-once call safely while that still runs. But the end of its step would free its permit.
    const isAwaited = verb === "resolve" || kind === "idempotent" || definition.hasLimit === true;
    const why = `${late}, and its code is still running`;
    logger.warn(`${why}. Pass \`call.signal\` on to its client`);
    connection.send(id, ["overdue", why, isAwaited]);
    connection.host.noteOverdue(giveUp, { connection, id, isAwaited });
  };
  const stop = (): void => {
    if (hasBeaten && !call.isInterrupted) {
      hasBeaten = false;
      connection.send(id, ["heartbeat"]);
      timer = setTimeout(stop, Math.min(limit, LONGEST_TIMER_MS));
      return;
    }
    timer = setTimeout(tellOfDelay, ABORT_MS);
    aborter.abort(new Abandoned(late));
  };
  let timer = setTimeout(stop, Math.min(limit, LONGEST_TIMER_MS));
  calls.add(giveUp);
  connection.interrupts.set(id, aborter);
  void replyOf(definition, () => definition[verb]?.(input, call), logger).then((reply) => {
    end(call.isInterrupted ? ["unclear", late] : reply);
  });
}

/** A wait that is over at once is not counted, or a batch of calls would look like a queue. */
async function countWhile<T>(wait: PromiseLike<T>, counts: Map<string, number>, name: string): Promise<T> {
  const add = (change: number): void => void counts.set(name, (counts.get(name) ?? 0) + change);
  let isOver = false;
  let added = 0;
  atRest(() => {
    if (!isOver) add((added = 1));
  });
  try {
    return await wait;
  } finally {
    isOver = true;
    add(-added);
  }
}

async function replyOf(definition: Definition, code: () => unknown, logger: Logger): Promise<unknown[]> {
  const { name, answer } = definition;
  let value: unknown;
  try {
    value = await new AsyncResource("call").runInAsyncScope(code);
  } catch (error) {
    if (error instanceof OutcomeUnknown) return ["unclear", report(logger, name, error.cause)];
    if (definition.isPlain) return ["failed", [], toWire(asFailure(logger, name, error))];
    return error instanceof Failure ? ["failed", [], toWire(error)] : ["unclear", report(logger, name, error)];
  }
  try {
    return ["answer", write(answer, value)];
  } catch (error) {
    return ["failed", [], defect(`cannot write the answer of \`${name}\`: ${messageOf(error)}`)];
  }
}
