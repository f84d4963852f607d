/**
 * Gives a workflow the flow's time and random numbers where it asks the platform for the real ones.
 *
 * A replay could not repeat the real ones. Each such function is replaced for the whole process, by one that calls the
 * original unless a workflow's code is running. What is meant for secrets throws there instead.
 */

import crypto from "node:crypto";
import { syncBuiltinESMExports } from "node:module";
import os from "node:os";

import { currentContext } from "./context.js";
import type { Run } from "./run.js";

type Method = (...parameters: unknown[]) => unknown;
/** Gives `undefined` for a caller that gets the real value. */
type StandIn = (run: Run, caller: () => string | undefined, parameters: unknown[]) => unknown;

/** Stands for the application among the names of packages. */
export const OWN = "";

const SDK = new URL(".", import.meta.url).href;

export function fractionOf(draw: Buffer): number {
  return Number(draw.readBigUInt64BE() >> 11n) / 2 ** 53;
}

export function uuidOf(draw: Buffer): string {
  draw.writeUInt8((draw.readUInt8(6) & 0x0f) | 0x40, 6);
  draw.writeUInt8((draw.readUInt8(8) & 0x3f) | 0x80, 8);
  return draw.toString("hex", 0, 16).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

function runningWorkflow(): Run | undefined {
  const run = currentContext()?.owner.run;
  return run?.isRunningCode ? run : undefined;
}

/** The package of the code that has called `guard`, or `undefined` if that is Node's or the SDK's. */
function packageCalling(guard: Method): string | undefined {
  // eslint-disable-next-line @typescript-eslint/unbound-method -- it is only put back
  const { prepareStackTrace, stackTraceLimit } = Error;
  const holder: { stack?: string } = {};
  Error.stackTraceLimit = 3;
  Error.prepareStackTrace = (_, sites) => sites.map((site) => site.getFileName()).find(Boolean) ?? "";
  Error.captureStackTrace(holder, guard);
  const file = holder.stack ?? "";
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  if (file.startsWith("node:") || file.startsWith(SDK)) return undefined;
  return /.*node_modules[/\\]((?:@[^/\\]+[/\\])?[^/\\]+)/.exec(file)?.[1] ?? OWN;
}

function replace(owner: object, name: string, standIn: StandIn): void {
  const real = Reflect.get(owner, name) as Method;
  function guard(this: unknown, ...parameters: unknown[]): unknown {
    const run = runningWorkflow();
    return (run && standIn(run, () => packageCalling(guard), parameters)) ?? real.apply(this, parameters);
  }
  Object.defineProperty(owner, name, { value: Object.assign(guard, real), writable: true, configurable: true });
}

/** A library may compare two readings of a steady clock, of which only one was made in a workflow. */
function steadyClock(read: (time: number, parameters: unknown[]) => unknown): StandIn {
  return (run, caller, parameters) => (caller() === OWN ? read(run.time, parameters) : undefined);
}

function secondsAndNanoseconds(time: number, [since]: unknown[]): [number, number] {
  const [seconds, nanoseconds] = (since ?? [0, 0]) as [number, number];
  const span = time - seconds * 1000 - nanoseconds / 1e6;
  const whole = Math.floor(span / 1000);
  return [whole, Math.round((span - whole * 1000) * 1e6)];
}

function replaceClocks(): void {
  replace(Date, "now", (run) => run.time);
  globalThis.Date = Date.prototype.constructor = new Proxy(Date, {
    apply: (native) => new native(native.now()).toString(),
    construct: (native, parameters, target) =>
      Reflect.construct(native, parameters.length ? parameters : [native.now()], target) as Date,
  });
  replace(performance, "now", steadyClock(Number));
  replace(
    process.hrtime,
    "bigint",
    steadyClock((time) => BigInt(time) * 1_000_000n),
  );
  replace(process, "hrtime", steadyClock(secondsAndNanoseconds));
  for (const owner of [process, os])
    replace(
      owner,
      "uptime",
      steadyClock((time) => time / 1000),
    );
}

function drawing(convert: (draw: Buffer) => unknown): StandIn {
  return (run, caller) => {
    const name = caller();
    return name === undefined ? undefined : convert(run.drawFor(name));
  };
}

function refuseSecret(): never {
  throw new Error("a workflow cannot make a secret, since no replay could repeat it. Make it in a handler");
}

/** Is called once. */
export function replaceClocksAndDraws(): void {
  replaceClocks();
  replace(Math, "random", drawing(fractionOf));
  for (const owner of [crypto, crypto.webcrypto]) replace(owner, "randomUUID", drawing(uuidOf));
  for (const name of ["randomBytes", "randomInt", "randomFill", "randomFillSync"]) {
    replace(crypto, name, drawing(refuseSecret));
  }
  replace(crypto.webcrypto, "getRandomValues", drawing(refuseSecret));
  syncBuiltinESMExports();
}
