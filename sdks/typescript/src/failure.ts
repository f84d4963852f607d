/** How code refuses, and how refusals and exceptions are told to a node. */

import { inspect } from "node:util";

import { dataOf, giveClass, isInstance, namesOf, type WireClass } from "./failure-classes.js";

export type FailureKind = "terminal" | "retryable" | "defect" | "cancelled" | "over-limit" | "killed";

export interface WireFailure {
  kind: FailureKind;
  reason: string;
  in_doubt?: boolean;
  keep_writes?: boolean;
  new_key?: boolean;
  class?: WireClass | undefined;
}

/** `console` fits, and so do most logging libraries. */
export interface Logger {
  warn(message: string): void;
  error(message: string): void;
}

export interface FailureOptions extends ErrorOptions {
  /** A chain that has `retry` tries the step again. */
  retryable?: boolean;
  /** A handler's writes are logged although it fails, as for a declined card. */
  keepWrites?: boolean;
  /**
   * The next try of an idempotent call gets a new idempotency key, and not this one's. Ask for it only if the external
   * system has said that it did nothing, and would give that key the same refusal again.
   */
  newKey?: boolean;
}

/**
 * A refusal by a handler, an effect or a workflow. It is remembered like any result, and stops a chain.
 * A subclass reaches the workflow, its parent and the client as itself, with its public fields.
 */
export class Failure extends Error {
  static override [Symbol.hasInstance]<T>(this: { name: string; prototype: T }, value: unknown): value is T {
    return isInstance(value, this as { name: string; prototype: object });
  }

  override name = "Failure";
  readonly kind: FailureKind;
  readonly keepWrites: boolean;
  readonly newKey: boolean;
  /** Whether some of the work may have been done all the same. */
  readonly inDoubt: boolean = false;

  constructor(reason: string, options: FailureOptions = {}) {
    super(reason, options);
    this.kind = options.retryable ? "retryable" : "terminal";
    this.keepWrites = options.keepWrites ?? false;
    this.newKey = options.newKey ?? false;
  }

  get reason(): string {
    return this.message;
  }

  /** The names of the class that was thrown and of its bases, even if this program lacks them. */
  get classNames(): string[] {
    return namesOf(this, [Failure.prototype, Cancelled.prototype, TimedOut.prototype]);
  }
}

/** The workflow, or the child that it awaited, was cancelled. */
export class Cancelled extends Failure {
  override name = "Cancelled";
}

/** The timer of `flow.timeout` came first. */
export class TimedOut extends Failure {
  override name = "TimedOut";
}

/** The runtime has given up the step or the wait that this code belongs to. */
export class Abandoned extends Error {
  override name = "Abandoned";
}

/** @internal Has a plain step called again under its key, where any other exception would be a failure. */
export class OutcomeUnknown extends Error {
  constructor(cause: unknown) {
    super("the outcome is unknown", { cause });
  }
}

export function shorten(reason: string): string {
  return reason.slice(0, 4096).toWellFormed();
}

export function defect(reason: string): WireFailure {
  return { kind: "defect", reason: shorten(reason) };
}

export function fromWire({ kind, reason, in_doubt: inDoubt = false, class: named }: WireFailure): Failure {
  return giveClass(Object.assign(new (kind === "cancelled" ? Cancelled : Failure)(reason), { kind, inDoubt }), named);
}

/** Any other exception of a plain step is a retryable failure, which has the names of its classes. */
export function asFailure(logger: Logger, name: string, error: unknown): Failure {
  const names = error instanceof Error ? namesOf(error, [Error.prototype]) : [];
  const named = names.length > 0 ? { names, data: null } : undefined;
  return failureIn(error) ?? giveClass(new Failure(report(logger, name, error), { retryable: true }), named);
}

export function toWire(failure: Failure): WireFailure {
  const wire: WireFailure = { kind: failure.kind, reason: shorten(failure.reason) };
  if (failure.inDoubt) wire.in_doubt = true;
  if (failure.keepWrites) wire.keep_writes = true;
  if (failure.newKey) wire.new_key = true;
  const names = failure.classNames;
  if (names.length > 0) wire.class = { names, data: dataOf(failure) };
  return wire;
}

/** `Promise.any` wraps its members' failures. The first stands for them all, unless one is another exception. */
export function failureIn(error: unknown): Failure | undefined {
  if (error instanceof AggregateError) {
    const failures = error.errors.map(failureIn);
    return failures.includes(undefined) ? undefined : failures[0];
  }
  return error instanceof Failure ? error : undefined;
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : inspect(error);
}

/** Logs an exception with its stack, and gives the line that the node shows. */
export function report(logger: Logger, name: string, error: unknown): string {
  try {
    logger.error(`\`${name}\` threw ${inspect(error)}`);
    return shorten(`\`${name}\` threw ${error instanceof Error ? `${error.name}: ` : ""}${messageOf(error)}`);
  } catch {
    return `\`${name}\` threw something that cannot be shown`;
  }
}
