/** Looks into instances of the application's own classes, which V8 would give back as plain objects. */

import { isDeepStrictEqual } from "node:util";

import { canBeKept, isPlain, type Path, shallowCopy } from "./gaps.js";

/** A private field, a `WeakMap` that stands for one, or a built-in base. */
const HIDDEN_STATE = /#[\w$]|(?<!Object\.assign)\(\s*this\s*,|\[native code\]/;

/** Whether a copy of the object's own fields would work as the object does. */
function isOpen(value: unknown): value is object {
  if (isPlain(value)) return true;
  if (typeof value !== "object" || value === null) return false;
  for (let it = Reflect.getPrototypeOf(value); it && it !== Object.prototype; it = Reflect.getPrototypeOf(it)) {
    if (HIDDEN_STATE.test(String(Reflect.get(it, "constructor")))) return false;
  }
  // An own function or getter may be bound to the original.
  return Object.values(Object.getOwnPropertyDescriptors(value)).every(
    (field) => "value" in field && typeof field.value !== "function",
  );
}

/** Deep equality does not see private fields, so an instance that has any must also show the same JSON and text. */
function isEqual(one: unknown, other: unknown): boolean {
  const shown = (value: unknown): string | undefined => {
    try {
      return JSON.stringify(value, (_, part: unknown) =>
        typeof part === "bigint" || (typeof part === "object" && !isOpen(part)) ? String(part) : part,
      );
    } catch {
      return undefined;
    }
  };
  return isDeepStrictEqual(one, other) && shown(one) === shown(other);
}

export function copyIfOpen(value: unknown): object | undefined {
  if (isPlain(value)) return shallowCopy(value);
  if (!isOpen(value)) return undefined;
  const fields = Object.getOwnPropertyDescriptors(value);
  for (const field of Object.values(fields)) field.writable = true;
  return Object.create(Reflect.getPrototypeOf(value), fields) as object;
}

/**
 * The largest parts of `one` that differ from `other`, and that a journal can keep.
 *
 * Gives nothing if some difference cannot be kept, or is in an object that is met twice. Half an instance would be wrong.
 */
export function keptDifferences(one: unknown, other: unknown, seen = new Set<unknown>()): Path[] | undefined {
  if (isEqual(one, other)) return [];
  if (canBeKept(one)) return [[]];
  if (!isOpen(one) || !isOpen(other) || seen.has(one)) return undefined;
  const outline = (it: object): unknown[] => [Reflect.getPrototypeOf(it), ...Object.keys(it)];
  const [own, others] = [outline(one), outline(other)];
  if (own.length !== others.length || own.some((it, place) => it !== others[place])) return undefined;
  seen.add(one);
  const paths: Path[] = [];
  for (const [key, field] of Object.entries(one)) {
    const inner = keptDifferences(field, Reflect.get(other, key), seen);
    if (!inner) return undefined;
    for (const path of inner) paths.push([key, ...path]);
  }
  return paths;
}

/** Whether two readings are equal but for their functions, since no two closures are. */
export function isAlike(one: unknown, other: unknown, seen = new Set<unknown>()): boolean {
  if (isDeepStrictEqual(one, other)) return isEqual(one, other);
  if (typeof one === "function" && typeof other === "function") return true;
  const hasOnlyFields = (it: unknown): it is object =>
    Array.isArray(it) || Object.prototype.toString.call(it) === "[object Object]";
  if (!hasOnlyFields(one) || !hasOnlyFields(other) || !isDeepStrictEqual(Object.keys(one), Object.keys(other)))
    return false;
  if (seen.has(one)) return true;
  seen.add(one);
  return Object.entries(one).every(([key, field]) => isAlike(field, Reflect.get(other, key), seen));
}
