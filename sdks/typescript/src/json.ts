/** JSON in which integers keep every digit, and a copy that refuses whatever JSON would change. */

import { randomUUID } from "node:crypto";

/** An integer is read as a `number` if that holds it exactly, and otherwise as a `bigint`. */
export type Integer = number | bigint;

/** `undefined` is only ever a whole value, or an item of an array. */
export type Json = undefined | null | boolean | number | bigint | string | Json[] | { [key: string]: Json };

const DEEPEST = 100;
const LONGEST_KEY = 1024;
const TOO_LONG = 10n ** 308n;

// No integer of fewer digits is rounded, so most frames take the engine's own parser and writer.
// Spelled out, the pattern lets the engine skip ahead by several characters at a time.
const LONG_DIGITS = new RegExp("[0-9]".repeat(16));
const QUOTE_OR_NUMBER = /"|-?\d+(\.\d+)?([eE][+-]?\d+)?/g;
// A pattern for a whole string would overflow the stack on one with millions of escapes.
const PART_OF_STRING = /[^"\\]*(?:\\.[^"\\]*){0,1000}/y;
const MARK = randomUUID();

/** How `undefined` is sent. The white space makes no difference to any other reader of JSON. */
const UNDEFINED_TEXT = "null\t \t";
/** Stands for `undefined` in what is about to be sent, where `JSON.stringify` would make a plain null of it. */
export const UNDEFINED = {
  toJSON: () => {
    marksMade++;
    return MARK;
  },
} as unknown as Json;
let marksMade = 0;

/** A value does not fit its schema, or JSON would change it. */
export class BadValue extends Error {
  override name = "BadValue";
  readonly #problem: string;
  readonly #path: string[] = [];

  constructor(problem: string) {
    super(problem);
    this.#problem = problem;
  }

  /** @internal */
  at(field: PropertyKey): this {
    this.#path.unshift(String(field));
    this.message = `at \`${this.#path.join(".")}\`: ${this.#problem}`;
    return this;
  }
}

function endOfString(text: string, start: number): number {
  for (let from = start; ; from = PART_OF_STRING.lastIndex) {
    PART_OF_STRING.lastIndex = from;
    PART_OF_STRING.test(text);
    if (PART_OF_STRING.lastIndex === from) return from;
  }
}

export function parse(text: string): Json {
  if (!text.includes("\t") || !text.includes(UNDEFINED_TEXT)) return parseExactly(text);
  return replaced(parseExactly(text.replaceAll(UNDEFINED_TEXT, `"${MARK}"`)), MARK, undefined);
}

/** Changes the value in place. */
export function replaced(value: Json, part: Json, other: Json): Json {
  if (typeof value !== "object" || value === null) return value === part ? other : value;
  for (const [key, item] of Object.entries(value)) Reflect.set(value, key, replaced(item, part, other));
  return value;
}

export function hasUndefined(value: Json): boolean {
  return typeof value === "object" && value !== null ? Object.values(value).some(hasUndefined) : value === undefined;
}

function parseExactly(text: string): Json {
  if (!LONG_DIGITS.test(text)) return JSON.parse(text) as Json;
  let [marked, copied] = ["", 0];
  for (let match; (match = QUOTE_OR_NUMBER.exec(text));) {
    const { 0: token, 1: fraction, 2: exponent, index } = match;
    if (token === '"') {
      QUOTE_OR_NUMBER.lastIndex = endOfString(text, index + 1) + 1;
    } else if (!fraction && !exponent && !Number.isSafeInteger(Number(token))) {
      marked += `${text.slice(copied, index)}"${MARK}${token}"`;
      copied = index + token.length;
    }
  }
  marked += text.slice(copied);
  if (marked.length === text.length) return JSON.parse(text) as Json;
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(MARK) && value !== MARK ? BigInt(value.slice(MARK.length)) : value,
  ) as Json;
}

/** For what `copy` has checked. */
export function stringify(value: unknown): string {
  const marksBefore = marksMade;
  const text = stringifyMarked(value);
  return marksMade === marksBefore ? text : text.replaceAll(`"${MARK}"`, UNDEFINED_TEXT);
}

function stringifyMarked(value: unknown): string {
  try {
    const text = JSON.stringify(value);
    if (!LONG_DIGITS.test(text)) return text;
  } catch {
    // The value holds a bigint.
  }
  return exactly(value);
}

function exactly(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  // A number this large may have been rounded already. An exponent keeps it from passing for an exact integer.
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) return value.toExponential();
  if (typeof value !== "object" || value === null || value === UNDEFINED) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(exactly).join()}]`;
  const fields = Object.entries(value)
    .filter(([, item]) => item !== undefined)
    .map(([key, item]) => `${JSON.stringify(key)}:${exactly(item)}`);
  return `{${fields.join()}}`;
}

export function narrowed(integer: bigint): Integer {
  return Number.isSafeInteger(Number(integer)) ? Number(integer) : integer;
}

export function checkedText(value: unknown): string {
  if (typeof value !== "string") throw new BadValue(`expected a string, and found ${typeof value}`);
  if (!value.isWellFormed()) throw new BadValue("the text has a lone surrogate");
  return value;
}

/** The node cuts a longer key short, so two keys could pass for one. */
export function wholeKey(key: string): string {
  if (Buffer.byteLength(key) > LONGEST_KEY) throw new RangeError(`the step's key is longer than ${LONGEST_KEY} bytes`);
  return key;
}

/** A deep copy, as it would be read back. A field that is `undefined` is left out, and any other becomes `nothing`. */
export function copy(value: unknown, nothing?: Json, depth = 0): Json {
  if (value === undefined || value === UNDEFINED) return nothing;
  switch (typeof value) {
    case "string":
      return checkedText(value);
    case "boolean":
      return value;
    case "number":
      if (!Number.isFinite(value)) throw new BadValue(`JSON has no ${value}`);
      return value;
    case "bigint":
      if (value <= -TOO_LONG || value >= TOO_LONG) throw new BadValue("the integer has over 308 digits");
      return narrowed(value);
    case "object":
      if (value === null) return null;
      if (depth >= DEEPEST) throw new BadValue(`it nests more than ${DEEPEST} deep`);
      return Array.isArray(value) ? copyArray(value, nothing, depth + 1) : copyObject(value, nothing, depth + 1);
    default:
      throw new BadValue(`JSON has no ${typeof value}`);
  }
}

function copyArray(items: unknown[], nothing: Json, depth: number): Json {
  const made: Json[] = [];
  try {
    for (const item of items) made.push(copy(item, nothing, depth));
  } catch (error) {
    throw error instanceof BadValue ? error.at(made.length) : error;
  }
  return made;
}

function copyObject(object: object, nothing: Json, depth: number): Json {
  const prototype: unknown = Object.getPrototypeOf(object);
  if (prototype !== Object.prototype && prototype !== null) {
    throw new BadValue(`a ${object.constructor.name} would come back as something else. Use plain objects and arrays`);
  }
  const made: Record<string, Json> = {};
  for (const key of Object.keys(object)) {
    const item = (object as Record<string, unknown>)[key];
    if (item === undefined) continue;
    try {
      const value = copy(item, nothing, depth);
      if (checkedText(key) !== "__proto__") made[key] = value;
      else Object.defineProperty(made, key, { value, enumerable: true, writable: true, configurable: true });
    } catch (error) {
      throw error instanceof BadValue ? error.at(key) : error;
    }
  }
  return made;
}
