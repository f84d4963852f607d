/** Refuses, as it is declared, a function that does not fit its place. Plain JavaScript has no compiler to do that. */

import type { Schema } from "./schema.js";

export type Code = (...parameters: unknown[]) => unknown;

const ONE_INPUT = "A step or a workflow has one input, so pass several values as an object";
const OF_A_CALL = "key|signal|queued|emit|heartbeat|idempotencyKey|afterRestore";
/** Names of one or two letters may be a minifier's. */
const PLACEHOLDER = /^(_.*|..?|.*(call|ctx|context|opt(ion)?s))$/i;
/** A parameter whose default is a number, a string or a boolean. */
const SETTING = /^[\w$]+\s*=\s*([-.\d"'`]|(true|false)$)/;
/** The types of Zod, from 4 on, whose values JSON cannot hold. */
const NOT_JSON = new Set(["date", "map", "set", "symbol", "function", "promise", "file", "nan"]);

/** `most` is how many arguments the function will be given. */
export function checkedCode(name: string, code: unknown, most: number): Code {
  if (typeof code !== "function") throw new TypeError(`\`${name}\` needs a function`);
  if (/Generator/.test(code.constructor.name)) throw new TypeError(`\`${name}\` cannot be a generator`);
  if (code.length > most)
    throw new TypeError(`\`${name}\` has ${code.length} parameters, and gets ${most}. ${ONE_INPUT}`);
  return code as Code;
}

/** Splits at the commas that are outside all brackets, up to the bracket that closes the list. */
function itemsOf(list: string): string[] {
  const items: string[] = [];
  let [item, depth] = ["", 0];
  for (const [token] of list.matchAll(/\/\*.*?\*\/|\/\/[^\n]*|(["'`])(?:\\.|(?!\1).)*\1|./gs)) {
    if ("([{".includes(token)) depth++;
    if (")]}".includes(token) && --depth < 0) break;
    if (token === "," && !depth) {
      items.push(item);
      item = "";
    } else if (!/^\/[*/]/.test(token)) item += token;
  }
  return [...items, item].map((it) => it.trim()).filter(Boolean);
}

/** Names a second parameter, or a field of one, that does not look meant for a `Call`. */
function misfitOf(second: string, source: string): string | undefined {
  if (second.startsWith("{")) {
    const fields = itemsOf(second.slice(1)).filter((it) => !it.includes("="));
    return fields.map((it) => /^[\w$]+/.exec(it)?.[0]).find((it) => it && !OF_A_CALL.split("|").includes(it));
  }
  const name = /^[\w$]+/.exec(second)?.[0];
  if (!name || PLACEHOLDER.test(name)) return undefined;
  return new RegExp(`${name.replaceAll("$", "\\$")}\\??\\.(${OF_A_CALL})\\b`).test(source) ? undefined : name;
}

/** For an effect's `call` or `resolve`, whose second argument is a `Call`, unless that would replace a setting. */
export function checkedOutside(name: string, code: unknown): Code {
  const checked = checkedCode(name, code, 2);
  const source = Function.prototype.toString.call(checked);
  const [first = "", second = ""] = itemsOf(/^[^(=]*\((.*)/s.exec(source)?.[1] ?? "");
  if (first.startsWith("...") || (checked.name.startsWith("bound ") && checked.length === 2)) {
    throw new TypeError(
      `\`${name}\` hides its parameters, and its second would be given a \`Call\`. Write \`(input) => f(input)\`, or \`(input, call) => f(input, call)\`. ${ONE_INPUT}`,
    );
  }
  if (SETTING.test(second)) return (input) => checked(input);
  const misfit = misfitOf(second, source);
  if (!misfit) return checked;
  throw new TypeError(
    `\`${misfit}\`, a parameter of \`${name}\`, would be given a \`Call\`. If it is for that, name it \`call\`. ${ONE_INPUT}`,
  );
}

interface ZodLike {
  _zod?: { def: Record<string, unknown> & { type: string } };
}

/** A union needs only one member that JSON can hold, and what a pipe or a default gives is not known. */
function partThatIsNoJson(schema: unknown, seen = new Set<unknown>()): string | undefined {
  const definition = (schema as ZodLike | undefined)?._zod?.def;
  if (!definition || seen.has(schema)) return undefined;
  seen.add(schema);
  if (NOT_JSON.has(definition.type)) return definition.type;
  const { shape, items, element, valueType, innerType } = definition;
  const parts = [
    ...Object.values((shape ?? {}) as Record<string, unknown>),
    ...((items ?? []) as unknown[]),
    element,
    valueType,
    innerType,
  ];
  return parts.map((part) => partThatIsNoJson(part, seen)).find(Boolean);
}

/** For the result of a call, which is written only once the call has acted. */
export function checkResult(name: string, schema: Schema<unknown> | undefined): void {
  const type = partThatIsNoJson(schema);
  if (type)
    throw new TypeError(`the result of \`${name}\` has a ${type}, which JSON cannot hold. Use a string or an array`);
}
