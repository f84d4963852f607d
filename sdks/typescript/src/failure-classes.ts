/**
 * Carries a failure's class and fields to the code that catches it, which may be in another language.
 *
 * A class is known by its name alone, and no constructor runs. JavaScript cannot list a class's subclasses, so a failure
 * that has arrived takes its class when `instanceof` first asks for that.
 */

import { copy, type Json } from "./json.js";

export interface WireClass {
  names: string[];
  data: Json;
}

const OWN = new Set(["name", "message", "stack", "cause", "reason", "kind", "keepWrites", "newKey", "inDoubt"]);

const received = new WeakMap<object, WireClass>();

function isData(name: string): boolean {
  return !OWN.has(name) && !name.startsWith("_") && name !== "classNames";
}

function isRecord(data: Json): data is Record<string, Json> {
  return typeof data === "object" && data !== null && !Array.isArray(data);
}

/** Most specific first, and up to any of the `bases`. */
export function namesOf(error: object, bases: readonly object[]): string[] {
  const names: string[] = [];
  let prototype = Reflect.getPrototypeOf(error);
  for (; prototype && !bases.includes(prototype); prototype = Reflect.getPrototypeOf(prototype)) {
    names.push(prototype.constructor.name);
  }
  return received.get(error)?.names ?? names;
}

/** Its public fields, on top of any data that it came with. One that JSON cannot hold is left out. */
export function dataOf(failure: object): Json {
  const [earlier = null, data] = [received.get(failure)?.data, {} as Record<string, Json>];
  for (const [name, value] of Object.entries(failure).filter(([name]) => isData(name))) {
    try {
      if (value !== undefined) data[name] = copy(value, null);
    } catch (error) {
      process.emitWarning(`\`${failure.constructor.name}.${name}\` is left out: ${String(error)}`);
    }
  }
  return Object.keys(data).length > 0 ? { ...(isRecord(earlier) && earlier), ...data } : earlier;
}

export function giveClass<T extends Error>(failure: T, wire: WireClass | undefined): T {
  if (!wire) return failure;
  received.set(failure, wire);
  const fields = Object.entries(isRecord(wire.data) ? wire.data : {}).filter(([it]) => isData(it) && !(it in failure));
  return Object.assign(failure, Object.fromEntries(fields), { name: wire.names[0] ?? failure.name });
}

export function isInstance(value: unknown, kind: { name: string; prototype: object }): boolean {
  if (typeof value !== "object" || value === null) return false;
  if (Object.prototype.isPrototypeOf.call(kind.prototype, value)) return true;
  if (!received.get(value)?.names.includes(kind.name)) return false;
  // The class's methods come with it, unless the failure has taken those of an unrelated class of that name.
  const own = Reflect.getPrototypeOf(value);
  if (Object.prototype.isPrototypeOf.call(own, kind.prototype)) Reflect.setPrototypeOf(value, kind.prototype);
  return true;
}
