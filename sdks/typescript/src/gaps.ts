/** Finds and changes the gaps of a value: the parts that its JSON lacks, and that its schema has filled in. */

import { isDeepStrictEqual } from "node:util";
import { deserialize, serialize } from "node:v8";

import type { Json } from "./json.js";

export type Path = PropertyKey[];

export function isPlain(value: unknown): value is object {
  if (typeof value !== "object" || value === null) return false;
  return Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype;
}

export function shallowCopy(value: object): object {
  return Array.isArray(value) ? [...(value as unknown[])] : { ...value };
}

/** `after` is what a schema has made of `before`. */
export function gapsIn(before: Json, after: unknown): Path[] {
  if (before === after || after === undefined || after === null) return [];
  if (before === undefined || before === null) return [[]];
  if (typeof before !== "object" || typeof after !== "object") return [];
  return Object.entries(after).flatMap(([key, item]) =>
    gapsIn((before as Record<string, Json>)[key], item).map((path) => [key, ...path]),
  );
}

/** The strings, numbers and booleans of `before` that a schema has read as something else. */
export function replacedIn(before: Json, after: unknown): Path[] {
  if (before === after || before === undefined || before === null) return [];
  if (typeof before !== "object") return [[]];
  if (typeof after !== "object" || after === null) return [];
  return Object.entries(before as Record<string, Json>).flatMap(([key, item]) =>
    Object.hasOwn(after, key) ? replacedIn(item, Reflect.get(after, key)).map((path) => [key, ...path]) : [],
  );
}

export function partAt(value: unknown, path: Path): unknown {
  return path.reduce<unknown>((part, key) => Reflect.get(Object(part) as object, key), value);
}

/** Copies the objects that lead to these paths, and puts other parts there. What `copyOf` cannot copy is left as it is. */
export function withParts(
  value: unknown,
  paths: Path[],
  partFor: (path: Path) => unknown,
  copyOf = (it: unknown) => (isPlain(it) ? shallowCopy(it) : undefined),
  depth = 0,
): unknown {
  const own = paths.find((path) => path.length === depth);
  if (own) return partFor(own);
  const made = paths.length ? copyOf(value) : undefined;
  if (!made) return value;
  const groups = new Map<PropertyKey, Path[]>(paths.map((path) => [path[depth] ?? "", []]));
  for (const path of paths) groups.get(path[depth] ?? "")?.push(path);
  for (const [key, inner] of groups) {
    Reflect.set(made, key, withParts(Reflect.get(made, key), inner, partFor, copyOf, depth + 1));
  }
  return Object.isFrozen(value) ? Object.freeze(made) : made;
}

/** Whether a journal could give this part again. */
export function canBeKept(part: unknown): boolean {
  try {
    return isDeepStrictEqual(deserialize(serialize(part)), part);
  } catch {
    return false;
  }
}

export function withDatesAsText(value: unknown): unknown {
  if (value instanceof Date) return value.toJSON();
  const fields = isPlain(value) ? Object.keys(value).map((key) => [key]) : [];
  return withParts(value, fields, (path) => withDatesAsText(partAt(value, path)));
}

function deepCopy(value: unknown, copies = new Map<object, unknown>()): unknown {
  if (!isPlain(value)) return value;
  if (copies.has(value)) return copies.get(value);
  const made = shallowCopy(value);
  copies.set(value, made);
  for (const [key, item] of Object.entries(made)) Reflect.set(made, key, deepCopy(item, copies));
  return Object.isFrozen(value) ? Object.freeze(made) : made;
}

/**
 * A schema copies only the top of a default, and gives every reader the same objects inside it.
 *
 * If even the top is one object in two readings, it is a constant that the application has looked up, and may compare.
 */
export function unshared<T>(value: Json, reading: T, readAgain: () => unknown): T {
  const objects = gapsIn(value, reading).filter((path) => isPlain(partAt(reading, path)));
  if (!objects.length) return reading;
  const again = readAgain();
  const defaults = objects.filter((path) => partAt(reading, path) !== partAt(again, path));
  return withParts(reading, defaults, (path) => deepCopy(partAt(reading, path))) as T;
}
