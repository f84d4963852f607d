/**
 * An ordinary function as a step: any arguments, no key, at least once, with a backoff.
 *
 * It adds no rule. To a node it is an idempotent effect on the run's own id, in a chain that has a `Retry`. An exception is
 * a retryable failure, so the pauses are the journal's timers, which outlast crashes and end at a cancellation.
 */

import { AsyncLocalStorage } from "node:async_hooks";

import { currentContext } from "./context.js";
import type { Flow, Retry } from "./flow.js";
import type { Schema } from "./schema.js";
import type { Call, Limit, Step } from "./service.js";
import type { Code } from "./signatures.js";
import type { Task } from "./task.js";

export const ENDLESS: Retry = { attempts: Infinity, firstPauseMs: 1000, longestPauseMs: 60_000 };

/** Has the node take the arguments for what an undo acts on. */
export const BY_ARGUMENTS = "tidewater.arguments:";

/** How a plain step is called. */
export interface FunctionOptions<Arguments extends unknown[], Out> {
  /** Of the arguments as one array, such as `z.tuple([z.string(), z.int()])`. */
  input?: Schema<Arguments> | undefined;
  output?: Schema<Out> | undefined;
  /** By default an exception is retried without end, after pauses that grow from a second to a minute. */
  retry?: Retry;
  /** Owed once the step has succeeded. It is a plain step of the same service, and gets the same arguments. */
  undo?: PlainStep<NoInfer<Arguments>, unknown>;
  /** The workflow waits so long for all the attempts together, and then gets `TimedOut`. */
  deadlineMs?: number;
}

export interface PlainStepOptions<Arguments extends unknown[], Out> extends FunctionOptions<Arguments, Out> {
  /** An attempt that goes so long without a heartbeat has its signal aborted, and is made again. */
  timeLimitMs?: number;
  limit?: Limit;
}

/** A function that runs at least once for each call of it in a workflow. Anywhere else it is the function itself. */
export interface PlainStep<Arguments extends unknown[], Out> {
  (...parameters: Arguments): Task<Out>;
  /** As `service/name`. */
  readonly name: string;
  /** @internal */
  readonly declared: Step<unknown, Out>;
  /** @internal */
  readonly calling: { retry: Retry; undo: unknown; deadlineMs: number | undefined; parameters: number };
  /** @internal */
  readonly send: (flow: Flow, parameters: Arguments) => Task<Out>;
}

type PlainCall = Call & { readonly idempotencyKey: string };

const calls = new AsyncLocalStorage<PlainCall>();

/** The attempt that this plain step's function is making. It throws anywhere else. */
export function currentCall(): PlainCall {
  const call = calls.getStore();
  if (!call) throw new Error("no plain step is being run here for a workflow");
  return call;
}

export function isInStep(): boolean {
  return calls.getStore() !== undefined;
}

/** Makes one attempt with this function, which is the step's own or a mock. */
export function attemptWith(code: Code): Code {
  return (parameters, call) => calls.run(call as PlainCall, code, ...((parameters ?? []) as unknown[]));
}

/** Without `code`, another program has the function. */
export function plainStep<Arguments extends unknown[], Out>(
  declared: Step<unknown, Out>,
  { retry = ENDLESS, undo, deadlineMs }: FunctionOptions<Arguments, Out>,
  code?: Code,
): PlainStep<Arguments, Out> {
  const { name, service } = declared;
  checkCalling(name, service, retry, undo);
  if (deadlineMs !== undefined && !(deadlineMs > 0))
    throw new RangeError(`the deadline of \`${name}\` must be above 0`);
  const send = (flow: Flow, parameters: Arguments): Task<Out> => {
    // A new parameter with a default then fits the runs that are under way. No arguments are null, which is Rust's `()`.
    const given = parameters.slice(0, parameters.findLastIndex((it) => it !== undefined) + 1);
    const input = given.length > 0 || declared.input ? given : null;
    const key = undo ? BY_ARGUMENTS + flow.id : flow.id;
    const tries = flow.call(declared, input, { key, retry, undo: undo?.declared });
    return deadlineMs ? flow.timeout(deadlineMs, tries) : tries;
  };
  const step = (...parameters: Arguments): unknown => {
    const flow = currentContext()?.owner.run.flow;
    if (flow) return send(flow, parameters);
    if (!code) throw new TypeError(`another program has the code of \`${name}\`, so only a workflow can call it`);
    return code(...parameters);
  };
  Object.defineProperty(step, "name", { value: name });
  return Object.assign(step, {
    declared,
    send,
    calling: { retry, undo, deadlineMs, parameters: code?.length ?? 1 },
  }) as PlainStep<Arguments, Out>;
}

/** For callers whom no compiler checks. */
function checkCalling(name: string, service: string, retry: unknown, undo?: { declared?: { service: string } }): void {
  if (undo && undo.declared?.service !== service) {
    throw new TypeError(`the undo of \`${name}\` must be a plain step of the same service`);
  }
  const isSetting = ([key, value]: [string, unknown]): boolean =>
    key in ENDLESS && typeof value === "number" && value >= (key === "attempts" ? 1 : 0);
  if (typeof retry !== "object" || retry === null || !Object.entries(retry).every(isSetting)) {
    throw new TypeError(`the \`retry\` of \`${name}\` must be such as \`{ attempts: 3, firstPauseMs: 100 }\``);
  }
}
