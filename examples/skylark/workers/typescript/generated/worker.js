// Generated from src/ and the SDK by `npm run build`. Do not edit.

// src/main.ts
import { parseArgs } from "node:util";

// ../../../../sdks/typescript/src/balancer.ts
var PRICE_OF_LEAVING = 5;
var [FIRST_BUDGET, LARGEST_BUDGET] = [100 * PRICE_OF_LEAVING, 1e4 * PRICE_OF_LEAVING];

// ../../../../sdks/typescript/src/calls.ts
import { AsyncResource } from "node:async_hooks";

// ../../../../sdks/typescript/src/failure.ts
import { inspect } from "node:util";

// ../../../../sdks/typescript/src/json.ts
import { randomUUID } from "node:crypto";
var DEEPEST = 100;
var LONGEST_KEY = 1024;
var TOO_LONG = 10n ** 308n;
var LONG_DIGITS = new RegExp("[0-9]".repeat(16));
var QUOTE_OR_NUMBER = /"|-?\d+(\.\d+)?([eE][+-]?\d+)?/g;
var PART_OF_STRING = /[^"\\]*(?:\\.[^"\\]*){0,1000}/y;
var MARK = randomUUID();
var UNDEFINED_TEXT = "null	 	";
var UNDEFINED = {
  toJSON: () => {
    marksMade++;
    return MARK;
  }
};
var marksMade = 0;
var BadValue = class extends Error {
  name = "BadValue";
  #problem;
  #path = [];
  constructor(problem) {
    super(problem);
    this.#problem = problem;
  }
  /** @internal */
  at(field) {
    this.#path.unshift(String(field));
    this.message = `at \`${this.#path.join(".")}\`: ${this.#problem}`;
    return this;
  }
};
function endOfString(text, start) {
  for (let from = start; ; from = PART_OF_STRING.lastIndex) {
    PART_OF_STRING.lastIndex = from;
    PART_OF_STRING.test(text);
    if (PART_OF_STRING.lastIndex === from) return from;
  }
}
function parse(text) {
  if (!text.includes("	") || !text.includes(UNDEFINED_TEXT)) return parseExactly(text);
  return replaced(parseExactly(text.replaceAll(UNDEFINED_TEXT, `"${MARK}"`)), MARK, void 0);
}
function replaced(value, part, other) {
  if (typeof value !== "object" || value === null) return value === part ? other : value;
  for (const [key, item] of Object.entries(value)) Reflect.set(value, key, replaced(item, part, other));
  return value;
}
function hasUndefined(value) {
  return typeof value === "object" && value !== null ? Object.values(value).some(hasUndefined) : value === void 0;
}
function parseExactly(text) {
  if (!LONG_DIGITS.test(text)) return JSON.parse(text);
  let [marked, copied] = ["", 0];
  for (let match; match = QUOTE_OR_NUMBER.exec(text); ) {
    const { 0: token, 1: fraction, 2: exponent, index } = match;
    if (token === '"') {
      QUOTE_OR_NUMBER.lastIndex = endOfString(text, index + 1) + 1;
    } else if (!fraction && !exponent && !Number.isSafeInteger(Number(token))) {
      marked += `${text.slice(copied, index)}"${MARK}${token}"`;
      copied = index + token.length;
    }
  }
  marked += text.slice(copied);
  if (marked.length === text.length) return JSON.parse(text);
  return JSON.parse(
    marked,
    (_, value) => typeof value === "string" && value.startsWith(MARK) && value !== MARK ? BigInt(value.slice(MARK.length)) : value
  );
}
function stringify(value) {
  const marksBefore = marksMade;
  const text = stringifyMarked(value);
  return marksMade === marksBefore ? text : text.replaceAll(`"${MARK}"`, UNDEFINED_TEXT);
}
function stringifyMarked(value) {
  try {
    const text = JSON.stringify(value);
    if (!LONG_DIGITS.test(text)) return text;
  } catch {
  }
  return exactly(value);
}
function exactly(value) {
  if (typeof value === "bigint") return value.toString();
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) return value.toExponential();
  if (typeof value !== "object" || value === null || value === UNDEFINED) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(exactly).join()}]`;
  const fields = Object.entries(value).filter(([, item]) => item !== void 0).map(([key, item]) => `${JSON.stringify(key)}:${exactly(item)}`);
  return `{${fields.join()}}`;
}
function narrowed(integer) {
  return Number.isSafeInteger(Number(integer)) ? Number(integer) : integer;
}
function checkedText(value) {
  if (typeof value !== "string") throw new BadValue(`expected a string, and found ${typeof value}`);
  if (!value.isWellFormed()) throw new BadValue("the text has a lone surrogate");
  return value;
}
function wholeKey(key) {
  if (Buffer.byteLength(key) > LONGEST_KEY) throw new RangeError(`the step's key is longer than ${LONGEST_KEY} bytes`);
  return key;
}
function copy(value, nothing, depth = 0) {
  if (value === void 0 || value === UNDEFINED) return nothing;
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
function copyArray(items, nothing, depth) {
  const made = [];
  try {
    for (const item of items) made.push(copy(item, nothing, depth));
  } catch (error) {
    throw error instanceof BadValue ? error.at(made.length) : error;
  }
  return made;
}
function copyObject(object, nothing, depth) {
  const prototype = Object.getPrototypeOf(object);
  if (prototype !== Object.prototype && prototype !== null) {
    throw new BadValue(`a ${object.constructor.name} would come back as something else. Use plain objects and arrays`);
  }
  const made = {};
  for (const key of Object.keys(object)) {
    const item = object[key];
    if (item === void 0) continue;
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

// ../../../../sdks/typescript/src/failure-classes.ts
var OWN = /* @__PURE__ */ new Set(["name", "message", "stack", "cause", "reason", "kind", "keepWrites", "newKey", "inDoubt"]);
var received = /* @__PURE__ */ new WeakMap();
function isData(name) {
  return !OWN.has(name) && !name.startsWith("_") && name !== "classNames";
}
function isRecord(data) {
  return typeof data === "object" && data !== null && !Array.isArray(data);
}
function namesOf(error, bases) {
  const names = [];
  let prototype = Reflect.getPrototypeOf(error);
  for (; prototype && !bases.includes(prototype); prototype = Reflect.getPrototypeOf(prototype)) {
    names.push(prototype.constructor.name);
  }
  return received.get(error)?.names ?? names;
}
function dataOf(failure) {
  const [earlier = null, data] = [received.get(failure)?.data, {}];
  for (const [name, value] of Object.entries(failure).filter(([name2]) => isData(name2))) {
    try {
      if (value !== void 0) data[name] = copy(value, null);
    } catch (error) {
      process.emitWarning(`\`${failure.constructor.name}.${name}\` is left out: ${String(error)}`);
    }
  }
  return Object.keys(data).length > 0 ? { ...isRecord(earlier) && earlier, ...data } : earlier;
}
function giveClass(failure, wire) {
  if (!wire) return failure;
  received.set(failure, wire);
  const fields = Object.entries(isRecord(wire.data) ? wire.data : {}).filter(([it]) => isData(it) && !(it in failure));
  return Object.assign(failure, Object.fromEntries(fields), { name: wire.names[0] ?? failure.name });
}
function isInstance(value, kind) {
  if (typeof value !== "object" || value === null) return false;
  if (Object.prototype.isPrototypeOf.call(kind.prototype, value)) return true;
  if (!received.get(value)?.names.includes(kind.name)) return false;
  const own = Reflect.getPrototypeOf(value);
  if (Object.prototype.isPrototypeOf.call(own, kind.prototype)) Reflect.setPrototypeOf(value, kind.prototype);
  return true;
}

// ../../../../sdks/typescript/src/failure.ts
var Failure = class _Failure extends Error {
  static [Symbol.hasInstance](value) {
    return isInstance(value, this);
  }
  name = "Failure";
  kind;
  keepWrites;
  newKey;
  /** Whether some of the work may have been done all the same. */
  inDoubt = false;
  constructor(reason, options2 = {}) {
    super(reason, options2);
    this.kind = options2.retryable ? "retryable" : "terminal";
    this.keepWrites = options2.keepWrites ?? false;
    this.newKey = options2.newKey ?? false;
  }
  get reason() {
    return this.message;
  }
  /** The names of the class that was thrown and of its bases, even if this program lacks them. */
  get classNames() {
    return namesOf(this, [_Failure.prototype, Cancelled.prototype, TimedOut.prototype]);
  }
};
var Cancelled = class extends Failure {
  name = "Cancelled";
};
var TimedOut = class extends Failure {
  name = "TimedOut";
};
var Abandoned = class extends Error {
  name = "Abandoned";
};
var OutcomeUnknown = class extends Error {
  constructor(cause) {
    super("the outcome is unknown", { cause });
  }
};
function shorten(reason) {
  return reason.slice(0, 4096).toWellFormed();
}
function defect(reason) {
  return { kind: "defect", reason: shorten(reason) };
}
function fromWire({ kind, reason, in_doubt: inDoubt = false, class: named2 }) {
  return giveClass(Object.assign(new (kind === "cancelled" ? Cancelled : Failure)(reason), { kind, inDoubt }), named2);
}
function asFailure(logger, name, error) {
  const names = error instanceof Error ? namesOf(error, [Error.prototype]) : [];
  const named2 = names.length > 0 ? { names, data: null } : void 0;
  return failureIn(error) ?? giveClass(new Failure(report(logger, name, error), { retryable: true }), named2);
}
function toWire(failure) {
  const wire = { kind: failure.kind, reason: shorten(failure.reason) };
  if (failure.inDoubt) wire.in_doubt = true;
  if (failure.keepWrites) wire.keep_writes = true;
  if (failure.newKey) wire.new_key = true;
  const names = failure.classNames;
  if (names.length > 0) wire.class = { names, data: dataOf(failure) };
  return wire;
}
function failureIn(error) {
  if (error instanceof AggregateError) {
    const failures = error.errors.map(failureIn);
    return failures.includes(void 0) ? void 0 : failures[0];
  }
  return error instanceof Failure ? error : void 0;
}
function messageOf(error) {
  return error instanceof Error ? error.message : inspect(error);
}
function report(logger, name, error) {
  try {
    logger.error(`\`${name}\` threw ${inspect(error)}`);
    return shorten(`\`${name}\` threw ${error instanceof Error ? `${error.name}: ` : ""}${messageOf(error)}`);
  } catch {
    return `\`${name}\` threw something that cannot be shown`;
  }
}

// ../../../../sdks/typescript/src/rest.ts
var waiting = [];
function atRest(callback) {
  if (waiting.push(callback) > 1) return;
  queueMicrotask(() => {
    const callbacks = waiting;
    waiting = [];
    process.nextTick(() => {
      for (const callback2 of callbacks) callback2();
    });
  });
}
var queueNatively = queueMicrotask;
function afterTurns(turns, callback) {
  queueNatively(turns === 0 ? callback : afterTurns.bind(void 0, turns - 1, callback));
}

// ../../../../sdks/typescript/src/schema.ts
import { isDeepStrictEqual as isDeepStrictEqual3 } from "node:util";

// ../../../../sdks/typescript/src/clock.ts
var LEAP_MS = 34567891234;
var MOST_LOOKS = 1e6;
function atAnotherTime(code) {
  return atTime(Date.now() - LEAP_MS, code);
}
function atTime(time, code) {
  const native = Date;
  let looks = 0;
  const now = () => {
    if (++looks > MOST_LOOKS) throw new Error("the code waits for the clock, which stands still");
    return time;
  };
  globalThis.Date = new Proxy(native, {
    construct: (target, parameters) => Reflect.construct(target, parameters.length ? parameters : [now()]),
    get: (target, property) => property === "now" ? now : Reflect.get(target, property)
  });
  try {
    return code();
  } finally {
    globalThis.Date = native;
  }
}

// ../../../../sdks/typescript/src/computed-defaults.ts
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

// ../../../../sdks/typescript/src/scripts.ts
import { Session } from "node:inspector";
function loadedScripts() {
  const [session, scripts] = [new Session(), new Array()];
  session.connect();
  session.on("Debugger.scriptParsed", ({ params }) => {
    if (params.url.startsWith("file:")) scripts.push(params);
  });
  session.post("Debugger.enable");
  session.disconnect();
  return scripts;
}

// ../../../../sdks/typescript/src/computed-defaults.ts
var NUMBER = /(?<![\w$])(?:0[box][\da-f_]+|(?:\d[\d_]*\.?[\d_]*|\.\d[\d_]*)(?:e[+-]?\d+)?)/gi;
var NAMING = /* @__PURE__ */ new Set(["properties", "patternProperties", "$defs", "definitions"]);
var QUOTING = /* @__PURE__ */ new Set(["default", "const", "enum", "examples"]);
var sources = /* @__PURE__ */ new Map();
var numbers = /* @__PURE__ */ new Set([0]);
var listedAt;
function readNewSources() {
  const required = Object.keys(createRequire(process.execPath).cache).filter((path) => !path.endsWith(".json"));
  if (listedAt === required.length) return;
  listedAt = required.length;
  queueMicrotask(() => listedAt = void 0);
  for (const url of [...loadedScripts().map((it) => it.url), ...required.map((path) => pathToFileURL(path).href)]) {
    if (url.includes("/node_modules/") || sources.has(url)) continue;
    const source = textAt(url);
    sources.set(url, source);
    for (const [text] of source.matchAll(NUMBER)) numbers.add(Number(text.replaceAll("_", "")));
  }
}
function textAt(url) {
  try {
    return readFileSync(new URL(url), "utf8");
  } catch {
    return "";
  }
}
function isLiteral(value) {
  if (typeof value === "number") return numbers.has(Math.abs(value));
  if (typeof value !== "string") return Object.values(value ?? {}).every(isLiteral);
  const escaped = JSON.stringify(value).slice(1, -1);
  const spellings = [value, escaped].flatMap((text) => [`"${text}"`, `'${text}'`, `\`${text}\``]);
  return !value || [...sources.values()].some((source) => spellings.some((it) => source.includes(it)));
}
function removeComputedDefaults(schema) {
  if (typeof schema !== "object" || schema === null) return;
  if ("default" in schema && !isLiteral(schema.default)) {
    readNewSources();
    if (!isLiteral(schema.default)) delete schema.default;
  }
  for (const [keyword, part] of Object.entries(schema)) {
    if (!QUOTING.has(keyword)) removeComputedDefaults(NAMING.has(keyword) ? Object.values(part) : part);
  }
}

// ../../../../sdks/typescript/src/gaps.ts
import { isDeepStrictEqual } from "node:util";
import { deserialize, serialize } from "node:v8";
function isPlain(value) {
  if (typeof value !== "object" || value === null) return false;
  return Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype;
}
function shallowCopy(value) {
  return Array.isArray(value) ? [...value] : { ...value };
}
function gapsIn(before, after) {
  if (before === after || after === void 0 || after === null) return [];
  if (before === void 0 || before === null) return [[]];
  if (typeof before !== "object" || typeof after !== "object") return [];
  return Object.entries(after).flatMap(
    ([key, item]) => gapsIn(before[key], item).map((path) => [key, ...path])
  );
}
function replacedIn(before, after) {
  if (before === after || before === void 0 || before === null) return [];
  if (typeof before !== "object") return [[]];
  if (typeof after !== "object" || after === null) return [];
  return Object.entries(before).flatMap(
    ([key, item]) => Object.hasOwn(after, key) ? replacedIn(item, Reflect.get(after, key)).map((path) => [key, ...path]) : []
  );
}
function partAt(value, path) {
  return path.reduce((part, key) => Reflect.get(Object(part), key), value);
}
function withParts(value, paths, partFor, copyOf = (it) => isPlain(it) ? shallowCopy(it) : void 0, depth = 0) {
  const own = paths.find((path) => path.length === depth);
  if (own) return partFor(own);
  const made = paths.length ? copyOf(value) : void 0;
  if (!made) return value;
  const groups = new Map(paths.map((path) => [path[depth] ?? "", []]));
  for (const path of paths) groups.get(path[depth] ?? "")?.push(path);
  for (const [key, inner] of groups) {
    Reflect.set(made, key, withParts(Reflect.get(made, key), inner, partFor, copyOf, depth + 1));
  }
  return Object.isFrozen(value) ? Object.freeze(made) : made;
}
function canBeKept(part) {
  try {
    return isDeepStrictEqual(deserialize(serialize(part)), part);
  } catch {
    return false;
  }
}
function withDatesAsText(value) {
  if (value instanceof Date) return value.toJSON();
  const fields = isPlain(value) ? Object.keys(value).map((key) => [key]) : [];
  return withParts(value, fields, (path) => withDatesAsText(partAt(value, path)));
}
function deepCopy(value, copies = /* @__PURE__ */ new Map()) {
  if (!isPlain(value)) return value;
  if (copies.has(value)) return copies.get(value);
  const made = shallowCopy(value);
  copies.set(value, made);
  for (const [key, item] of Object.entries(made)) Reflect.set(made, key, deepCopy(item, copies));
  return Object.isFrozen(value) ? Object.freeze(made) : made;
}
function unshared(value, reading, readAgain) {
  const objects = gapsIn(value, reading).filter((path) => isPlain(partAt(reading, path)));
  if (!objects.length) return reading;
  const again = readAgain();
  const defaults = objects.filter((path) => partAt(reading, path) !== partAt(again, path));
  return withParts(reading, defaults, (path) => deepCopy(partAt(reading, path)));
}

// ../../../../sdks/typescript/src/instances.ts
import { isDeepStrictEqual as isDeepStrictEqual2 } from "node:util";
var HIDDEN_STATE = /#[\w$]|(?<!Object\.assign)\(\s*this\s*,|\[native code\]/;
function isOpen(value) {
  if (isPlain(value)) return true;
  if (typeof value !== "object" || value === null) return false;
  for (let it = Reflect.getPrototypeOf(value); it && it !== Object.prototype; it = Reflect.getPrototypeOf(it)) {
    if (HIDDEN_STATE.test(String(Reflect.get(it, "constructor")))) return false;
  }
  return Object.values(Object.getOwnPropertyDescriptors(value)).every(
    (field) => "value" in field && typeof field.value !== "function"
  );
}
function isEqual(one, other) {
  const shown = (value) => {
    try {
      return JSON.stringify(
        value,
        (_, part) => typeof part === "bigint" || typeof part === "object" && !isOpen(part) ? String(part) : part
      );
    } catch {
      return void 0;
    }
  };
  return isDeepStrictEqual2(one, other) && shown(one) === shown(other);
}
function copyIfOpen(value) {
  if (isPlain(value)) return shallowCopy(value);
  if (!isOpen(value)) return void 0;
  const fields = Object.getOwnPropertyDescriptors(value);
  for (const field of Object.values(fields)) field.writable = true;
  return Object.create(Reflect.getPrototypeOf(value), fields);
}
function keptDifferences(one, other, seen = /* @__PURE__ */ new Set()) {
  if (isEqual(one, other)) return [];
  if (canBeKept(one)) return [[]];
  if (!isOpen(one) || !isOpen(other) || seen.has(one)) return void 0;
  const outline = (it) => [Reflect.getPrototypeOf(it), ...Object.keys(it)];
  const [own, others] = [outline(one), outline(other)];
  if (own.length !== others.length || own.some((it, place) => it !== others[place])) return void 0;
  seen.add(one);
  const paths = [];
  for (const [key, field] of Object.entries(one)) {
    const inner = keptDifferences(field, Reflect.get(other, key), seen);
    if (!inner) return void 0;
    for (const path of inner) paths.push([key, ...path]);
  }
  return paths;
}
function isAlike(one, other, seen = /* @__PURE__ */ new Set()) {
  if (isDeepStrictEqual2(one, other)) return isEqual(one, other);
  if (typeof one === "function" && typeof other === "function") return true;
  const hasOnlyFields = (it) => Array.isArray(it) || Object.prototype.toString.call(it) === "[object Object]";
  if (!hasOnlyFields(one) || !hasOnlyFields(other) || !isDeepStrictEqual2(Object.keys(one), Object.keys(other)))
    return false;
  if (seen.has(one)) return true;
  seen.add(one);
  return Object.entries(one).every(([key, field]) => isAlike(field, Reflect.get(other, key), seen));
}

// ../../../../sdks/typescript/src/null-defaults.ts
var NULL_DEFAULT_RULE = "may be null, so its default must be null: a build that lacks the field leaves a null out. Keep the default or the null, but not both";
function showsFields(schema) {
  return schema["~standard"].vendor === "zod" && Boolean(schema["~standard"].jsonSchema);
}
function readingOf(schema, value) {
  try {
    const result = schema["~standard"].validate(value);
    if (!(result instanceof Promise)) return result.issues ? void 0 : result.value;
    result.catch(() => void 0);
    return void 0;
  } catch {
    return void 0;
  }
}
function checkNullDefaults(owner, schema) {
  if (!schema || !showsFields(schema)) return;
  const fields = [];
  const override = ({ zodSchema }) => fields.push(...Object.entries(zodSchema._zod.def.shape ?? {}));
  try {
    const libraryOptions = { unrepresentable: "any", override };
    schema["~standard"].jsonSchema?.input({ target: "draft-2020-12", libraryOptions });
  } catch {
  }
  const [name] = fields.find(([, it]) => readingOf(it, null) === null && (readingOf(it, void 0) ?? null) !== null) ?? [];
  if (name !== void 0) throw new TypeError(`\`${name}\`, a field in \`${owner}\`, ${NULL_DEFAULT_RULE}`);
}
function nullableGap(schema, value, reading) {
  if (showsFields(schema)) return void 0;
  const gaps = gapsIn(value, reading).filter((path) => path.length && partAt(value, path) === void 0);
  const distinct = new Map(gaps.map((path) => [path.join(".").replaceAll(/\d+\./g, ""), path]));
  const withNull = (path) => withParts(value, [path], () => null);
  return [...distinct.values()].find((path) => partAt(readingOf(schema, withNull(path)), path) === null);
}

// ../../../../sdks/typescript/src/schema.ts
var DESCRIBING = { target: "draft-2020-12", libraryOptions: { unrepresentable: "any" } };
var NONSENSE = "\0 no variant";
var TIME = /^\d{4}-\d\d-\d\d([T ][\d:.,]+ ?([A-Z]{1,5}|[+-]\d\d(:?\d\d)?)?)?$/;
var LossyValue = class extends BadValue {
};
var retiredFields = /* @__PURE__ */ new WeakMap();
function attempt(schema, value) {
  const result = attemptExactly(schema, value);
  if (!result.issues || !(value === null || hasUndefined(value))) return result;
  const other = attemptExactly(schema, value === null ? void 0 : copy(value, null));
  return other.issues ? result : other;
}
function attemptExactly(schema, value) {
  const result = schema["~standard"].validate(value);
  if (!(result instanceof Promise)) return result;
  result.catch(() => void 0);
  throw new BadValue("the schema must not be async");
}
function pathOf(issue) {
  return Array.from(issue?.path ?? [], (part) => typeof part === "object" ? part.key : part);
}
function located(error, path) {
  return path.reduceRight((it, part) => it.at(part), error);
}
function unknownFields(issue) {
  const path = pathOf(issue);
  if (issue.code === "unrecognized_keys") return (issue.keys ?? []).map((key) => [...path, key]);
  if (issue.code !== "invalid_union") return issue.expected === "never" || issue.expected === "removed" ? [path] : [];
  const members = (issue.errors ?? []).map((issues) => issues.map(unknownFields));
  const fitting = members.filter((fields) => fields.every((it) => it.length > 0)).map((fields) => fields.flat());
  const [best = []] = fitting.sort((one, other) => one.length - other.length);
  return best.map((inner) => [...path, ...inner]);
}
function remove(value, [first, ...rest]) {
  if (typeof value !== "object" || value === null || first === void 0 || !Object.hasOwn(value, first)) return false;
  const field = Reflect.get(value, first);
  return rest.length ? remove(field, rest) : Reflect.deleteProperty(value, first) && field !== null;
}
function validate(schema, value) {
  if (!schema) return value;
  let [known, result] = [value, attempt(schema, value)];
  const unknown = result.issues && Array.from(result.issues).flatMap(unknownFields);
  if (unknown?.length) {
    known = copy(value);
    const [filled] = unknown.filter((path) => remove(known, path));
    result = attempt(schema, known);
    if (result.issues && filled) throw located(new LossyValue("the schema lacks this field"), filled);
  }
  if (!result.issues) return unshared(value, result.value, () => Reflect.get(attempt(schema, known), "value"));
  const [issue] = result.issues;
  throw located(new BadValue(issue?.message ?? "it does not fit the schema"), pathOf(issue));
}
function read(schema, value) {
  const result = validate(schema, value);
  if (!schema) return result;
  compare(value, result, "", retiredFields.get(schema), false);
  const gap = nullableGap(schema, value, result);
  if (gap) throw located(new LossyValue(`the field ${NULL_DEFAULT_RULE}`), gap);
  return result;
}
function write(schema, value) {
  if (!schema) return copy(value, UNDEFINED);
  const checked = (written3) => {
    compare(written3, validate(schema, written3), "", retiredFields.get(schema), true);
    return hasUndefined(written3) ? copy(written3, UNDEFINED) : written3;
  };
  const written2 = copy(value);
  try {
    return checked(written2);
  } catch (error) {
    const missed = Array.from(attempt(schema, written2).issues ?? [], pathOf).filter((it) => isUndefinedAt(value, it));
    const withNulls = withParts(written2, missed, () => null);
    if (!missed.length || attempt(schema, withNulls).issues) throw error;
    return checked(withNulls);
  }
}
function isUndefinedAt(value, path) {
  const holder = Object(partAt(value, path.slice(0, -1)));
  return path.slice(-1).some((key) => Object.hasOwn(holder, key) && Reflect.get(holder, key) === void 0);
}
function secondReading(schema, value, first) {
  return gapsIn(value, first).length ? readingAtAnotherTime(schema, value) : first;
}
function readingAtAnotherTime(schema, value) {
  const second = attemptAtAnotherTime(schema, value);
  return !second || second.issues ? validate(schema, value) : second.value;
}
function attemptAtAnotherTime(schema, value) {
  return unlessItThrows(() => atAnotherTime(() => attempt(schema, value)));
}
function unlessItThrows(code) {
  try {
    return code();
  } catch {
    return void 0;
  }
}
function stabilized(schema, value, reading) {
  if (!schema || !gapsIn(value, reading).length) return value;
  const other = attemptAtAnotherTime(schema, value);
  const second = other?.issues ? validate(schema, value) : other?.value;
  if (isDeepStrictEqual3(reading, second)) return value;
  const isKeptBy = (other2, path) => isDeepStrictEqual3(partAt(reading, path), partAt(other2, path));
  const fill = (paths) => {
    try {
      const filled = copy(withParts(value, paths, (path) => withDatesAsText(partAt(reading, path))));
      return [filled, read(schema, filled)];
    } catch {
      return [value, second];
    }
  };
  const gaps = gapsIn(value, reading);
  const [whole, wholeReading] = fill(gaps);
  if (isKeptBy(wholeReading, [])) return whole;
  const changing = gaps.filter((path) => !isKeptBy(second, path));
  const [, partReading] = fill(changing);
  const kept = changing.filter((path) => isKeptBy(partReading, path));
  return kept.length ? fill(kept)[0] : value;
}
function keptChanges(schema, value, reading) {
  const second = schema ? secondReading(schema, value, reading) : reading;
  if (!schema || second === reading) return [];
  return gapsIn(value, reading).flatMap((gap) => {
    const [one, other] = [partAt(reading, gap), partAt(second, gap)];
    const kept = keptDifferences(one, other);
    if (!kept && !isAlike(one, other)) refuseDefaults(schema, value, [gap]);
    return (kept ?? []).map((path) => [...gap, ...path]);
  });
}
function readStable(schema, value, { fillsTimes = false } = {}) {
  const first = read(schema, value);
  if (!schema) return first;
  const second = secondReading(schema, value, first);
  if (isAlike(first, second)) return first;
  const isTime = (part) => typeof part !== "string" || TIME.test(part);
  const names = gapsIn(value, first).filter((path) => {
    const part = partAt(first, path);
    return !isAlike(part, partAt(second, path)) && !(fillsTimes && isTime(part));
  });
  refuseDefaults(schema, value, names);
  return first;
}
function refuseDefaults(schema, value, gaps) {
  if (readAlikeAtOnce(schema, value, withParts(value, gaps, () => [[true]]))) return;
  throw located(new LossyValue("it is missing, and its default would differ at each reading"), gaps[0] ?? []);
}
function readAlikeAtOnce(schema, one, other) {
  try {
    return atTime(Date.now(), () => isAlike(validate(schema, one), validate(schema, other)));
  } catch {
    return false;
  }
}
function fallbackIn(schema, stored, reading) {
  if (!schema) return void 0;
  const probes = /* @__PURE__ */ new Map();
  for (const path of replacedIn(stored, reading)) {
    const name = path.filter((_, at) => !Array.isArray(partAt(stored, path.slice(0, at)))).join(".");
    if (retiredFields.get(schema)?.has(name)) continue;
    if (!probes.has(name)) {
      const other = unlessItThrows(() => attempt(schema, withParts(stored, [path], () => NONSENSE)));
      probes.set(name, other && !other.issues ? { fallback: partAt(other.value, path) } : void 0);
    }
    if (isDeepStrictEqual3(probes.get(name), { fallback: partAt(reading, path) })) return name;
  }
  return void 0;
}
function compare(before, after, path, retired, isWriting) {
  if (before === after || before === null || before === void 0) return;
  if (typeof before !== "object") {
    const isEqual2 = (typeof before === "bigint" || typeof after === "bigint") && typeof after !== "string";
    if (isEqual2 && before == after) return;
    if (typeof before === "bigint" && typeof after === "number") throw new LossyValue("a number would round this");
    if (isWriting) throw new BadValue("the schema would read this back as another value");
    return;
  }
  const isArray = Array.isArray(before);
  for (const key of Object.keys(before)) {
    const item = before[key] ?? null;
    const isKept = typeof after === "object" && after !== null && Object.hasOwn(after, key);
    const inner = isArray || !retired ? path : path ? `${path}.${key}` : key;
    try {
      if (isKept) compare(item, after[key], inner, retired, isWriting);
      else if (item !== null && !retired?.has(inner)) throw new LossyValue("the schema would drop this field");
    } catch (error) {
      throw error instanceof BadValue ? error.at(key) : error;
    }
  }
}
function markUnkeptDefault({ zodSchema, jsonSchema }) {
  try {
    const filled = "default" in jsonSchema && attemptExactly(zodSchema, void 0);
    if (filled && !filled.issues && !canBeKept(filled.value)) Object.assign(jsonSchema, { cannotBeKept: true });
  } catch {
  }
}
var MARKING = { ...DESCRIBING, libraryOptions: { ...DESCRIBING.libraryOptions, override: markUnkeptDefault } };
function removeUnstableDefaults(one, other) {
  if (typeof one !== "object" || one === null || typeof other !== "object" || other === null) return;
  const description = one;
  for (const [name, field] of Object.entries(description.properties ?? {})) {
    const twin = other.properties?.[name];
    if (!field || isDeepStrictEqual3(field.default, twin?.default)) continue;
    delete field.default;
    if (twin?.cannotBeKept) (description.required ??= []).push(name);
  }
  for (const [key, part] of Object.entries(one)) removeUnstableDefaults(part, Reflect.get(other, key));
}
function bareDescription(schema) {
  return unlessItThrows(() => schema["~standard"].jsonSchema?.input(DESCRIBING));
}
function describe(schema) {
  try {
    const described = (options2 = DESCRIBING) => schema?.["~standard"].jsonSchema?.input(options2) ?? {};
    const description = described();
    const marked = () => described(MARKING);
    removeUnstableDefaults(description, unlessItThrows(() => atAnotherTime(marked)) ?? marked());
    removeComputedDefaults(description);
    const isOptional = schema && unlessItThrows(() => attemptExactly(schema, null).issues && !attempt(schema, null).issues);
    if (!isOptional) return description;
    const { $schema, $defs, ...rest } = description;
    return { $schema, $defs, anyOf: [rest, { type: "null" }] };
  } catch {
    return {};
  }
}

// ../../../../sdks/typescript/src/streams.ts
function checkStream(stream2) {
  if (stream2?.kind !== "stream") throw new TypeError("this is no stream. Declare one as `stream(name, schema)`");
}
function emitMessage(stream2, value) {
  checkStream(stream2);
  return ["emit", stream2.name, write(stream2.schema, value)];
}

// ../../../../sdks/typescript/src/calls.ts
var LONGEST_TIMER_MS = 2 ** 31 - 1;
var MOST_QUEUED = 16;
var MOST_QUEUED_AT_A_STANDSTILL = 4;
var ABORT_MS = 100;
var Details = class {
  constructor(key, detail, aborter, queued, emit, heartbeat, sent, host) {
    this.queued = queued;
    this.emit = emit;
    this.heartbeat = heartbeat;
    this.sent = sent;
    this.host = host;
    this.idempotencyKey = typeof detail === "string" ? detail : void 0;
    this.afterRestore = typeof detail === "boolean" ? detail : void 0;
    this.#key = key;
    this.#aborter = aborter;
  }
  queued;
  emit;
  heartbeat;
  sent;
  host;
  idempotencyKey;
  afterRestore;
  #key;
  #aborter;
  #hasGivenSignal = false;
  get key() {
    if (this.#key !== null) return wholeKey(this.#key);
    throw new Error("the step's key is not known, since its run was killed while it was paused");
  }
  /** Making a signal costs more than the rest of a call, so one is made only for code that uses it. */
  get signal() {
    this.#hasGivenSignal = true;
    return this.#aborter.signal;
  }
  /** A function that has taken this for a second input must not send it anywhere. */
  toJSON() {
    throw new TypeError("the second parameter of `call` and `resolve` is a `Call`, and no input");
  }
  [Symbol.toPrimitive]() {
    return this.toJSON();
  }
  /** Code that has caught its abort may answer without having heard from the external system. */
  get isInterrupted() {
    return this.#hasGivenSignal && this.#aborter.signal.aborted;
  }
};
function attempt2(connection, id, [verb, name, key, sent, limit, detail]) {
  const { definitions, logger, calls: calls2, overdueCalls, queuedCalls } = connection.host;
  const definition = definitions.get(name);
  const kind = verb === "call" && detail !== null ? "idempotent" : "at-most-once";
  if (definition?.settings.kind !== kind) {
    connection.finish(id, ["unfit", `this worker has no ${kind} effect \`${name}\``]);
    return;
  }
  let input;
  try {
    input = readStable(definition.input, sent, { fillsTimes: verb === "call" });
  } catch (error) {
    const reply = verb === "resolve" || error instanceof LossyValue ? "unfit" : "not-called";
    connection.finish(id, [reply, shorten(`cannot read the input of \`${name}\`: ${messageOf(error)}`)]);
    return;
  }
  const mostQueued = Math.min(Math.max(calls2.size, MOST_QUEUED_AT_A_STANDSTILL), MOST_QUEUED);
  if (verb === "call" && kind === "at-most-once" && (queuedCalls.get(name) ?? 0) >= mostQueued) {
    connection.finish(id, ["busy"]);
    return;
  }
  const aborter = new AbortController();
  let hasBeaten = false;
  const heartbeat = () => void (hasBeaten = true);
  const emit = (stream2, value) => {
    const message = emitMessage(stream2, value);
    if (calls2.has(giveUp)) connection.send(id, message);
  };
  const queued = (wait) => countWhile(wait, queuedCalls, name);
  const call = new Details(key, detail, aborter, queued, emit, heartbeat, sent, connection.host);
  const end = (reply) => {
    clearTimeout(timer);
    overdueCalls.delete(giveUp);
    if (!calls2.delete(giveUp)) return;
    connection.interrupts.delete(id);
    connection.finish(id, reply);
  };
  const giveUp = (why) => {
    end(["unclear", why]);
    aborter.abort(new Abandoned(why));
  };
  const late = `\`${name}\` passed its time limit of ${limit} ms`;
  const tellOfDelay = () => {
    const isAwaited = verb === "resolve" || kind === "idempotent" || definition.hasLimit === true;
    const why = `${late}, and its code is still running`;
    logger.warn(`${why}. Pass \`call.signal\` on to its client`);
    connection.send(id, ["overdue", why, isAwaited]);
    connection.host.noteOverdue(giveUp, { connection, id, isAwaited });
  };
  const stop = () => {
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
  calls2.add(giveUp);
  connection.interrupts.set(id, aborter);
  void replyOf(definition, () => definition[verb]?.(input, call), logger).then((reply) => {
    end(call.isInterrupted ? ["unclear", late] : reply);
  });
}
async function countWhile(wait, counts, name) {
  const add3 = (change) => void counts.set(name, (counts.get(name) ?? 0) + change);
  let isOver = false;
  let added = 0;
  atRest(() => {
    if (!isOver) add3(added = 1);
  });
  try {
    return await wait;
  } finally {
    isOver = true;
    add3(-added);
  }
}
async function replyOf(definition, code, logger) {
  const { name, answer } = definition;
  let value;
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

// ../../../../sdks/typescript/src/cluster.ts
import { existsSync, readFileSync as readFileSync2, statSync } from "node:fs";
import { isIPv4 } from "node:net";
import { join } from "node:path";
var LOCAL_FOLDER = ".tidewater";
function loadCluster(path, { asOperator = false } = {}) {
  const file = statSync(path, { throwIfNoEntry: false })?.isDirectory() ? join(path, "cluster.json") : path;
  if (!existsSync(file))
    throw new Error(`"${path}" is neither the folder of a running cluster nor its \`cluster.json\``);
  const text = new TextDecoder().decode(readFileSync2(file));
  try {
    const listed = JSON.parse(text);
    return {
      ingress: listed.ingress,
      token: asOperator ? listed.token : listed.client_token ?? listed.token,
      workerAddresses: listed.worker_addresses,
      workerToken: listed.worker_token,
      authority: listed.authority ?? void 0,
      hasNoTls: listed.ingress.length > 0 && listed.ingress.every((url) => url.startsWith("http://"))
    };
  } catch (cause) {
    throw new Error(`${file} is not a cluster's \`cluster.json\`: ${messageOf(cause)}`, { cause });
  }
}
function named(cluster = process.env.TIDEWATER_CLUSTER ?? "") {
  return process.env.TIDEWATER_CHECK ?? (cluster === "" ? void 0 : cluster);
}
function find(cluster) {
  const where = named(cluster);
  if (where === void 0 && !existsSync(join(LOCAL_FOLDER, "cluster.json"))) {
    throw new Error(`no cluster runs in ./${LOCAL_FOLDER}. Start it, pass a folder, or set TIDEWATER_CLUSTER`);
  }
  return typeof where === "object" ? where : loadCluster(where ?? LOCAL_FOLDER);
}
function tlsOptions({ authority }) {
  return { minVersion: "TLSv1.3", ...authority !== void 0 && { ca: readFileSync2(authority) } };
}
function needsTls({ authority, hasNoTls }, host) {
  const isLoopback = isIPv4(host) ? host.startsWith("127.") : host === "::1" || host === "localhost";
  return authority !== void 0 || !(isLoopback || hasNoTls);
}
function hostAndPort(address) {
  const [, host, port] = /^\[?([^/\]]+)\]?:(\d+)$/.exec(address) ?? [];
  if (!host || !(Number(port) > 0 && Number(port) < 65536)) throw new TypeError(`"${address}" is not \`host:port\``);
  return { host, port: Number(port) };
}

// ../../../../sdks/typescript/src/questions.ts
function checkQuestion(question2) {
  if (question2?.kind !== "question") {
    throw new TypeError("this is no question. Declare one as `question(name, { value, reply })`");
  }
}
var Asked = class {
  /** @internal */
  constructor(run, question2, number, value) {
    this.value = value;
    this.#run = run;
    this.#question = question2;
    this.#number = number;
  }
  value;
  #run;
  #question;
  #number;
  #isAnswered = false;
  /** Gives the client this reply, once all that led to it is durable. */
  reply(reply) {
    this.#answer("reply", write(this.#question.reply, reply));
  }
  /**
   * Tells the client no, and why. The run goes on.
   *
   * The client takes it that nothing has changed. So refuse before any step has changed something, or after its undo.
   */
  refuse(reason) {
    this.#answer("refuse", shorten(typeof reason === "string" ? reason : messageOf(reason)));
  }
  #answer(kind, content) {
    if (this.#run.hasLost) return;
    if (this.#isAnswered) {
      throw new Error(`this \`${this.#question.name}\` has its answer already. Call \`reply\` or \`refuse\` once`);
    }
    this.#isAnswered = true;
    this.#run.command([kind, this.#number, content]);
  }
};

// ../../../../sdks/typescript/src/plain.ts
import { AsyncLocalStorage } from "node:async_hooks";

// ../../../../sdks/typescript/src/context.ts
import { promiseHooks } from "node:v8";
var CONTEXT = /* @__PURE__ */ Symbol("workflow context");
var serial = 0;
var current;
var newest;
var returnedTo;
function newContext(owner, awaited) {
  const context = {
    owner,
    serial: serial++,
    results: resultsReceived(),
    discarded: 0n,
    awaited: awaited?.[CONTEXT],
    isReaction: awaited !== void 0,
    isSettled: false,
    reads: 0,
    wrapped: void 0,
    origin: owner === owner.run.root ? void 0 : current,
    adopter: void 0,
    isAdopted: false,
    followsJob: false,
    hasBegunOwnJob: false,
    permits: current?.permits
  };
  current?.owner.addContext(context);
  return context;
}
function trackPromises(prototype) {
  promiseHooks.createHook({
    init(promise, parent) {
      if (!current) return;
      if (Object.getPrototypeOf(promise) === Promise.prototype) Object.setPrototypeOf(promise, prototype);
      newest = promise[CONTEXT] = newContext(current.owner, parent);
      returnedTo = void 0;
      const { awaited } = newest;
      if (awaited && !current.isReaction) noteAdoption(awaited, current);
    },
    before(promise) {
      current = promise[CONTEXT];
      returnedTo = newest = void 0;
      if (!current?.awaited) return;
      add(current, passedOnBy(current.awaited));
      current.followsJob ||= followsJob(current.awaited);
      current.awaited = void 0;
    },
    settled(promise) {
      const context = promise[CONTEXT];
      if (current && context !== current) returnedTo = context;
      if (!context) return;
      if (context === current) add(context, passedOnBy(context.wrapped));
      context.isSettled = true;
      noteIfShared(context);
      context.adopter = context.wrapped = void 0;
    },
    after() {
      if (current && returnedTo) {
        add(returnedTo, current.results);
        noteIfShared(returnedTo);
        if (returnedTo.isReaction) returnedTo.followsJob ||= current.followsJob;
        current.followsJob ||= returnedTo.isAdopted;
      }
      current = returnedTo = newest = void 0;
    }
  });
  const native = queueMicrotask;
  globalThis.queueMicrotask = (callback) => {
    if (current) void Promise.resolve().then(callback);
    else native(callback);
  };
}
function noteAdoption(job, { owner: by, serial: serial2, origin }) {
  if (serial2 > job.serial) return;
  if (job.owner === by) {
    job.isAdopted = true;
    if (job.origin && job.origin !== origin) job.origin.hasBegunOwnJob = true;
  }
  if (!job.isSettled && !job.owner.contains(by)) job.adopter = { owner: by, serial: serial2 };
}
function followsJob(context) {
  return context.followsJob || context.isAdopted && context.isSettled;
}
function add(context, results) {
  if (context && results !== 0n) context.results |= results;
}
function passedOnBy(context) {
  if (!context) return 0n;
  return context.discarded === 0n ? context.results : context.results & ~context.discarded;
}
function currentContext() {
  return current;
}
function contextOf(promise) {
  return promise[CONTEXT];
}
function noteLookAt(promise) {
  if (newest && !newest.isReaction) newest.wrapped = promise[CONTEXT];
  newest = void 0;
}
function countRead(promise) {
  const context = promise[CONTEXT];
  if (!context || !current?.isReaction) return;
  context.reads++;
  noteIfShared(context);
}
function noteIfShared({ isSettled, reads, owner, results }) {
  if (isSettled && reads > 1) owner.run.sharedResults |= results;
}
function runAs(owner, code) {
  const outer = current;
  current = Object.assign(newContext(owner), { isReaction: true });
  try {
    return code();
  } finally {
    current = outer;
  }
}
function runUnder(permit, code) {
  const [context, outer] = [current, current?.permits];
  if (context) context.permits = [...outer ?? [], permit];
  try {
    return code();
  } finally {
    if (context) context.permits = outer;
  }
}
function resultsReceived() {
  return current?.results ?? 0n;
}
function resultsIn(promise) {
  return passedOnBy(promise[CONTEXT]);
}
function addResults(promise, results) {
  add(promise[CONTEXT], results);
}

// ../../../../sdks/typescript/src/plain.ts
var ENDLESS = { attempts: Infinity, firstPauseMs: 1e3, longestPauseMs: 6e4 };
var BY_ARGUMENTS = "tidewater.arguments:";
var calls = new AsyncLocalStorage();
function attemptWith(code) {
  return (parameters, call) => calls.run(call, code, ...parameters ?? []);
}
function plainStep(declared, { retry = ENDLESS, undo, deadlineMs }, code) {
  const { name, service: service2 } = declared;
  checkCalling(name, service2, retry, undo);
  if (deadlineMs !== void 0 && !(deadlineMs > 0))
    throw new RangeError(`the deadline of \`${name}\` must be above 0`);
  const send = (flow, parameters) => {
    const given = parameters.slice(0, parameters.findLastIndex((it) => it !== void 0) + 1);
    const input = given.length > 0 || declared.input ? given : null;
    const key = undo ? BY_ARGUMENTS + flow.id : flow.id;
    const tries = flow.call(declared, input, { key, retry, undo: undo?.declared });
    return deadlineMs ? flow.timeout(deadlineMs, tries) : tries;
  };
  const step = (...parameters) => {
    const flow = currentContext()?.owner.run.flow;
    if (flow) return send(flow, parameters);
    if (!code) throw new TypeError(`another program has the code of \`${name}\`, so only a workflow can call it`);
    return code(...parameters);
  };
  Object.defineProperty(step, "name", { value: name });
  return Object.assign(step, {
    declared,
    send,
    calling: { retry, undo, deadlineMs, parameters: code?.length ?? 1 }
  });
}
function checkCalling(name, service2, retry, undo) {
  if (undo && undo.declared?.service !== service2) {
    throw new TypeError(`the undo of \`${name}\` must be a plain step of the same service`);
  }
  const isSetting = ([key, value]) => key in ENDLESS && typeof value === "number" && value >= (key === "attempts" ? 1 : 0);
  if (typeof retry !== "object" || retry === null || !Object.entries(retry).every(isSetting)) {
    throw new TypeError(`the \`retry\` of \`${name}\` must be such as \`{ attempts: 3, firstPauseMs: 100 }\``);
  }
}

// ../../../../sdks/typescript/src/signal-check.ts
import { isDeepStrictEqual as isDeepStrictEqual4 } from "node:util";
var SIGNAL_CHECK = "tidewater.check-signal";
var JUDGED_BY_SCHEMA = ["null", "boolean", "integer", "number"];
var SignalCheck = class {
  #signals = /* @__PURE__ */ new Map();
  get isNeeded() {
    return this.#signals.size > 0;
  }
  add(workflow, signal2, schema, description) {
    if (!schema || JUDGED_BY_SCHEMA.includes(Reflect.get(description, "type"))) return;
    this.#signals.set(`${workflow}/${signal2}`, [schema, description]);
  }
  /** Says why the value cannot be read, unless it can or may be meant for another build. */
  answer([workflow, signal2, inForce, value]) {
    const [schema, description] = this.#signals.get(`${workflow}/${signal2}`) ?? [];
    if (!schema || !isDeepStrictEqual4(copy(description), copy(inForce))) return null;
    try {
      read(schema, value);
      return null;
    } catch (error) {
      return error instanceof BadValue && !(error instanceof LossyValue) ? shorten(error.message) : null;
    }
  }
};

// ../../../../sdks/typescript/src/signatures.ts
var ONE_INPUT = "A step or a workflow has one input, so pass several values as an object";
var OF_A_CALL = "key|signal|queued|emit|heartbeat|idempotencyKey|afterRestore";
var PLACEHOLDER = /^(_.*|..?|.*(call|ctx|context|opt(ion)?s))$/i;
var SETTING = /^[\w$]+\s*=\s*([-.\d"'`]|(true|false)$)/;
var NOT_JSON = /* @__PURE__ */ new Set(["date", "map", "set", "symbol", "function", "promise", "file", "nan"]);
function checkedCode(name, code, most) {
  if (typeof code !== "function") throw new TypeError(`\`${name}\` needs a function`);
  if (/Generator/.test(code.constructor.name)) throw new TypeError(`\`${name}\` cannot be a generator`);
  if (code.length > most)
    throw new TypeError(`\`${name}\` has ${code.length} parameters, and gets ${most}. ${ONE_INPUT}`);
  return code;
}
function itemsOf(list) {
  const items = [];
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
function misfitOf(second, source) {
  if (second.startsWith("{")) {
    const fields = itemsOf(second.slice(1)).filter((it) => !it.includes("="));
    return fields.map((it) => /^[\w$]+/.exec(it)?.[0]).find((it) => it && !OF_A_CALL.split("|").includes(it));
  }
  const name = /^[\w$]+/.exec(second)?.[0];
  if (!name || PLACEHOLDER.test(name)) return void 0;
  return new RegExp(`${name.replaceAll("$", "\\$")}\\??\\.(${OF_A_CALL})\\b`).test(source) ? void 0 : name;
}
function checkedOutside(name, code) {
  const checked = checkedCode(name, code, 2);
  const source = Function.prototype.toString.call(checked);
  const [first = "", second = ""] = itemsOf(/^[^(=]*\((.*)/s.exec(source)?.[1] ?? "");
  if (first.startsWith("...") || checked.name.startsWith("bound ") && checked.length === 2) {
    throw new TypeError(
      `\`${name}\` hides its parameters, and its second would be given a \`Call\`. Write \`(input) => f(input)\`, or \`(input, call) => f(input, call)\`. ${ONE_INPUT}`
    );
  }
  if (SETTING.test(second)) return (input) => checked(input);
  const misfit = misfitOf(second, source);
  if (!misfit) return checked;
  throw new TypeError(
    `\`${misfit}\`, a parameter of \`${name}\`, would be given a \`Call\`. If it is for that, name it \`call\`. ${ONE_INPUT}`
  );
}
function partThatIsNoJson(schema, seen = /* @__PURE__ */ new Set()) {
  const definition = schema?._zod?.def;
  if (!definition || seen.has(schema)) return void 0;
  seen.add(schema);
  if (NOT_JSON.has(definition.type)) return definition.type;
  const { shape, items, element, valueType, innerType } = definition;
  const parts = [
    ...Object.values(shape ?? {}),
    ...items ?? [],
    element,
    valueType,
    innerType
  ];
  return parts.map((part) => partThatIsNoJson(part, seen)).find(Boolean);
}
function checkResult(name, schema) {
  const type = partThatIsNoJson(schema);
  if (type)
    throw new TypeError(`the result of \`${name}\` has a ${type}, which JSON cannot hold. Use a string or an array`);
}

// ../../../../sdks/typescript/src/untyped-rows.ts
var ADVICE = "Give it a schema with fields, or `{ unchecked: true }` if the code keeps the fields that it does not know";
var CONSTRAINTS = ["type", "enum", "const", "anyOf", "oneOf", "allOf", "$ref"];
function declaresNoFields(description) {
  if (typeof description !== "object" || description === null) return description === true;
  if ("properties" in description) return false;
  if (!CONSTRAINTS.some((it) => it in description)) return true;
  const { items, additionalProperties, anyOf, prefixItems } = description;
  return [items, additionalProperties, anyOf, prefixItems].flat().some(declaresNoFields);
}
function hasObject(value) {
  return Array.isArray(value) ? value.some(hasObject) : typeof value === "object" && value !== null && value !== UNDEFINED;
}

// ../../../../sdks/typescript/src/state.ts
var LARGEST_AMOUNT = 2n ** 63n - 1n;
var LARGEST_ITEM = 2 ** 32 - 1;
var Part = class {
  constructor(service2, name, row) {
    this.service = service2;
    this.name = name;
    this.row = row;
    this.id = row === null ? name : `${name}/${checkedText(row)}`;
  }
  service;
  name;
  row;
  /** @internal Tells this apart from every other row of a key. No name has a slash. */
  id;
  nested(row) {
    if (this.row !== null) throw new TypeError(`\`${this.name}\` is indexed twice`);
    return checkedText(row);
  }
};
var Row = class extends Part {
  constructor(service2, name, row, schema, takesObjects, lifetimeSeconds2) {
    super(service2, name, row);
    this.schema = schema;
    this.takesObjects = takesObjects;
    this.lifetimeSeconds = lifetimeSeconds2;
  }
  schema;
  takesObjects;
  lifetimeSeconds;
};
var Counter = class _Counter extends Part {
  kind = "counter";
  /** Another counter, which is nested under the key by this name. */
  at(row) {
    return new _Counter(this.service, this.name, this.nested(row));
  }
};
var Pool = class _Pool extends Part {
  kind = "pool";
  /** Another pool, which is nested under the key by this name. */
  at(row) {
    return new _Pool(this.service, this.name, this.nested(row));
  }
};
function hinted(part, hints) {
  return part.row === null && hints && Object.hasOwn(hints, part.name) ? hints[part.name] : void 0;
}
function within(value, largest) {
  const isInteger = Number.isSafeInteger(value) || typeof value === "bigint" && typeof largest === "bigint";
  if (isInteger && value >= 0 && value <= largest) return value;
  throw new RangeError(`expected an integer from 0 to ${largest}, and found ${value}`);
}
function add2(one, other) {
  const isExact = typeof one === "number" && typeof other === "number" && Number.isSafeInteger(one + other);
  return isExact ? one + other : narrowed(BigInt(one) + BigInt(other));
}
var Watched = class {
  #promise;
  #state;
  constructor(promise, state) {
    this.#promise = promise;
    this.#state = state;
    state.unawaited++;
    promise.catch(() => void 0);
  }
  then(succeeded, failed) {
    if (this.#state) this.#state.unawaited--;
    this.#state = void 0;
    return this.#promise.then(succeeded, failed);
  }
  catch(failed) {
    return this.then(void 0, failed);
  }
  finally(settled) {
    return this.then().finally(settled);
  }
};
var State = class {
  /** @internal */
  isOpen = true;
  /** @internal */
  uses = [];
  /** @internal The reply that a value which cannot be read forces, even if the code catches the exception. */
  verdict;
  /** @internal How many reads have not been awaited. A promise is truthy, so `if (state.take(…))` would always pass. */
  unawaited = 0;
  #service;
  #hints;
  #send;
  #read;
  #written;
  /** By row, where its reading has a fallback in place of what is stored. */
  #fallbacks;
  #changes;
  #answers;
  #lastAnswer;
  #aborter;
  #isStopped = false;
  #key;
  /** No other step in the cluster's life has this id. It is null in a query. */
  stepId;
  /** @internal */
  constructor(send, service2, key, stepId, hints) {
    this.#send = send;
    this.#service = service2;
    this.#hints = hints;
    this.#key = key;
    this.stepId = stepId;
  }
  /** The key that the step was sent to. It throws if that has over 1,024 bytes. */
  get key() {
    return wholeKey(this.#key);
  }
  /** No other run in the cluster's life has this id. A step and its undo share it. */
  get runId() {
    if (this.stepId === null) throw new Error("a query belongs to no run");
    return this.stepId.slice(0, this.stepId.lastIndexOf("/"));
  }
  /** Aborted if the node gives this attempt up. Pass it to slow reads from outside. */
  get signal() {
    this.#aborter ??= new AbortController();
    if (this.#isStopped) this.#aborter.abort(new Abandoned("this step was given up"));
    return this.#aborter.signal;
  }
  /** Reads a copy of a row, or gives `undefined` if there is none. */
  get(row) {
    return this.#counted(async () => {
      const own = this.#own(row);
      let found = this.#written?.get(own.id) ?? this.#read?.get(own.id);
      if (!found) {
        found = this.#hints.left?.get(own.id) ?? hinted(own, this.#hints.sent.rows);
        if (found) this.uses.push(["get", own.name, own.row]);
        else found = await this.#ask(["get", own.name, own.row]);
        (this.#read ??= /* @__PURE__ */ new Map()).set(own.id, found);
      }
      if (!found.length) return void 0;
      const reading = this.#decode("a row", own.name, row.schema, copy(found[0]), true);
      const fallback = fallbackIn(row.schema, found[0], reading);
      if (fallback !== void 0) (this.#fallbacks ??= /* @__PURE__ */ new Map()).set(own.id, fallback);
      return reading;
    });
  }
  /** Writes a copy of the value. `undefined` removes the row, and so is what `get` then gives. */
  set(row, value) {
    if (value === void 0) {
      this.delete(row);
      return;
    }
    const own = this.#own(row);
    const written2 = write(row.schema, value);
    if (hasObject(written2) && !row.takesObjects()) {
      this.#wait(`\`${own.name}\` declares no fields, and cannot hold an object. ${ADVICE}`);
    }
    const fallback = this.#fallbacks?.get(own.id);
    if (fallback !== void 0) {
      this.#wait(
        `cannot rewrite a row of \`${own.name}\`: the schema's fallback would replace what is stored${fallback && ` at \`${fallback}\``}. If that is meant, write \`retiring(schema, "${fallback}")\``
      );
    }
    (this.#written ??= /* @__PURE__ */ new Map()).set(own.id, [written2]);
    if (row.lifetimeSeconds) this.uses.push(["lifetime", own.name, own.row, row.lifetimeSeconds]);
    this.uses.push(["set", own.name, own.row, written2]);
  }
  /** Removes a row, if there is one. */
  delete(row) {
    const own = this.#own(row);
    (this.#written ??= /* @__PURE__ */ new Map()).set(own.id, []);
    this.uses.push(["delete", own.name, own.row]);
  }
  /** Adds `amount` to what is in use, unless that would pass the limit `of`. */
  take(counter, amount, { of }) {
    return this.#counted(async () => {
      const own = this.#own(counter);
      const use = ["take", own.name, own.row, within(amount, LARGEST_AMOUNT), within(of, LARGEST_AMOUNT)];
      const total = this.#total(own);
      if (total === void 0) return await this.#ask(use);
      const fits = add2(total, amount) <= of;
      if (fits) this.#change(own, amount);
      this.uses.push([...use, fits]);
      return fits;
    });
  }
  /** Subtracts `amount` from what is in use, which may go below zero. */
  giveBack(counter, amount) {
    const own = this.#own(counter);
    this.uses.push(["give-back", own.name, own.row, within(amount, LARGEST_AMOUNT)]);
    this.#change(own, -BigInt(amount));
  }
  /** The exact amount in use. This depends on every unsaved take, so it suits queries best. */
  used(counter) {
    return this.#counted(async () => {
      const own = this.#own(counter);
      const total = this.#total(own);
      if (total === void 0) return await this.#ask(["used", own.name, own.row]);
      this.uses.push(["used", own.name, own.row, total]);
      return total;
    });
  }
  /** Takes `count` free items from 1 to `of`, all or none. They need not be the lowest. */
  takeAny(pool, count, { of }) {
    return this.#counted(async () => {
      const own = this.#own(pool);
      const use = ["take-any", own.name, own.row, within(count, LARGEST_ITEM), within(of, LARGEST_ITEM)];
      const offer = hinted(own, this.#hints.sent.pools) ?? [];
      const items = offer.filter((item) => item >= 1 && item <= of).slice(0, count);
      if (items.length < count) return await this.#ask(use) ?? void 0;
      for (const item of items) offer.splice(offer.indexOf(item), 1);
      this.uses.push([...use, [...items]]);
      return items;
    });
  }
  /** Takes exactly these items, all or none. */
  takeThese(pool, items) {
    return this.#counted(async () => {
      const own = this.#own(pool);
      const wanted = Array.from(items, (item) => within(item, LARGEST_ITEM));
      const use = ["take-these", own.name, own.row, wanted];
      const offer = hinted(own, this.#hints.sent.pools) ?? [];
      if (offer.filter((item) => wanted.includes(item)).length < wanted.length)
        return await this.#ask(use);
      for (const item of wanted) offer.splice(offer.indexOf(item), 1);
      this.uses.push([...use, true]);
      return true;
    });
  }
  /** Frees those of the items that are taken. */
  putBack(pool, items) {
    const own = this.#own(pool);
    this.uses.push(["put-back", own.name, own.row, Array.from(items, (item) => within(item, LARGEST_ITEM))]);
  }
  /** How many items are taken. This depends on every unsaved take, so it suits queries best. */
  taken(pool) {
    return this.#counted(async () => {
      const own = this.#own(pool);
      return await this.#ask(["taken", own.name, own.row]);
    });
  }
  /** @internal */
  decode(what, owner, schema, value) {
    return this.#decode(what, owner, schema, value, false);
  }
  #decode(what, owner, schema, value, isStored) {
    try {
      return isStored ? readStable(schema, value) : read(schema, value);
    } catch (error) {
      const why = shorten(`cannot read ${what} of \`${owner}\`: ${messageOf(error)}`);
      this.verdict ??= isStored || error instanceof LossyValue ? ["unfit", why] : ["failed", defect(why)];
      throw error;
    }
  }
  /** @internal The last read that the node has yet to answer. */
  get openRead() {
    return this.isOpen && this.#answers?.length ? this.#lastAnswer : void 0;
  }
  /** @internal */
  hear(value) {
    const answer = this.#answers?.shift();
    if (!answer) throw new Error("a value came that no read had asked for");
    answer.resolve(value);
  }
  /** @internal */
  close(isStopped) {
    this.isOpen = false;
    this.#isStopped = isStopped;
    this.#answers?.forEach((answer) => {
      answer.reject(new Abandoned("this step is over"));
    });
    if (isStopped) this.#aborter?.abort(new Abandoned("this step was given up"));
  }
  /** @internal Hands what this step knows to the next of its line. */
  leave(keepsWrites) {
    const left = this.#hints.left ??= /* @__PURE__ */ new Map();
    this.#read?.forEach((found, id) => left.set(id, found));
    if (!keepsWrites) return;
    this.#written?.forEach((found, id) => left.set(id, found));
    const counters = this.#hints.sent.counters ?? {};
    this.#changes?.forEach((change, name) => {
      if (Object.hasOwn(counters, name)) counters[name] = add2(counters[name] ?? 0, change);
    });
  }
  #wait(why) {
    this.verdict ??= ["unfit", why];
    throw new BadValue(why);
  }
  #counted(read2) {
    return new Watched(read2(), this);
  }
  /** Checks that the step may use the part. One that the key names gets a single spelling, for the caches. */
  #own(part) {
    if (!this.isOpen) throw new Abandoned("this step is over, and its state cannot be used");
    if (part.service !== this.#service) {
      if (!(part instanceof Part))
        throw new TypeError("pass what `value`, `counter`, `pool` or a table's `at` returned");
      throw new Error(`\`${part.name}\` belongs to \`${part.service}\`, and this step to \`${this.#service}\``);
    }
    return part.row === this.#key ? new Part(part.service, part.name, null) : part;
  }
  #total(counter) {
    const total = hinted(counter, this.#hints.sent.counters);
    return total === void 0 ? void 0 : add2(total, this.#changes?.get(counter.id) ?? 0);
  }
  #change(counter, amount) {
    (this.#changes ??= /* @__PURE__ */ new Map()).set(counter.id, add2(this.#changes.get(counter.id) ?? 0, amount));
  }
  #ask(question2) {
    this.#send(["read", this.uses, question2]);
    this.uses = [];
    this.#hints.sent = {};
    this.#hints.left = void 0;
    this.#lastAnswer = new Promise((resolve2, reject) => (this.#answers ??= []).push({ resolve: resolve2, reject }));
    return this.#lastAnswer;
  }
};

// ../../../../sdks/typescript/src/service.ts
function lifetimeSeconds({ lifetimeMs }) {
  if (lifetimeMs === void 0) return void 0;
  if (lifetimeMs >= 1e3 && lifetimeMs <= 36500 * 864e5) return Math.ceil(lifetimeMs / 1e3);
  throw new RangeError(`a lifetime is from a second to 100 years, and this is ${lifetimeMs} ms`);
}
function checkedName(name) {
  if (typeof name === "string" && /^(?!\.)[\w.-]{1,64}$/.test(name)) return name;
  throw new TypeError(`"${name}" is no name: use 1 to 64 of A-Z, a-z, 0-9, ".", "_" and "-", and no dot first`);
}
function positive(what, value, largest = 2 ** 32 - 1) {
  if (value === void 0) return null;
  if (Number.isInteger(value) && value >= 1 && value <= largest) return value;
  throw new RangeError(`\`${what}\` must be an integer from 1 to ${largest}, and is ${value}`);
}
function describeLimit({ concurrency, rate, perMs = 1e3, ...others }) {
  if ((concurrency ?? rate) === void 0 || Object.keys(others).length > 0) {
    throw new TypeError("a limit needs `concurrency`, `rate` or both, and takes nothing else but `perMs`");
  }
  if (rate === void 0 && perMs !== 1e3) throw new TypeError("`perMs` is the span of a `rate`, and there is none");
  const period_ms = positive("perMs", perMs, Number.MAX_SAFE_INTEGER);
  const count = positive("rate", rate);
  return { concurrency: positive("concurrency", concurrency), rate: count && { count, period_ms } };
}
var EFFECT_OPTIONS = ["input", "output", "limit", "answer", "record", "timeLimitMs", "smallResults", "call"];
function checkOptions(name, options2, known) {
  const unknown = Object.keys(options2).find((it) => !known.includes(it));
  if (unknown) throw new TypeError(`\`${name}\` has no option \`${unknown}\`; it takes ${known.join(", ")}`);
}
var Elsewhere = class {
  name;
  constructor(name) {
    this.name = checkedName(name);
  }
  /** One of its handlers or effects. */
  step(name, schemas = {}) {
    return { kind: "step", ...this.#declared(name, schemas) };
  }
  /** One of its plain steps. */
  function(name, options2 = {}) {
    checkOptions(name, options2, ["input", "output", "retry", "undo", "deadlineMs"]);
    return plainStep(this.step(name, options2), options2);
  }
  /** One of its workflows. */
  workflow(name, schemas = {}) {
    return { kind: "workflow", ...this.#declared(name, schemas) };
  }
  /** One of its limiters. */
  limiter(name) {
    return { kind: "limiter", name: `${this.name}/${checkedName(name)}` };
  }
  #declared(name, { input, output }) {
    return { service: this.name, name: `${this.name}/${checkedName(name)}`, input, output };
  }
};
var Service = class {
  name;
  /** @internal */
  definitions = /* @__PURE__ */ new Map();
  #names;
  #shards;
  #state = /* @__PURE__ */ new Set();
  /** What is checked once all is declared. */
  #checks = [];
  #limits = /* @__PURE__ */ new Map();
  #signalCheck = new SignalCheck();
  constructor(name, shards) {
    this.#names = new Elsewhere(name);
    this.#shards = positive("shards", shards);
    this.name = name;
  }
  value(name, second, third) {
    return this.#rows(name, second, third)(null);
  }
  table(name, second, third) {
    const rowAt = this.#rows(name, second, third);
    return { at: (row) => rowAt(checkedText(row)) };
  }
  /** A stock of things that are all alike, for each key. */
  counter(name) {
    return new Counter(this.name, this.#claim(name), null);
  }
  /** Numbered things, for each key. */
  pool(name) {
    return new Pool(this.name, this.#claim(name), null);
  }
  /** A limit that holds for each key apart, such as a tenant. */
  limiter(name, limit) {
    const limiter = this.#names.limiter(name);
    this.#reserve(limiter.name, { ...limit });
    return limiter;
  }
  step(name, second, third) {
    if (typeof name !== "string") throw new TypeError('a step needs a name first, as in `step("charge", charge)`');
    const options2 = third ? second : {};
    checkOptions(name, options2, ["input", "output", "retry", "undo", "deadlineMs", "timeLimitMs", "limit"]);
    const type = options2.input && Reflect.get(bareDescription(options2.input) ?? {}, "type");
    if (type !== void 0 && type !== "array") {
      throw new TypeError(`the \`input\` of \`${name}\` is of all its arguments, so write \`z.tuple([...])\``);
    }
    const code = checkedCode(name, third ?? second, Infinity);
    const declared = { ...this.#names.step(name, options2), isOwn: true };
    const step = plainStep(declared, options2, code);
    const { attempts = 10 } = options2.timeLimitMs ? options2.retry ?? ENDLESS : ENDLESS;
    const settings = {
      kind: "idempotent",
      attempts: attempts === Infinity ? null : positive("attempts", attempts),
      deadline_ms: null,
      may_repeat_after_restore: true,
      interruptible: true
    };
    this.#effect(name, { ...options2, call: attemptWith(code) }, void 0, settings, true);
    return step;
  }
  handler(name, second, third) {
    const options2 = third ? second : {};
    checkOptions(name, options2, ["input", "output", "limit", "query", "readsOutside", "timeLimitMs"]);
    const step = { ...this.#names.step(name, options2), isOwn: true };
    const settings = {
      query: Boolean(options2.query),
      reads_outside: Boolean(options2.readsOutside),
      time_limit_ms: positive("timeLimitMs", options2.timeLimitMs)
    };
    this.#define(
      { ...step, section: "handlers", settings, code: checkedCode(name, third ?? second, 2) },
      options2.limit
    );
    return step;
  }
  workflow(name, second, third) {
    const options2 = third ? second : {};
    checkOptions(name, options2, [
      "input",
      "output",
      "limit",
      "expose",
      "signals",
      "views",
      "questions",
      "streams",
      "serialBy"
    ]);
    const code = checkedCode(name, third ?? second, 2);
    const workflow = { ...this.#names.workflow(name, options2), takesNoInput: code.length < 2 && !options2.input };
    for (const it of options2.signals ?? []) checkNullDefaults(it.name, it.schema);
    const signals = Object.fromEntries((options2.signals ?? []).map((it) => [it.name, describe(it.schema)]));
    const views = options2.views?.map((it) => [it.name, describe(it.schema)]);
    const settings = { exposed: Boolean(options2.expose), signals, ...views && { views: Object.fromEntries(views) } };
    if (!["string", "undefined"].includes(typeof options2.serialBy)) {
      throw new TypeError(`the \`serialBy\` of \`${name}\` names a field of its input, as in \`serialBy: "account"\``);
    }
    if (options2.serialBy !== void 0) Object.assign(settings, { serial_by: options2.serialBy });
    if (options2.questions)
      Object.assign(settings, { questions: Object.fromEntries(options2.questions.map(describeQuestion)) });
    if (options2.streams) Object.assign(settings, { streams: Object.fromEntries(options2.streams.map(describeStream)) });
    this.#define({ ...workflow, section: "workflows", settings, code }, options2.limit);
    for (const it of options2.signals ?? []) this.#signalCheck.add(name, it.name, it.schema, signals[it.name] ?? {});
    if (this.#signalCheck.isNeeded && !this.definitions.has(`${this.name}/${SIGNAL_CHECK}`)) {
      this.handler(SIGNAL_CHECK, (_, asked) => this.#signalCheck.answer(asked));
    }
    return workflow;
  }
  /** An effect whose outside can say whether a call has arrived, and refuse it from then on if not. */
  atMostOnce(name, effect) {
    checkOptions(name, effect, [...EFFECT_OPTIONS, "resolve"]);
    const settings = { kind: "at-most-once", attempts: null, deadline_ms: null, may_repeat_after_restore: false };
    return this.#effect(name, effect, checkedOutside("resolve", effect.resolve), settings);
  }
  /** An effect whose outside drops repeated calls by a key. */
  idempotent(name, effect) {
    checkOptions(name, effect, [...EFFECT_OPTIONS, "attempts", "deadlineMs", "mayRepeatAfterRestore", "interruptible"]);
    return this.#effect(name, effect, void 0, {
      kind: "idempotent",
      attempts: positive("attempts", effect.attempts),
      deadline_ms: positive("deadlineMs", effect.deadlineMs, Number.MAX_SAFE_INTEGER),
      may_repeat_after_restore: Boolean(effect.mayRepeatAfterRestore),
      ...effect.interruptible && { interruptible: true }
    });
  }
  /** @internal */
  describe() {
    for (const check of this.#checks) check();
    for (const { name, input, output, answer, code } of this.definitions.values()) {
      for (const schema of [input, output, code ? void 0 : answer]) checkNullDefaults(name, schema);
    }
    const section = (sought) => Object.fromEntries(
      [...this.definitions.values()].filter((it) => it.section === sought).map((it) => [
        it.name.slice(this.name.length + 1),
        { input: describe(it.input), output: describe(it.output), ...it.settings }
      ])
    );
    const [handlers, effects, workflows] = [section("handlers"), section("effects"), section("workflows")];
    const limits = this.#limits.size > 0 && { limits: Object.fromEntries(this.#limits) };
    return { shards: this.#shards, handlers, effects, workflows, ...limits };
  }
  #effect(name, effect, resolve2, settings, isPlain2 = false) {
    const step = { ...this.#names.step(name, effect), isOwn: true };
    for (const schema of [effect.answer, effect.output]) checkResult(name, schema);
    this.#define(
      {
        ...step,
        section: "effects",
        settings: {
          ...settings,
          records: Boolean(effect.record),
          small_results: Boolean(effect.smallResults),
          time_limit_ms: positive("timeLimitMs", effect.timeLimitMs)
        },
        code: effect.record && checkedCode("record", effect.record, 3),
        call: checkedOutside("call", effect.call),
        resolve: resolve2,
        isPlain: isPlain2,
        answer: effect.answer ?? (effect.record ? void 0 : effect.output)
      },
      effect.limit
    );
    return step;
  }
  #define(definition, limit) {
    this.#reserve(definition.name, limit);
    this.definitions.set(definition.name, { ...definition, hasLimit: limit !== void 0 });
  }
  #reserve(fullName, limit) {
    const name = fullName.slice(this.name.length + 1);
    if (this.definitions.has(fullName) || this.#limits.has(name)) throw new Error(`\`${fullName}\` is declared twice`);
    if (limit !== void 0) this.#limits.set(name, describeLimit(limit));
  }
  #rows(name, second = {}, third = {}) {
    const [schema, options2] = "~standard" in second ? [second, third] : [void 0, { ...second, ...third }];
    checkOptions(this.#claim(name), options2, ["unchecked", "lifetimeMs"]);
    const seconds = lifetimeSeconds(options2);
    const description = () => schema ? bareDescription(schema) : {};
    let known;
    const takesObjects = () => known ??= Boolean(options2.unchecked) || !declaresNoFields(description());
    this.#checks.push(() => {
      checkNullDefaults(name, schema);
      if (!takesObjects() && Reflect.get(description() ?? {}, "type") === "object")
        throw new TypeError(`\`${name}\` declares no fields, and cannot hold an object. ${ADVICE}`);
    });
    return (row) => new Row(this.name, name, row, schema, takesObjects, seconds);
  }
  #claim(name) {
    if (this.#state.has(checkedName(name))) throw new Error(`\`${this.name}\` already has state named \`${name}\``);
    this.#state.add(name);
    return name;
  }
};
function service(name, options2 = {}) {
  checkOptions(name, options2, ["shards"]);
  return new Service(name, options2.shards);
}
function describeQuestion(it) {
  checkQuestion(it);
  checkNullDefaults(it.name, it.value);
  return [it.name, { value: describe(it.value), reply: describe(it.reply) }];
}
function describeStream(it) {
  checkStream(it);
  return [it.name, describe(it.schema)];
}

// ../../../../sdks/typescript/src/local.ts
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync as existsSync2, writeFileSync } from "node:fs";
import { createRequire as createRequire2 } from "node:module";
import net from "node:net";
import { join as join2, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
async function withLocalCluster(use, folder = LOCAL_FOLDER) {
  const path = resolve(folder);
  const cluster = await runningIn(path);
  if (cluster) {
    console.error(`using the local cluster that is running in ${path}`);
    return use(cluster);
  }
  const up = spawn(server(), ["up", "--dir", path], { stdio: ["ignore", "inherit", "inherit"] });
  await once(up, "spawn");
  const ended = once(up, "exit");
  try {
    const started = await startedBy(up, path);
    if (!existsSync2(join2(path, ".gitignore"))) writeFileSync(join2(path, ".gitignore"), "*\n");
    return await use(started);
  } finally {
    up.kill();
    await ended;
  }
}
async function startedBy(up, folder) {
  for (; ; ) {
    const cluster = await runningIn(folder);
    if (cluster) return cluster;
    if (up.exitCode !== null || up.signalCode !== null) {
      throw new Error(`the local cluster in ${folder} did not start. Its reason is on standard error`);
    }
    await sleep(50);
  }
}
function server() {
  try {
    return createRequire2(import.meta.url).resolve("tidewater-server/tidewater");
  } catch (cause) {
    const advice = "a local cluster needs the package `tidewater-server`. Install it, or set TIDEWATER_CLUSTER";
    throw new Error(advice, { cause });
  }
}
async function runningIn(folder) {
  const cluster = existsSync2(join2(folder, "cluster.json")) ? loadCluster(folder) : void 0;
  for (const address of cluster?.workerAddresses ?? []) {
    const socket = net.connect({ ...hostAndPort(address), signal: AbortSignal.timeout(1e3) });
    const isThere = await once(socket, "connect").then(Boolean, () => false);
    socket.destroy();
    if (isThere) return cluster;
  }
  return void 0;
}

// ../../../../sdks/typescript/src/worker.ts
import { randomBytes } from "node:crypto";
import { once as once2, setMaxListeners } from "node:events";
import { createRequire as createRequire3 } from "node:module";
import net2 from "node:net";
import { setTimeout as sleep2 } from "node:timers/promises";
import tls from "node:tls";

// ../../../../sdks/typescript/src/ambient.ts
import crypto from "node:crypto";
import { syncBuiltinESMExports } from "node:module";
import os from "node:os";
var OWN2 = "";
var SDK = new URL(".", import.meta.url).href;
function fractionOf(draw) {
  return Number(draw.readBigUInt64BE() >> 11n) / 2 ** 53;
}
function uuidOf(draw) {
  draw.writeUInt8(draw.readUInt8(6) & 15 | 64, 6);
  draw.writeUInt8(draw.readUInt8(8) & 63 | 128, 8);
  return draw.toString("hex", 0, 16).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
function runningWorkflow() {
  const run = currentContext()?.owner.run;
  return run?.isRunningCode ? run : void 0;
}
function packageCalling(guard) {
  const { prepareStackTrace, stackTraceLimit } = Error;
  const holder = {};
  Error.stackTraceLimit = 3;
  Error.prepareStackTrace = (_, sites) => sites.map((site) => site.getFileName()).find(Boolean) ?? "";
  Error.captureStackTrace(holder, guard);
  const file = holder.stack ?? "";
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  if (file.startsWith("node:") || file.startsWith(SDK)) return void 0;
  return /.*node_modules[/\\]((?:@[^/\\]+[/\\])?[^/\\]+)/.exec(file)?.[1] ?? OWN2;
}
function replace(owner, name, standIn) {
  const real = Reflect.get(owner, name);
  function guard(...parameters) {
    const run = runningWorkflow();
    return (run && standIn(run, () => packageCalling(guard), parameters)) ?? real.apply(this, parameters);
  }
  Object.defineProperty(owner, name, { value: Object.assign(guard, real), writable: true, configurable: true });
}
function steadyClock(read2) {
  return (run, caller, parameters) => caller() === OWN2 ? read2(run.time, parameters) : void 0;
}
function secondsAndNanoseconds(time, [since]) {
  const [seconds, nanoseconds] = since ?? [0, 0];
  const span = time - seconds * 1e3 - nanoseconds / 1e6;
  const whole = Math.floor(span / 1e3);
  return [whole, Math.round((span - whole * 1e3) * 1e6)];
}
function replaceClocks() {
  replace(Date, "now", (run) => run.time);
  globalThis.Date = Date.prototype.constructor = new Proxy(Date, {
    apply: (native) => new native(native.now()).toString(),
    construct: (native, parameters, target) => Reflect.construct(native, parameters.length ? parameters : [native.now()], target)
  });
  replace(performance, "now", steadyClock(Number));
  replace(
    process.hrtime,
    "bigint",
    steadyClock((time) => BigInt(time) * 1000000n)
  );
  replace(process, "hrtime", steadyClock(secondsAndNanoseconds));
  for (const owner of [process, os])
    replace(
      owner,
      "uptime",
      steadyClock((time) => time / 1e3)
    );
}
function drawing(convert) {
  return (run, caller) => {
    const name = caller();
    return name === void 0 ? void 0 : convert(run.drawFor(name));
  };
}
function refuseSecret() {
  throw new Error("a workflow cannot make a secret, since no replay could repeat it. Make it in a handler");
}
function replaceClocksAndDraws() {
  replaceClocks();
  replace(Math, "random", drawing(fractionOf));
  for (const owner of [crypto, crypto.webcrypto]) replace(owner, "randomUUID", drawing(uuidOf));
  for (const name of ["randomBytes", "randomInt", "randomFill", "randomFillSync"]) {
    replace(crypto, name, drawing(refuseSecret));
  }
  replace(crypto.webcrypto, "getRandomValues", drawing(refuseSecret));
  syncBuiltinESMExports();
}

// ../../../../sdks/typescript/src/branch.ts
var Branch = class {
  constructor(run, parent) {
    this.run = run;
    this.#parent = parent;
  }
  run;
  /** The commands of this branch and of those inside it. */
  #tasks = [];
  #parent;
  #hasLost = false;
  /** The contexts that this branch's code has made, oldest first. */
  #contexts = [];
  /** The promises of this branch that other code awaits, each with that code's branch. */
  #awaited = [];
  #stopped = [];
  get hasLost() {
    return this.#hasLost || (this.#parent?.hasLost ?? false);
  }
  /** A loser is not resumed, unless other code waits for a promise of its, as through a shared lock or a memo. */
  get isStopped() {
    return this.hasLost && !this.#isAwaited() && this.run.separatesBranches();
  }
  #isAwaited() {
    return this.#awaited.some(([context, by]) => !context.isSettled && !by.hasLost);
  }
  /** Settles once other code waits for this stopped branch. */
  whenAwaited() {
    return new Promise((resolve2) => this.#stopped.push(resolve2));
  }
  noteAwaited(context, by) {
    if (context.isSettled || this.contains(by) || by.hasLost) return;
    this.#awaited.push([context, by]);
    for (const resume of this.#stopped.splice(0)) resume();
    this.#parent?.noteAwaited(context, by);
  }
  contains(other) {
    return !this.#parent || other !== void 0 && (other === this || this.contains(other.#parent));
  }
  addContext(context) {
    if (this.#parent) this.#contexts.push(context);
  }
  addTask(task) {
    if (!this.#parent) return;
    this.#tasks.push(task);
    this.#parent.addTask(task);
  }
  lose() {
    this.#handOverJobs();
    this.#hasLost = true;
    for (const task of this.#tasks.splice(0)) {
      const heir = task.wantedBy;
      if (heir && this.run.separatesBranches()) heir.addTask(task);
      else task.giveUp?.(false);
    }
  }
  /**
   * A queue, such as a limiter's, starts each job from the end of the last, and so in that job's branch. Such a job goes
   * to the branch that waits for it, with all that the queue has set off since.
   *
   * A job that no other's end has started is the side's own, even if the side has resolved another's promise with it.
   * So is one whose promise was made before the side began, since a queue would have run that job first.
   */
  #handOverJobs() {
    const heirs = /* @__PURE__ */ new Map();
    const { origin: start, serial: began = 0 } = this.#contexts[0] ?? {};
    for (const context of this.#contexts.splice(0)) {
      const { adopter, origin, owner } = context;
      const isQueued = origin !== void 0 && origin !== start && followsJob(origin) && !origin.hasBegunOwnJob;
      context.followsJob ||= isQueued;
      const waiter = adopter && isQueued && adopter.serial > began ? adopter.owner : void 0;
      if (waiter && !waiter.hasLost && this.run.separatesBranches()) heirs.set(origin, waiter);
      const heir = heirs.get(origin);
      if (!heir) continue;
      heirs.set(context, heir);
      heir.addContext(context);
      if (owner === this) context.owner = heir;
      else owner.#parent = heir;
    }
  }
};

// ../../../../sdks/typescript/src/task.ts
function ignore() {
}
var isHolding = false;
function holding(react) {
  const wasHolding = isHolding;
  isHolding = true;
  try {
    return react();
  } finally {
    isHolding = wasHolding;
  }
}
var sources2 = /* @__PURE__ */ new WeakMap();
function taskBehind(promise) {
  return promise instanceof Task ? promise : sources2.get(promise);
}
function passingOn(from, derived) {
  const source = taskBehind(from);
  if (source && !source.revocation) sources2.set(derived, source);
  return derived;
}
function unlessStopped(handler, isDue = () => false) {
  if (typeof handler !== "function") return null;
  return (value) => {
    const branch = currentContext()?.owner;
    return !isDue() && branch?.isStopped ? branch.whenAwaited().then(() => handler(value)) : handler(value);
  };
}
var sidesOfRaces = /* @__PURE__ */ new WeakSet();
function noteAwaited(promise) {
  const [context, by] = [contextOf(promise), currentContext()?.owner];
  if (context && by && context.owner !== by && !sidesOfRaces.has(promise)) context.owner.noteAwaited(context, by);
}
function isForeign(promise) {
  const branch = currentContext()?.owner;
  return !isHolding && !!branch && !branch.contains(contextOf(promise)?.owner) && branch.run.separatesBranches();
}
var PlainPromise = class _PlainPromise extends Promise {
  static get [Symbol.species]() {
    return Promise;
  }
  static {
    Reflect.defineProperty(this.prototype, "constructor", {
      get() {
        noteLookAt(this);
        noteAwaited(this);
        if (!isHolding) {
          countRead(this);
          sources2.get(this)?.addReader("taken", "taken");
        }
        return sources2.get(this)?.revocation || isForeign(this) ? _PlainPromise : Promise;
      }
    });
  }
  then(succeeded, failed) {
    const revocation = sources2.get(this)?.revocation;
    if (revocation) return Promise.reject(revocation).then(succeeded, failed);
    if (isForeign(this)) [succeeded, failed] = [unlessStopped(succeeded), unlessStopped(failed)];
    const react = () => super.then(succeeded, failed);
    return typeof succeeded === "function" ? react() : passingOn(this, holding(react));
  }
  finally(settled) {
    return sources2.has(this) ? glimpse(this, () => super.finally(settled)) : super.finally(settled);
  }
};
function glimpse(promise, react) {
  taskBehind(promise)?.addReader("glimpsed", "glimpsed");
  return passingOn(promise, holding(react));
}
var Task = class _Task extends Promise {
  /** @internal A combinator's task has none. */
  giveUp;
  /** @internal */
  onAccess = ignore;
  /** @internal */
  state = "pending";
  #isTaken = false;
  #revocation;
  #readers = [];
  /** The tasks whose results this one passes on. */
  #parts = [];
  #settle;
  static get [Symbol.species]() {
    return Promise;
  }
  static {
    Reflect.defineProperty(this.prototype, "constructor", {
      get() {
        noteLookAt(this);
        return _Task;
      }
    });
  }
  /** @internal */
  constructor() {
    let settle;
    super((...both) => settle = both);
    this.#settle = settle;
    void super.then(void 0, ignore);
  }
  /** @internal */
  static of(promise, giveUp = ignore) {
    return Object.assign(new _Task().follow(promise), { giveUp });
  }
  /** @internal A branch that has not lost, and that owns this task or awaits it. */
  get wantedBy() {
    const waiting3 = this.#readers.filter((reader) => reader.onSuccess === "taken").map((reader) => reader.context);
    return [contextOf(this), ...waiting3].find((context) => context?.owner.hasLost === false)?.owner;
  }
  /** @internal What the code gets in place of a result that has been revoked, wholly or in part. */
  get revocation() {
    if (!this.#isTaken) for (const part of this.#parts) this.#revocation ??= part.revocation;
    return this.#revocation;
  }
  /** @internal */
  revoke(why) {
    if (!this.#isTaken) this.#revocation = why;
  }
  /** @internal */
  settle(hasSucceeded, value, parts = []) {
    [this.state, this.#parts] = [hasSucceeded ? "fulfilled" : "rejected", parts];
    for (const reader of this.#readers.splice(0)) this.#serve(reader);
    this.#settle[hasSucceeded ? 0 : 1](value);
  }
  /** @internal Settles as the promise does. `parts` gives the tasks whose results that passes on. */
  follow(promise, parts) {
    const settle = (hasSucceeded) => (value) => {
      this.settle(hasSucceeded, value, parts?.(hasSucceeded));
    };
    promise.then(settle(true), settle(false));
    return this;
  }
  /** @internal The same result, for a combinator, which holds it and does not show it to the code yet. */
  held() {
    return this.revocation ? Promise.reject(this.revocation) : super.then();
  }
  /** @internal Notes that the running code waits for the result. */
  addReader(onSuccess, onFailure) {
    const reader = { context: currentContext(), onSuccess, onFailure, isServed: false };
    if (onSuccess === "taken") countRead(this);
    if (this.state === "pending") this.#readers.push(reader);
    else this.#serve(reader);
    return reader;
  }
  #serve(reader) {
    reader.isServed = !reader.context?.owner.isStopped;
    if (reader.isServed) this.#access(this.state === "fulfilled" ? reader.onSuccess : reader.onFailure);
  }
  #access(access) {
    if (this.#isTaken || this.revocation) return;
    this.#isTaken = access === "taken";
    this.onAccess(access);
    for (const part of this.#parts) part.#access(access);
  }
  then(succeeded, failed) {
    const accessBy = (handler) => typeof handler === "function" && !isHolding ? "taken" : "exposed";
    const reader = this.addReader(accessBy(succeeded), accessBy(typeof failed === "function" ? failed : succeeded));
    const fail = (reason) => {
      if (typeof failed !== "function") throw reason;
      return failed(reason);
    };
    const succeed = (value) => {
      if (this.revocation) return fail(this.revocation);
      return typeof succeeded === "function" ? succeeded(value) : value;
    };
    const whenServed = (handler) => unlessStopped(
      (value) => {
        if (!reader.isServed) this.#serve(reader);
        return handler(value);
      },
      () => reader.isServed
    );
    const derived = super.then(
      whenServed(succeed),
      whenServed((reason) => fail(this.revocation ?? reason))
    );
    return typeof succeeded === "function" ? derived : passingOn(this, derived);
  }
  finally(settled) {
    return glimpse(this, () => super.finally(settled));
  }
};

// ../../../../sdks/typescript/src/combinators.ts
var TASK_OF = /* @__PURE__ */ Symbol("task of");
var ENDS_EARLY = {
  all: (hasSucceeded) => !hasSucceeded,
  allSettled: () => false,
  any: (hasSucceeded) => hasSucceeded,
  race: () => true
};
function promiseOf(value) {
  if (value instanceof Task) return value;
  const isChain = typeof value === "object" && value !== null && TASK_OF in value;
  return isChain ? value[TASK_OF]() : holding(() => Promise.resolve(value));
}
function resultsOf(members) {
  return members.reduce((results, member) => results | resultsIn(member), 0n);
}
function combine(members, native, endsEarly) {
  let decisive;
  const hold = (member) => {
    const held = member instanceof Task ? member.held() : member;
    const note = (hasSucceeded) => () => {
      if (endsEarly(hasSucceeded)) decisive ??= member;
    };
    held.then(note(true), note(false));
    return held;
  };
  const whole = holding(() => native(members.map(hold)));
  const [combined, before] = [new Task(), resultsReceived()];
  return combined.follow(whole, () => {
    const passedOn = decisive ? [decisive] : members;
    addResults(combined, resultsOf(passedOn));
    const context = contextOf(combined);
    if (context) context.followsJob = passedOn.flatMap((member) => contextOf(member) ?? []).some(followsJob);
    if (context && decisive) {
      const kept = before | context.owner.run.sharedResults | (taskBehind(decisive) ? resultsIn(decisive) : 0n);
      context.discarded = resultsOf(members.filter((member) => member !== decisive)) & ~kept;
    }
    return passedOn.flatMap((member) => taskBehind(member) ?? []);
  });
}
function wrapCombinators() {
  const resolve2 = Reflect.get(Promise, "resolve");
  Reflect.set(Promise, "resolve", function(value) {
    const source = currentContext() && this === Promise && value instanceof PlainPromise && taskBehind(value);
    return source && !source.revocation ? holding(() => resolve2.call(this, value)) : resolve2.call(this, value);
  });
  for (const [name, endsEarly] of Object.entries(ENDS_EARLY)) {
    const native = Reflect.get(Promise, name);
    Reflect.set(Promise, name, function(values2) {
      if (!currentContext() || !(Symbol.iterator in Object(values2))) return native.call(this, values2);
      return combine(Array.from(values2, promiseOf), (held) => native.call(this, held), endsEarly);
    });
  }
}

// ../../../../sdks/typescript/src/map.ts
function batchOf(step, items, options2) {
  const { key, retry, concurrency } = options2 ?? {};
  const [{ name }, kind] = [step, typeof step === "function" ? "declared" in step && "plain" : step.kind];
  if (!kind) throw new TypeError("this is no step or workflow. Declare it in a service, as with `service.step`");
  if (concurrency === void 0)
    throw new TypeError(`a map of \`${name}\` needs a bound, as in \`{ concurrency: 50 }\``);
  if (kind === "step" && typeof key !== "function") {
    throw new TypeError(`\`${name}\` needs a key for each item. Write \`{ key: (item) => ... }\``);
  }
  if (kind !== "step" && key) throw new TypeError(`\`${name}\` is no handler or effect, so leave \`key\` out`);
  if (typeof step === "function") {
    const { retry: own, undo, deadlineMs, parameters } = step.calling;
    if (parameters > 1)
      throw new TypeError(`a map gives \`${name}\` one item as its one argument. Have it take an object`);
    if (undo) throw new TypeError(`a map runs no undos, and \`${name}\` has one. Map a workflow that calls it`);
    return { declared: step.declared, inputs: items.map((item) => [item]), keys: [], retry: retry ?? own, deadlineMs };
  }
  if (kind !== "step" && retry) throw new TypeError(`a map cannot retry the workflow \`${name}\`. Retry inside that`);
  const keys = key ? items.map((item) => key(item)) : [];
  if (!keys.every((it) => typeof it === "string")) {
    throw new TypeError(`the \`key\` of a map of \`${name}\` must give a string`);
  }
  return { declared: step, inputs: items, keys: keys.map((it) => checkedText(it)), retry };
}
function failedItems(result, items) {
  return result.flatMap(
    ([wire, indexes]) => indexes.map((index) => ({ index, item: items[index], failure: fromWire(wire) }))
  ).sort((left, right) => left.index - right.index);
}

// ../../../../sdks/typescript/src/permits.ts
var PERMITS_OUTLAST_OPEN_STEPS = "tidewater.permits-outlast-open-steps";
var HeldPermit = class {
  constructor(giveBack) {
    this.giveBack = giveBack;
  }
  giveBack;
  #openSteps = /* @__PURE__ */ new Set();
  #hasWorkEnded = false;
  noteSent(number) {
    if (!this.#hasWorkEnded) this.#openSteps.add(number);
  }
  noteOver(number) {
    if (this.#openSteps.delete(number) && this.#hasWorkEnded && this.#openSteps.size === 0) this.giveBack();
  }
  endWork(mayKeep) {
    this.#hasWorkEnded = true;
    if (this.#openSteps.size > 0 && mayKeep()) return;
    this.#openSteps.clear();
    this.giveBack();
  }
};

// ../../../../sdks/typescript/src/run.ts
import { AsyncResource as AsyncResource2 } from "node:async_hooks";
import { createHash as createHash2 } from "node:crypto";

// ../../../../sdks/typescript/src/additions.ts
var ADDED = "+";
function textFor(sent, filled) {
  const whole = stringify(copy(filled, UNDEFINED));
  if (hasUndefined(sent)) return whole;
  const parts = gapsIn(sent, filled).map((path) => [path, copy(partAt(filled, path), UNDEFINED)]);
  const added = ADDED + stringify(parts);
  return added.length < whole.length && stringify(copy(valueFrom(sent, added), UNDEFINED)) === whole ? added : whole;
}
function valueFrom(sent, text) {
  if (!text.startsWith(ADDED)) return parse(text);
  const parts = new Map(parse(text.slice(ADDED.length)));
  return withParts(copy(sent, null), [...parts.keys()], (path) => parts.get(path));
}

// ../../../../sdks/typescript/src/pinned.ts
import { deserialize as deserialize2, serialize as serialize2 } from "node:v8";
function pin(reading, paths) {
  const parts = new Map(paths.map((path) => [path, partAt(reading, path)]));
  return parts.size ? serialize2(parts).toString("base64") : void 0;
}
function withPinned(reading, pinned) {
  if (pinned === void 0) return reading;
  try {
    const parts = deserialize2(Buffer.from(pinned, "base64"));
    return withParts(reading, [...parts.keys()], (path) => parts.get(path), copyIfOpen);
  } catch {
    throw new LossyValue("a later version of Node has journaled its defaults");
  }
}

// ../../../../sdks/typescript/src/receipts.ts
function patches(receipt, results) {
  if (results === 0n) return [];
  const bits = results.toString(2);
  return Array.from(bits.matchAll(/1/g), ({ index }) => `tidewater.${receipt} ${bits.length - 1 - index}`).reverse();
}
var Receipts = class {
  /** By key, the chains whose results have come. */
  #come = /* @__PURE__ */ new Map();
  #unseen = 0n;
  #toldAsTaken = 0n;
  #toldAsHeld = 0n;
  noteResult(number, steps) {
    const result = 1n << BigInt(number);
    this.#unseen |= result;
    for (const [, key] of steps) this.#come.set(key, (this.#come.get(key) ?? 0n) | result);
  }
  /** Some code has taken or glimpsed the result, or it is revoked. */
  release(number) {
    this.#unseen &= ~(1n << BigInt(number));
  }
  /** Gives the patches to send before a chain. `known` has the results that have reached the code which asks. */
  before(steps, known) {
    let earlier = 0n;
    for (const [, key, undo] of steps) if (undo) earlier |= this.#come.get(key) ?? 0n;
    if (earlier === 0n) return [];
    const taken = earlier & known & ~(this.#unseen | this.#toldAsTaken);
    this.#toldAsTaken |= taken;
    const changed = earlier & ~this.#toldAsTaken & (this.#unseen ^ this.#toldAsHeld);
    this.#toldAsHeld ^= changed;
    const held = changed & this.#unseen;
    return [...patches("taken", taken), ...patches("held", held), ...patches("seen", changed ^ held)];
  }
};

// ../../../../sdks/typescript/src/replayed-inputs.ts
import { createHash } from "node:crypto";
var LARGE_BYTES = 1 << 10;
var WHOLE_BYTES = 16 << 20;
var ReplayedInputs = class {
  #bytes = 0;
  shorten(command) {
    if (command[0] !== "chain") return command;
    const input = Buffer.from(stringify([command[3]])).subarray(1, -1);
    if (input.length < LARGE_BYTES) return command;
    this.#bytes += input.length;
    if (this.#bytes <= WHOLE_BYTES) return command;
    return [...command.slice(0, 3), `sha256:${createHash("sha256").update(input).digest("hex")}`, ...command.slice(4)];
  }
};

// ../../../../sdks/typescript/src/slices.ts
var SLICE_MS = 20;
var waiting2 = [];
var endsAt;
var isTaken = false;
function awaitTurn(goOn) {
  waiting2.push(goOn);
  passOn();
}
function hasTime() {
  return endsAt !== void 0 && performance.now() < endsAt;
}
function hasReplays() {
  return isTaken || waiting2.length > 0;
}
function endTurn() {
  isTaken = false;
  passOn();
}
function passOn() {
  if (isTaken || waiting2.length === 0) return;
  if (endsAt === void 0) {
    endsAt = performance.now() + SLICE_MS;
    setImmediate(() => {
      endsAt = void 0;
      endTurn();
    });
  } else if (!hasTime()) {
    return;
  }
  isTaken = true;
  waiting2.shift()?.();
}

// ../../../../sdks/typescript/src/run.ts
var WORK = /* @__PURE__ */ new Set(["chain", "child", "map", "spawn", "send-signal"]);
var SEPARATE_BRANCHES = "tidewater.branches";
var READING = "tidewater.read ";
var PINNED = "tidewater.pinned ";
var Run = class {
  constructor(name, logger, seed, journaledPatches, begin2) {
    this.name = name;
    this.logger = logger;
    this.seed = seed;
    this.#journaledPatches = journaledPatches;
    this.#begin = begin2;
    for (const patch of journaledPatches.filter((it) => it.startsWith(READING) || it.startsWith(PINNED))) {
      const gap = patch.indexOf(" ", patch.indexOf(" ") + 1);
      (this.#readings ??= /* @__PURE__ */ new Map()).set(patch.slice(0, gap), patch.slice(gap + 1));
    }
  }
  name;
  logger;
  seed;
  root = new Branch(this);
  /** The results that several pieces of code have awaited. */
  sharedResults = 0n;
  time = 0;
  isCancelled = false;
  isReplaying = false;
  isOver = false;
  unfit;
  /** A plain step is sent through it. */
  flow;
  #isActive = false;
  #isReading = false;
  #draws = 0;
  /** By package, so that a library which draws only now and then, as a tracer does, shifts nobody else's. */
  #otherDraws;
  #hasUntoldDraws = false;
  #commands = [];
  #number = 0;
  #begin;
  #waits = /* @__PURE__ */ new Map();
  /** The commands whose results have come, and have been neither taken nor revoked. */
  #held = /* @__PURE__ */ new Map();
  /** The work whose results some code has had, which may be in a function that nobody awaits. */
  #heard = /* @__PURE__ */ new Set();
  #receipts = new Receipts();
  /** The commands whose permits are held. */
  #permits;
  #journaledPatches;
  #readings;
  #patches;
  /** Whether the code in this run's context is the workflow's own, and so will be replayed. */
  get isRunningCode() {
    return this.#isActive && !this.#isReading;
  }
  /** The flow's next random bytes. */
  draw() {
    this.checkActive();
    this.#hasUntoldDraws = true;
    return createHash2("sha256").update(`${this.seed}:${this.#draws++}`).digest();
  }
  /** The next random bytes for a package that has asked the platform. */
  drawFor(name) {
    const draws = this.#otherDraws ??= /* @__PURE__ */ new Map();
    const count = (draws.get(name) ?? 0) + 1;
    draws.set(name, count);
    this.#hasUntoldDraws ||= name === OWN2;
    return createHash2("sha256").update(`${this.seed}:${name}:${count}`).digest();
  }
  read(number, schema, sent) {
    this.#isReading = true;
    try {
      return this.#read(number, schema, sent);
    } finally {
      this.#isReading = false;
    }
  }
  /**
   * Journals a reading that a replay might not repeat: one with a default that is random or comes from the clock, or one
   * with `undefined`, which earlier nodes and SDKs take for null.
   */
  #read(number, schema, sent) {
    const [journaled, pinned] = [READING, PINNED].map((kind) => this.#readings?.get(`${kind}${number}`));
    if (journaled !== void 0) return withPinned(read(schema, valueFrom(sent, journaled)), pinned);
    if (this.isReplaying || pinned !== void 0) {
      return withPinned(read(schema, hasUndefined(sent) ? replaced(sent, void 0, null) : sent), pinned);
    }
    let reading = read(schema, sent);
    const kept = stabilized(schema, sent, reading);
    if (kept !== sent || hasUndefined(sent)) {
      this.command(["patch", `${READING}${number} ${textFor(sent, kept)}`, false]);
      reading = read(schema, kept);
    }
    const rest = pin(reading, keptChanges(schema, kept, reading));
    if (rest) this.command(["patch", `${PINNED}${number} ${rest}`, false]);
    return reading;
  }
  /**
   * Calls back with a list of commands for each activation. All but the last are replayed. `stops` is asked before each of a
   * replay's turns, and is given what would go on with it.
   */
  activate(activations, done, stops) {
    const decisions = [];
    const inputs = new ReplayedInputs();
    let next = 0;
    const isReplay = activations.length > 1;
    const inTurn = (goOn) => {
      awaitTurn(() => {
        if (stops(inTurn.bind(void 0, goOn))) atRest(endTurn);
        else goOn();
      });
    };
    const advance = () => {
      for (let activation; activation = activations[decisions.length]; next = 0) {
        if (next === 0 && decisions.length > 0 && !hasTime()) {
          this.#isActive = false;
          inTurn(advance);
          endTurn();
          return;
        }
        [this.time, this.isCancelled] = activation;
        this.isReplaying = decisions.length < activations.length - 1;
        this.#isActive = true;
        let hasWoken = this.#start();
        for (let result; !hasWoken && !this.isOver && (result = activation[2][next]); next++) {
          hasWoken = this.#deliver(...result);
        }
        if (hasWoken) {
          atRest(advance);
          return;
        }
        if (this.#waits.size === 0) this.pause(`\`${this.name}\` waits for something that is not from its flow`);
        const endsReplay = decisions.length === activations.length - 2;
        if (endsReplay && this.#journaledPatches.includes(SEPARATE_BRANCHES)) this.separatesBranches();
        if (this.#hasUntoldDraws && !this.isOver) {
          this.#commands.unshift(["drew", this.#draws, this.#otherDraws?.get(OWN2) ?? 0]);
          this.#hasUntoldDraws = false;
        }
        decisions.push(this.isReplaying ? this.#commands.map((it) => inputs.shorten(it)) : this.#commands);
        this.#commands = [];
      }
      this.#isActive = false;
      done(decisions);
      if (isReplay) endTurn();
    };
    if (isReplay) inTurn(AsyncResource2.bind(advance));
    else advance();
  }
  #start() {
    const begin2 = this.#begin;
    this.#begin = void 0;
    if (begin2) runAs(this.root, AsyncResource2.bind(begin2));
    return begin2 !== void 0;
  }
  #deliver(number, hasSucceeded, value) {
    const wait = this.#waits.get(number);
    if (!wait) return false;
    this.#waits.delete(number);
    if (wait.permits) for (const permit of wait.permits) permit.noteOver(number);
    const isWork = wait.isWork[hasSucceeded ? 0 : 1];
    if (isWork) this.#receipts.noteResult(number, wait.steps);
    if (isWork || hasSucceeded && wait.kind === "signal") this.#hold(number, wait.task, isWork);
    if (hasSucceeded && wait.kind === "acquire") (this.#permits ??= /* @__PURE__ */ new Set()).add(number);
    try {
      const result = hasSucceeded ? this.read(number, wait.schema, value) : fromWire(value);
      wait.task.settle(hasSucceeded, hasSucceeded && wait.present ? wait.present(result, number) : result);
    } catch (error) {
      if (wait.present && error instanceof BadValue && !(error instanceof LossyValue)) {
        this.#held.delete(number);
        this.command(["refuse", number, shorten(`the question is malformed: ${error.message}`)]);
        wait.sendAgain();
        return true;
      }
      this.pause(`what came from \`${wait.name}\` cannot be read: ${messageOf(error)}`);
    }
    return true;
  }
  #hold(number, task, isWork) {
    addResults(task, 1n << BigInt(number));
    const held = { isWork };
    this.#held.set(number, held);
    task.onAccess = (access) => {
      if (access !== "exposed") this.#receipts.release(number);
      if (access === "taken") {
        this.#held.delete(number);
        this.#heard.add(number);
        if (!isWork) afterTurns(2, () => this.#heard.delete(number));
      } else if (held.access !== "glimpsed") {
        held.access = access;
      }
    };
  }
  /** The branch of the calling code. */
  get branch() {
    const branch = currentContext()?.owner;
    return branch?.run === this ? branch : this.root;
  }
  /** Whether the calling code is on a side of a race that has been lost. */
  get hasLost() {
    return this.branch.hasLost;
  }
  patch(name, { mayBeNew, isRequired }) {
    const patches2 = this.#patches ??= /* @__PURE__ */ new Map();
    let answer = patches2.get(name);
    if (answer === void 0) {
      answer = this.#journaledPatches.includes(name) || mayBeNew && !this.isReplaying;
      patches2.set(name, answer);
      if (answer) this.command(["patch", name, isRequired]);
    }
    return answer;
  }
  /**
   * Is asked only where a side of a race shares a promise with other code. The patch is required, so that an SDK
   * which lacks it pauses the run, and does not take another path.
   */
  separatesBranches() {
    return this.patch(SEPARATE_BRANCHES, { mayBeNew: true, isRequired: true });
  }
  /** Pauses the run if its code was woken by something that a replay would not repeat. */
  checkActive() {
    if (!this.#isActive) this.pause(`\`${this.name}\` went on after it awaited something that is not from its flow`);
  }
  command(command) {
    this.checkActive();
    if (command.includes(void 0)) {
      this.pause(
        `\`${this.name}\` must pass a signal or a workflow as it was declared, and not its name or its function`
      );
    }
    if (!this.isOver) this.#commands.push(command);
  }
  /** Sends a command that has a result. `name` says what the result comes from. */
  open(kind, details, name, schema, present) {
    const task = new Task();
    task.giveUp = () => void 0;
    if (this.hasLost) return task;
    let number = ++this.#number;
    const steps = kind === "chain" ? details[2] : [];
    for (const receipt of this.#receipts.before(steps, resultsReceived())) {
      this.command(["patch", receipt, false]);
    }
    this.command([kind, number, ...details]);
    const isWork = [WORK.has(kind), steps.length > 1];
    const sendAgain = () => {
      number = ++this.#number;
      this.command([kind, number, ...details]);
      this.#waits.set(number, wait);
    };
    const permits = kind === "chain" ? currentContext()?.permits : void 0;
    if (permits) for (const permit of permits) permit.noteSent(number);
    const wait = { name, schema, task, isWork, kind, steps, present, permits, sendAgain };
    this.#waits.set(number, wait);
    task.giveUp = (isAwaitedElsewhere) => {
      const abandoned = () => new Abandoned(`the wait for \`${name}\` has lost a race`);
      if (this.#waits.delete(number)) {
        this.command(["drop", number]);
        if (permits) for (const permit of permits) permit.noteOver(number);
        if (isAwaitedElsewhere) task.settle(false, abandoned());
      } else if (this.#held.has(number)) {
        if (this.#held.get(number)?.access && !(kind === "signal" && this.separatesBranches())) return;
        this.#held.delete(number);
        this.#receipts.release(number);
        this.command(["drop", number]);
        task.revoke(abandoned());
      } else if (!isAwaitedElsewhere && this.#heard.delete(number)) {
        this.command(["lost", number]);
      } else if (this.#permits?.delete(number)) {
        this.command(["drop", number]);
      }
    };
    this.branch.addTask(task);
    return task;
  }
  /** Ends the code, and first gives up every result that has not reached the caller. */
  end(command) {
    const received2 = resultsReceived();
    for (const number of this.#heard) if (!(received2 >> BigInt(number) & 1n)) this.command(["lost", number]);
    const revoked = [...this.#waits.keys()];
    for (const [number, { access, isWork }] of this.#held) {
      const mayBeReliedOn = isWork ? access !== void 0 : access === "glimpsed" && command[0] === "continue-as";
      if (mayBeReliedOn && !isWork) this.command(["patch", "tidewater: lost signals are listed", false]);
      if (mayBeReliedOn) this.command(["lost", number]);
      else revoked.push(number);
    }
    for (const number of revoked.sort((a, b) => a - b)) this.command(["drop", number]);
    this.command(command);
    this.isOver = true;
  }
  pause(why) {
    if (!this.isOver) this.unfit = shorten(why);
    this.isOver = true;
  }
};

// ../../../../sdks/typescript/src/flow.ts
var SHIELDED = 1;
var ACCOUNTED_FOR = 2;
var JOINING = 4;
var ENDLESS2 = 2 ** 32 - 1;
function wholeMilliseconds(span) {
  if (typeof span !== "number" || Number.isNaN(span)) throw new RangeError(`${span} is not a number of milliseconds`);
  return Math.min(Math.max(Math.ceil(span), 0), Number.MAX_SAFE_INTEGER);
}
function policyOf(retry) {
  return {
    attempts: retry.attempts === Infinity ? ENDLESS2 : positive("attempts", retry.attempts) ?? 10,
    first_pause_ms: wholeMilliseconds(retry.firstPauseMs ?? 100),
    longest_pause_ms: wholeMilliseconds(retry.longestPauseMs ?? 6e4)
  };
}
function written(name, schema, input) {
  try {
    return write(schema, input);
  } catch (error) {
    throw fromWire(defect(`cannot write the input of \`${name}\`: ${messageOf(error)}`));
  }
}
function split(rest) {
  return [rest.length > 1 ? rest[0] : null, rest.at(-1) ?? {}];
}
function isOptions({ name, takesNoInput }, argument) {
  const names = typeof argument === "object" && argument !== null ? Object.keys(argument) : [];
  if (names.length === 0 || names.some((it) => it !== "id" && it !== "join")) return false;
  if (takesNoInput === true || name === void 0) return true;
  throw new TypeError(
    `this could be the input of \`${name}\` or its options. Give both: \`input, {}\` or \`null, { id }\``
  );
}
function checkStep(step, key) {
  if (typeof step === "function" && "declared" in step) {
    throw new TypeError("this is a plain step, which takes no key. Call it as a function");
  }
  if (step?.kind !== "step") {
    throw new TypeError("this is no handler or effect. Declare it in a service, or for a workflow use `child`");
  }
  if (typeof key !== "string")
    throw new TypeError(`\`${String(step.name)}\` needs a string as its key, in \`{ key }\``);
}
var Chain = class _Chain {
  #send;
  #input;
  #steps;
  #last;
  #task;
  /** @internal */
  constructor(send, input, steps, last) {
    this.#send = send;
    this.#input = input;
    this.#steps = steps;
    this.#last = last;
  }
  /** Adds a step, whose input is the output of the one before. */
  step(step, { key, undo }) {
    checkStep(step, key);
    if (undo && undo.service !== step.service) {
      throw new TypeError(`\`${undo.name}\` must be in the service of \`${step.name}\`, which it undoes`);
    }
    const input = this.#last ? this.#input : written(step.name, step.input, this.#input);
    return new _Chain(this.#send, input, [...this.#steps, [step.name, checkedText(key), undo?.name ?? null]], step);
  }
  /** Sends the chain now, unless it has been sent. Awaiting it does the same. */
  run() {
    this.#task ??= this.#last ? this.#send(this.#input, this.#steps, this.#last) : Task.of(Promise.resolve(this.#input));
    return this.#task;
  }
  /** @internal */
  [TASK_OF]() {
    return this.run();
  }
  then(succeeded, failed) {
    return this.run().then(succeeded, failed);
  }
};
var Flow = class _Flow {
  #shared;
  #run;
  #flags;
  /** @internal */
  constructor(shared, flags) {
    this.#shared = shared;
    this.#run = shared.run;
    this.#flags = flags;
  }
  /** The id that the workflow was started under. */
  get id() {
    return this.#shared.id;
  }
  /** Sends one step at once. */
  call(step, ...rest) {
    const [input, options2] = split(rest);
    return this.chain(input, options2).step(step, options2).run();
  }
  /** The same as calling a plain step, but through this handle, which may be `shielded` or `accountedFor`. */
  step(step, ...parameters) {
    return step.send(this, parameters);
  }
  /** Begins a chain of steps. It takes half the hops of calling each in turn, and one activation in all. */
  chain(input, { retry } = {}) {
    const builtAt = this.#shared.compensations;
    const policy = retry ? policyOf(retry) : null;
    const send = (first, steps, last) => builtAt === this.#shared.compensations ? this.#run.open("chain", [this.#flags, first, steps, policy], last.name, last.output) : Task.of(Promise.reject(new Failure("not sent, since an undo that may be for it has already run")));
    return new Chain(send, input, []);
  }
  /** Adds any step to the undos. Name it before the step that it undoes, which may then not have happened. */
  undoWith(step, input, { key }) {
    try {
      this.#run.command(["undo", step.name, checkedText(key), write(step.input, input)]);
    } catch (error) {
      this.#run.pause(`cannot write the input of the undo \`${step.name}\`: ${messageOf(error)}`);
      throw error;
    }
    this.#shared.hasNamedUndo = true;
  }
  /** Runs the undos that are owed, as a workflow that fails does by itself. Fails if any undo so far has. */
  compensate() {
    if (this.#shared.hasNamedUndo) this.#shared.compensations++;
    this.#shared.hasNamedUndo = false;
    return this.#run.open("compensate", [], "compensate");
  }
  /** Waits, through any number of restarts. */
  sleep(milliseconds) {
    const until = wholeMilliseconds(this.#run.time + wholeMilliseconds(milliseconds));
    return this.#run.open("sleep", [this.#flags, until], "sleep");
  }
  /** Waits until the wall clock shows this time. */
  sleepUntil(time) {
    return this.sleep(time.getTime() - this.#run.time);
  }
  /** Takes the oldest unread signal of this kind, waiting for one if need be. */
  signal(signal2) {
    return this.#run.open("signal", [this.#flags, signal2.name], signal2.name, signal2.schema);
  }
  /**
   * Takes the oldest question of this kind, waiting for one if need be. A wait that loses a race takes none. A question
   * whose value does not fit its schema is refused, and the wait goes on.
   */
  question(question2) {
    checkQuestion(question2);
    const { name, value: schema } = question2;
    const present = (value, number) => new Asked(this.#run, question2, number, value);
    return this.#run.open("signal", [this.#flags, `?${name}`], name, schema, present);
  }
  /** Sends a signal to another workflow, once. It fails if that has ended, and retryably if it has not started. */
  sendSignal(workflow, { name, schema }, value, { id }) {
    const details = [this.#flags, workflow.name, checkedText(id), name, written(name, schema, value)];
    return this.#run.open("send-signal", details, workflow.name);
  }
  /** Shows this value to the clients that read the view, once all that led to it is durable. */
  publish(view2, value) {
    if (!this.#run.hasLost) this.#run.command(["publish", view2.name, write(view2.schema, value)]);
  }
  /** Writes an item to this run's stream, without waiting. Readers get it once all that led to it is durable. */
  emit(stream2, value) {
    if (!this.#run.hasLost) this.#run.command(emitMessage(stream2, value));
  }
  /** Waits in turn for a place under the limit for `key`, does the work, and gives the place back. */
  async withPermit(limiter, { key }, work) {
    const permit = this.#run.open("acquire", [this.#flags, limiter.name, checkedText(key)], limiter.name);
    await permit;
    const held = new HeldPermit(() => permit.giveUp?.(false));
    try {
      return await runUnder(held, work);
    } finally {
      held.endWork(() => this.#run.patch(PERMITS_OUTLAST_OPEN_STEPS, { mayBeNew: true, isRequired: false }));
    }
  }
  /** Starts a workflow, and waits for its end. */
  child(workflow, ...rest) {
    return this.#run.open("child", this.#childDetails(workflow, rest), workflow.name, workflow.output);
  }
  /** Like `child`, but waits only until the workflow has started, and never cancels it. */
  spawn(workflow, ...rest) {
    return this.#run.open("spawn", this.#childDetails(workflow, rest), workflow.name);
  }
  map(step, items, options2) {
    const listed = [...items];
    const { declared, inputs, keys, retry, deadlineMs } = batchOf(step, listed, options2);
    const values2 = inputs.map((it) => written(declared.name, declared.input, it));
    const limits = [retry ? policyOf(retry) : null, deadlineMs ? wholeMilliseconds(deadlineMs) : null];
    const details = [this.#flags, declared.name, values2, keys, positive("concurrency", options2.concurrency), ...limits];
    return this.#run.open("map", details, declared.name, void 0, (result) => failedItems(result, listed));
  }
  /**
   * Like `Promise.race`, but gives up the losers. A timer is withdrawn, a wait for a signal takes none, and a child is
   * cancelled. A chain finishes, and its own undos run. A function that loses is never resumed.
   */
  race(...sides) {
    return this.#race(sides);
  }
  /** Races the work against a timer, and throws `TimedOut` if that wins. */
  timeout(milliseconds, work) {
    const timer = this.shielded().sleep(milliseconds);
    const late = timer.then(() => Promise.reject(new TimedOut("timed out")));
    return this.#race([work, Task.of(late, timer.giveUp)]);
  }
  /** Ends this code, and starts the workflow afresh under the same id, with the signals that are unread. */
  async continueAs(input) {
    const run = this.#run;
    if (run.isCancelled && !(this.#flags & SHIELDED)) throw fromWire({ kind: "cancelled", reason: "cancelled" });
    if (!run.hasLost) run.end(["continue-as", this.#flags, written(run.name, this.#shared.input, input)]);
    return new Promise(() => void 0);
  }
  /** The time at which the code was last woken. A replay sees the same. */
  now() {
    return new Date(this.#run.time);
  }
  /**
   * A number from 0 up to 1, which is the same in a replay. It is not fit for secrets. To add or remove a draw needs a
   * patch, as it does for a step.
   */
  random() {
    return fractionOf(this.#run.draw());
  }
  /** A random UUID, which is the same in a replay. */
  uuid() {
    return uuidOf(this.#run.draw());
  }
  /** Whether the run has been cancelled, so that waits and new steps throw `Cancelled`. */
  get isCancelled() {
    return this.#run.isCancelled;
  }
  /** A handle that takes no notice of the run's cancellation, for clean-up. */
  shielded() {
    return new _Flow(this.#shared, this.#flags | SHIELDED);
  }
  /** A handle for steps whose doubt the code deals with itself. Any other doubt puts a failed run in doubt. */
  accountedFor() {
    return new _Flow(this.#shared, this.#flags | ACCOUNTED_FOR);
  }
  /**
   * Gives the run a label by which it can be found, or changes one. `status` is shown as the run's state.
   *
   * A replay does not compare labels. A value is cut short at 200 bytes. A name has 1 to 40 characters of
   * `A-Za-z0-9._-`, and a run has at most eight: code that breaks either rule pauses its run.
   */
  label(name, value) {
    if (!this.#run.hasLost) this.#run.command(["label", checkedText(name), checkedText(value)]);
  }
  /** Whether to take the new side of a change. It is false only for a run that got this far without it. */
  patched(name) {
    return this.#run.patch(checkedName(name), { mayBeNew: true, isRequired: true });
  }
  /** Stands where `patched` stood, to take a change back. It is true only for a run that took the new side. */
  wasPatched(name) {
    return this.#run.patch(checkedName(name), { mayBeNew: false, isRequired: false });
  }
  /** Stands where `patched` stood once the old side is gone, until the runs that met `patched` have ended. */
  retirePatch(name) {
    this.#run.patch(checkedName(name), { mayBeNew: true, isRequired: false });
  }
  #childDetails(workflow, rest) {
    const hasInput = rest.length > 1 || rest.length === 1 && !isOptions(workflow, rest[0]);
    const [input, { id, join: join3 } = {}] = hasInput ? rest : [null, ...rest];
    const flags = this.#flags | (join3 ? JOINING : 0);
    return [
      flags,
      workflow.name,
      id === void 0 ? null : checkedText(id),
      written(workflow.name, workflow.input, input)
    ];
  }
  #race(sides) {
    const isKnown = (side) => side instanceof Chain || side instanceof Task && !!side.giveUp;
    if (!sides.every((side) => typeof side === "function" || isKnown(side))) {
      throw new TypeError("a side of a race must come straight from the flow, or be a function");
    }
    const tasks = sides.map((side) => this.#begin(side));
    const race = new Task();
    let isDecided = false;
    const giveUp = (isAwaitedElsewhere, winner) => {
      isDecided = true;
      for (const task of tasks) if (task !== winner) task.giveUp?.(isAwaitedElsewhere);
    };
    for (const task of tasks) {
      const decide = (value) => {
        if (isDecided) return;
        giveUp(true, task);
        race.settle(task.state === "fulfilled" && !task.revocation, value, [task]);
      };
      task.held().then(decide, decide);
    }
    race.giveUp = (isAwaitedElsewhere) => {
      const abandoned = new Abandoned("this race has lost another");
      if (race.state !== "pending") race.revoke(abandoned);
      else if (isAwaitedElsewhere) race.settle(false, abandoned);
      giveUp(isAwaitedElsewhere);
    };
    return race;
  }
  #begin(side) {
    if (typeof side !== "function") return side instanceof Task ? side : side.run();
    const branch = new Branch(this.#run, this.#run.branch);
    const work = runAs(branch, async () => side());
    sidesOfRaces.add(work);
    return Task.of(work, () => {
      branch.lose();
    });
  }
};
var hasBegunAny = false;
function begin(definition, [id, seed, sent, journaledPatches], logger) {
  const { name, input, output, code } = definition;
  if (!hasBegunAny) {
    hasBegunAny = true;
    trackPromises(PlainPromise.prototype);
    wrapCombinators();
    replaceClocksAndDraws();
  }
  const main = async () => {
    const shared = { run, id, input, hasNamedUndo: false, compensations: 0 };
    let value;
    try {
      value = run.read(0, input, sent);
    } catch (error) {
      const why = `cannot read the input of \`${name}\`: ${messageOf(error)}`;
      if (error instanceof LossyValue) run.pause(why);
      else run.end(["fail", defect(why)]);
      return;
    }
    try {
      value = await code?.(run.flow = new Flow(shared, 0), value);
    } catch (error) {
      const failure = failureIn(error);
      if (failure) run.end(["fail", toWire(failure)]);
      else if (!run.isOver) run.pause(report(logger, name, error));
      return;
    }
    try {
      run.end(["return", write(output, value)]);
    } catch (error) {
      run.pause(`cannot write the output of \`${name}\`: ${messageOf(error)}`);
    }
  };
  const run = new Run(name, logger, seed, journaledPatches, () => void main());
  return run;
}

// ../../../../sdks/typescript/src/frames.ts
var LARGEST_FRAME = 64 << 20;
var HEAD = 8;
var CHUNK = 64 << 10;
var BATCH = 32;
var FrameTooLarge = class extends RangeError {
};
var FrameReader = class {
  #chunks = [];
  #length = 0;
  #needed = HEAD;
  /** Throws at a malformed frame. It copies what it keeps of the chunk. */
  read(chunk, receive) {
    this.#length += chunk.length;
    if (this.#length < this.#needed) {
      this.#chunks.push(Buffer.from(chunk));
      return;
    }
    const data = this.#chunks.length ? Buffer.concat([...this.#chunks, chunk]) : chunk;
    let at = 0;
    for (this.#needed = HEAD; data.length - at >= HEAD; this.#needed = HEAD) {
      const length = data.readUInt32LE(at);
      if (length > LARGEST_FRAME) throw new FrameTooLarge(`a frame has ${length} bytes`);
      this.#needed += length;
      if (data.length - at < this.#needed) break;
      const message = parse(data.toString("utf8", at + HEAD, at + this.#needed));
      if (!Array.isArray(message)) throw new TypeError("a frame is not an array");
      receive(data.readUInt32LE(at + 4), message);
      at += this.#needed;
    }
    this.#length = data.length - at;
    this.#chunks = this.#length ? [Buffer.from(data.subarray(at))] : [];
  }
};
var FrameWriter = class {
  #socket;
  #buffer = Buffer.alloc(0);
  #start = 0;
  #end = 0;
  #count = 0;
  constructor(socket) {
    this.#socket = socket;
  }
  send(id, message) {
    const body = stringify(message);
    if (this.#end + HEAD + 3 * body.length > this.#buffer.length) {
      const length2 = Buffer.byteLength(body);
      if (length2 > LARGEST_FRAME) throw new FrameTooLarge(`a message to the node would have ${length2} bytes`);
      this.flush();
      this.#buffer = Buffer.allocUnsafe(Math.max(CHUNK, HEAD + length2));
      this.#start = this.#end = 0;
    }
    const length = this.#buffer.write(body, this.#end + HEAD);
    this.#buffer.writeUInt32LE(length, this.#end);
    this.#buffer.writeUInt32LE(id, this.#end + 4);
    this.#end += HEAD + length;
    if (++this.#count === 1) atRest(this.flush);
    else if (this.#count >= BATCH) this.flush();
  }
  flush = () => {
    if (this.#count && this.#socket.writable) this.#socket.write(this.#buffer.subarray(this.#start, this.#end));
    this.#start = this.#end;
    this.#count = 0;
  };
};

// ../../../../sdks/typescript/src/steps.ts
import { AsyncResource as AsyncResource3 } from "node:async_hooks";
var Line = class {
  #connection;
  #key;
  #hints;
  #steps;
  #running;
  constructor(connection, key, hints, steps) {
    this.#connection = connection;
    this.#key = key;
    this.#hints = { sent: hints, left: void 0 };
    this.#steps = steps;
  }
  hear(id, value) {
    if (this.#running?.id !== id) throw new Error("a value came for a step that has not begun");
    this.#running.state.hear(value);
  }
  stop(id) {
    if (this.#running?.id !== id) {
      this.#steps = this.#steps.filter((step) => step[0] !== id);
      return;
    }
    this.#running.state.close(true);
    this.#running = void 0;
    queueMicrotask(() => void this.run());
  }
  async run() {
    const connection = this.#connection;
    const { definitions, logger } = connection.host;
    for (let next; next = this.#steps.shift(); ) {
      const [id, name, step, input, answer] = next;
      const isRecord2 = next.length > 4;
      const definition = definitions.get(name);
      if (!definition?.code || definition.section !== (isRecord2 ? "effects" : "handlers")) {
        connection.finish(id, ["unfit", `this worker has no ${isRecord2 ? "record" : "handler"} \`${name}\``]);
        continue;
      }
      const send = (message) => {
        connection.send(id, message);
      };
      const state = new State(send, definition.service, this.#key, step, this.#hints);
      this.#running = { id, state };
      let reply;
      try {
        const values2 = [state.decode("the input", name, definition.input, input)];
        if (isRecord2) values2.push(state.decode("the answer", name, definition.answer, answer));
        const output = await new AsyncResource3("step").runInAsyncScope(definition.code, void 0, state, ...values2);
        reply = ["done", write(definition.output, output)];
      } catch (error) {
        if (!state.isOpen) return;
        reply = state.verdict ?? replyTo(error, definition, logger);
      }
      const hasWrites = reply[0] === "done" || reply[0] === "failed" && reply[1].keep_writes === true;
      if (hasWrites) await letReadsFinish(state);
      if (!state.isOpen) return;
      if (state.unawaited && reply[0] !== "again") {
        reply = ["failed", defect(`\`${name}\` did not await one of its reads or takes of the state`)];
      }
      const [kind, outcome] = reply = state.verdict ?? reply;
      state.close(false);
      this.#running = void 0;
      if (this.#steps.length) state.leave(reply[0] === "failed" ? reply[1].keep_writes === true : kind === "done");
      connection.finish(id, kind === "done" || kind === "failed" ? [kind, state.uses, outcome] : reply);
    }
  }
};
async function letReadsFinish(state) {
  do {
    if (state.openRead) await state.openRead.catch(() => void 0);
    await new Promise(atRest);
  } while (state.openRead);
}
function replyTo(error, { name, settings }, logger) {
  const failure = failureIn(error);
  if (failure) return ["failed", toWire(failure)];
  if (error instanceof BadValue) return ["failed", defect(`\`${name}\` cannot write a value: ${error.message}`)];
  const why = report(logger, name, error);
  return settings.reads_outside ? ["again", why] : ["failed", defect(why)];
}

// ../../../../sdks/typescript/src/connection.ts
var VERSIONS = [1, 2, 3];
var SILENT_SECONDS = 10;
function expect(isWellFormed, what) {
  if (!isWellFormed) throw new TypeError(`${JSON.stringify(what)} is not a message of this form, here`);
}
function isObject(value) {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
function isStep(step) {
  return Array.isArray(step) && (step.length === 4 || step.length === 5) && typeof step[1] === "string";
}
function isActivation(value) {
  return Array.isArray(value) && Array.isArray(value[2]) && value[2].every((it) => Array.isArray(it));
}
var Connection = class {
  isWelcome = false;
  open = /* @__PURE__ */ new Map();
  /** For each open call, what tells its code to stop. */
  interrupts = /* @__PURE__ */ new Map();
  runs = /* @__PURE__ */ new Map();
  closed;
  host;
  #socket;
  #owner;
  #writer;
  constructor(socket, host, owner, endpoint) {
    this.host = host;
    this.#socket = socket;
    this.#owner = owner;
    this.#writer = new FrameWriter(socket);
    host.connections.add(this);
    let silentSeconds = 0;
    const watch = setInterval(() => {
      if (++silentSeconds <= SILENT_SECONDS) return;
      host.logger.warn(`closing a connection to a node that has been silent for ${SILENT_SECONDS} s`);
      this.close();
    }, 1e3);
    const reader = new FrameReader();
    socket.setNoDelay(true).on("data", (chunk) => {
      silentSeconds = 0;
      try {
        reader.read(chunk, this.#receive);
      } catch (error) {
        this.#refuse(error);
      }
    });
    this.closed = new Promise((resolve2) => {
      socket.on("close", () => {
        clearInterval(watch);
        this.#lose();
        resolve2();
      });
    });
    this.send(0, ["hello", { versions: VERSIONS, endpoint, ...owner.hello }]);
  }
  send(id, message) {
    this.#writer.send(id, message);
  }
  /** Sends a request's final reply. */
  finish(id, reply) {
    this.open.delete(id);
    try {
      this.send(id, reply);
    } catch (error) {
      if (!(error instanceof FrameTooLarge)) throw error;
      this.host.take(this, id);
      this.send(id, ["failed", [], { kind: "over-limit", reason: error.message }]);
    }
    this.host.progress();
  }
  /** Does not wait for unsent bytes, which a silent node might never take. */
  close() {
    this.#writer.flush();
    this.#socket.destroy();
  }
  /** A replay's later turns have no request to begin. */
  beginAlone(id, request) {
    this.send(id, ["begun"]);
    this.#writer.flush();
    try {
      if (request) this.#begin(id, request);
    } catch (error) {
      this.open.delete(id);
      this.#refuse(error);
    }
  }
  #refuse(error) {
    this.host.logger.warn(`closing a connection on which a node sent a malformed frame: ${messageOf(error)}`);
    this.close();
  }
  #lose() {
    const { host } = this;
    host.connections.delete(this);
    for (const [id, line] of this.open) {
      line?.stop(id);
      if (line || this.#waitsAlone(id) || this.#alone(id)?.goOn) this.open.delete(id);
    }
    for (const id of this.runs.keys()) host.take(this, id);
    host.progress();
  }
  #receive = (id, message) => {
    const [kind, first] = message;
    if (this.#socket.destroyed) return;
    if (id === 0) {
      this.#hear(message);
      return;
    }
    expect(this.isWelcome, kind);
    if (kind === "value") {
      expect(first !== void 0, kind);
      this.open.get(id)?.hear(id, first);
    } else if (kind === "cancel") {
      const line = this.open.get(id);
      line?.stop(id);
      this.interrupts.get(id)?.abort(new Abandoned("its run has given the call up"));
      if (line || this.#waitsAlone(id)) this.finish(id, ["cancelled"]);
    } else if (kind === "forget") {
      this.host.take(this, id);
    } else if (kind === "pause") {
      this.#pause(id);
    } else if (kind === "resume") {
      this.#resume(id);
    } else if (kind === "alone") {
      expect(Array.isArray(first), kind);
      if (!this.#admit(id, true)) return;
      this.host.alone = { connection: this, id, request: first, hasBegun: false, owesBegun: true };
      this.host.progress();
    } else if (this.#admit(id)) {
      this.#begin(id, message);
    }
  };
  #hear([kind, first, second, third]) {
    if (kind === "ping" && first !== void 0) {
      this.send(0, ["pong", first]);
    } else if (kind === "line") {
      expect(this.isWelcome && isObject(second) && Array.isArray(third) && third.every(isStep), kind);
      const steps = third.filter(([id]) => this.#admit(id));
      this.#runLine(first, second, steps);
    } else if (kind === "welcome") {
      expect(!this.isWelcome && isObject(first) && VERSIONS.includes(first.version), kind);
      this.isWelcome = true;
      this.send(0, ["manifest", this.#owner.manifest]);
    } else if (kind === "endpoints") {
      expect(this.isWelcome && Array.isArray(first), kind);
      this.#owner.setEndpoints(first);
    } else if (kind === "refused") {
      expect(typeof first === "string" && typeof second === "boolean", kind);
      this.close();
      this.#owner.hearRefusal(first, second);
    } else {
      expect(kind === "bye", kind);
      this.close();
    }
  }
  #alone(id) {
    const { alone } = this.host;
    return alone?.connection === this && alone.id === id ? alone : void 0;
  }
  #waitsAlone(id) {
    return this.#alone(id)?.hasBegun === false;
  }
  #pause(id) {
    const alone = this.#alone(id);
    if (!alone?.hasBegun || alone.isPaused) return;
    [alone.isPaused, alone.isStopped, alone.owesBegun] = [true, true, false];
    this.send(id, ["paused"]);
    this.#writer.flush();
  }
  /** The replay goes on at once, since what it would wait for may never end. */
  #resume(id) {
    const alone = this.#alone(id);
    if (!alone?.isPaused) return;
    const { goOn } = alone;
    [alone.isStopped, alone.goOn] = [false, void 0];
    if (hasReplays()) {
      this.send(id, ["paused"]);
    } else {
      [alone.isPaused, alone.owesBegun] = [false, true];
      this.host.progress();
    }
    goOn?.();
  }
  #admit(id, isAlone = false) {
    if (this.open.has(id)) throw new Error(`request ${id} is already open`);
    this.host.polling?.noteRequest();
    const { alone } = this.host;
    const isBusy = alone !== void 0 && (isAlone || !alone.isPaused);
    if (isBusy) this.send(id, ["busy"]);
    else this.open.set(id, void 0);
    return !isBusy;
  }
  #begin(id, message) {
    const [kind, name] = message;
    if (kind === "step") {
      const [, , key, step, hints, ...values2] = message;
      expect(typeof name === "string" && isObject(hints) && message.length >= 6 && message.length <= 7, kind);
      this.#runLine(key, hints, [[id, name, step, ...values2]]);
    } else if (kind === "activate") {
      expect(isActivation(name), kind);
      const run = this.host.take(this, id);
      if (run) this.#activate(id, run, [name]);
      else this.finish(id, ["miss"]);
    } else if (kind === "start") {
      const activations = message[6];
      expect(typeof name === "string" && Array.isArray(activations) && activations.every(isActivation), kind);
      const definition = this.host.definitions.get(name);
      this.host.take(this, id);
      if (definition?.section === "workflows") {
        const run = begin(definition, message.slice(2, 6), this.host.logger);
        this.#activate(id, run, activations);
      } else {
        this.finish(id, ["unfit", `this worker has no workflow \`${name}\``]);
      }
    } else {
      expect((kind === "call" || kind === "resolve") && message.length === 6, kind);
      attempt2(this, id, message);
    }
  }
  #runLine(key, hints, steps) {
    const line = new Line(this, key, hints, steps);
    for (const [id] of steps) this.open.set(id, line);
    void line.run();
  }
  #activate(id, run, activations) {
    const done = (decisions) => {
      if (!run.isOver && !this.#socket.destroyed) this.host.keep(this, id, run);
      this.finish(id, run.unfit === void 0 ? ["decision", decisions] : ["unfit", run.unfit]);
    };
    run.activate(activations, done, (goOn) => this.#stopsReplay(id, goOn));
  }
  #stopsReplay(id, goOn) {
    if (this.#socket.destroyed) {
      this.open.delete(id);
      this.host.progress();
      return true;
    }
    const alone = this.#alone(id);
    if (!alone?.isStopped) return false;
    alone.goOn = goOn;
    return true;
  }
};

// ../../../../sdks/typescript/src/build-label.ts
import { createHash as createHash3 } from "node:crypto";
function buildLabel(manifest) {
  const hashes = loadedScripts().map((it) => it.hash);
  return createHash3("sha256").update(JSON.stringify([manifest, hashes.sort()])).digest("hex").slice(0, 12);
}

// ../../../../sdks/typescript/src/host.ts
var Host = class {
  constructor(definitions, logger, cachedRuns, polling, keyScope = "") {
    this.definitions = definitions;
    this.logger = logger;
    this.cachedRuns = cachedRuns;
    this.polling = polling;
    this.keyScope = keyScope;
  }
  definitions;
  logger;
  cachedRuns;
  polling;
  keyScope;
  connections = /* @__PURE__ */ new Set();
  /** For each open call, what gives it up. */
  calls = /* @__PURE__ */ new Set();
  /** By what gives each up. */
  overdueCalls = /* @__PURE__ */ new Map();
  isDraining = false;
  /** For each effect, how many of its calls are in `queued`. */
  queuedCalls = /* @__PURE__ */ new Map();
  alone;
  /** Called after each request's end and each connection's. */
  onProgress;
  /** With their connections and ids, least recently used first. */
  #runs = /* @__PURE__ */ new Map();
  keep(connection, id, run) {
    connection.runs.set(id, run);
    this.#runs.set(run, [connection, id]);
    if (this.#runs.size <= this.cachedRuns) return;
    const [oldest] = this.#runs.values();
    if (oldest) this.take(...oldest);
  }
  /** A run that is taken and not kept again is forgotten. Its code is never resumed. */
  take(connection, id) {
    const run = connection.runs.get(id);
    connection.runs.delete(id);
    if (run) this.#runs.delete(run);
    return run;
  }
  /** Such a call may never end, so it neither runs alone nor keeps another request from doing so. */
  noteOverdue(giveUp, call) {
    this.overdueCalls.set(giveUp, call);
    if (this.alone?.connection === call.connection && this.alone.id === call.id) this.alone = void 0;
    this.progress();
    if (this.isDraining) this.beginDrain();
  }
  /** Gives up the overdue calls that no node awaits. */
  beginDrain() {
    this.isDraining = true;
    for (const [giveUp, { isAwaited }] of this.overdueCalls) if (!isAwaited) giveUp("the worker is stopping");
  }
  /** Begins the request that must run alone once no other is open, and ends its turn once it is over. */
  progress() {
    this.onProgress?.();
    const alone = this.alone;
    if (!alone) return;
    if (!alone.connection.open.has(alone.id)) {
      this.alone = void 0;
    } else if (alone.owesBegun && this.calls.size === this.overdueCalls.size) {
      const overdue = [...this.overdueCalls.values()].filter((it) => this.connections.has(it.connection)).length;
      if ([...this.connections].reduce((sum, it) => sum + it.open.size, 0) > 1 + overdue) return;
      const request = alone.hasBegun ? void 0 : alone.request;
      [alone.hasBegun, alone.owesBegun] = [true, false];
      alone.connection.beginAlone(alone.id, request);
    }
  }
};

// ../../../../sdks/typescript/src/names.ts
import { execFile } from "node:child_process";
import dns from "node:dns";
import { basename } from "node:path";
import { promisify } from "node:util";
var SLOW_MS = 250;
var LONGEST_MS = 1e4;
var SCRIPT = "dns.promises.lookup(process.argv[1], { all: true }).then((all) => console.log(JSON.stringify(all)))";
var inOtherProcesses = /* @__PURE__ */ new Map();
function lookUpInOtherProcess(host) {
  const begin2 = async () => {
    if (!basename(process.execPath).startsWith("node")) throw new Error("this program is not Node");
    const options2 = { env: { ...process.env, NODE_OPTIONS: "" }, timeout: LONGEST_MS };
    const { stdout } = await promisify(execFile)(process.execPath, ["--eval", SCRIPT, "--", host], options2);
    return JSON.parse(stdout);
  };
  const found = inOtherProcesses.get(host) ?? begin2().finally(() => inOtherProcesses.delete(host));
  inOtherProcesses.set(host, found);
  return found;
}
var lookup = (host, options2, callback) => {
  let isAnswered = false;
  const answer = (...outcome) => {
    clearTimeout(slow);
    if (!isAnswered) callback(...outcome);
    isAnswered = true;
  };
  const take = (all) => {
    if (options2.all) answer(null, all);
    else if (all[0]) answer(null, all[0].address, all[0].family);
  };
  const slow = setTimeout(() => void lookUpInOtherProcess(host).then(take, () => void 0), SLOW_MS).unref();
  dns.lookup(host, options2, answer);
};

// ../../../../sdks/typescript/src/polling.ts
var Polling = class {
  #spanMs;
  #until;
  #lastRequest = performance.now();
  #usualGapMs;
  constructor(spanMs) {
    this.#spanMs = this.#usualGapMs = spanMs;
  }
  noteRequest() {
    const now = performance.now();
    this.#usualGapMs += (Math.min(now - this.#lastRequest, 4 * this.#spanMs) - this.#usualGapMs) / 16;
    this.#lastRequest = now;
    if (2 * this.#usualGapMs >= this.#spanMs) return;
    if (this.#until === void 0) setImmediate(this.#poll);
    this.#until = now + this.#spanMs;
  }
  #poll = () => {
    if (performance.now() < (this.#until ?? 0)) setImmediate(this.#poll);
    else this.#until = void 0;
  };
};

// ../../../../sdks/typescript/src/watchdog.ts
import { Worker } from "node:worker_threads";
var TICKS = 15;
var WATCHER = `
const { missed, limitMs } = require("node:worker_threads").workerData;
setInterval(() => {
  if (Atomics.add(missed, 0, 1) < ${String(TICKS)}) return;
  try {
    require("node:fs").writeSync(2, "this worker is ending, since its code has blocked it for " + limitMs + " ms\\n");
  } finally {
    process.kill(process.pid, "SIGKILL");
    // Linux drops that signal for a container's first process. The inspector can interrupt the main thread's code.
    const session = new (require("node:inspector").Session)();
    session.connectToMainThread();
    session.post("Runtime.evaluate", { expression: "process.reallyExit(137)" });
  }
}, limitMs / ${String(TICKS)});
`;
function exitIfBlocked(limitMs) {
  const missed = new Int32Array(new SharedArrayBuffer(4));
  const watcher = new Worker(WATCHER, { eval: true, execArgv: [], workerData: { missed, limitMs } });
  const turning = setInterval(() => Atomics.store(missed, 0, 0), limitMs / TICKS);
  return () => {
    clearInterval(turning);
    void watcher.terminate();
  };
}

// ../../../../sdks/typescript/src/worker.ts
var FIRST_PAUSE_MS = 20;
var LONGEST_PAUSE_MS = 1e3;
var DIAL_MS = 2e3;
var [GRACE_MS, RECORDING_MS] = [25e3, 5e3];
var READ_BUFFER = Buffer.allocUnsafe(64 << 10);
var Refused = class extends Error {
  name = "Refused";
};
var runningWorkers = 0;
function spareFailures(reason, promise) {
  if (reason instanceof Abandoned || failureIn(reason)) return;
  const run = contextOf(promise)?.owner.run;
  if (run) report(run.logger, run.name, reason);
  else if (process.listenerCount("unhandledRejection") === 1) throw reason;
}
function spareWarning() {
}
function connect(target) {
  const callback = (length) => {
    socket.emit("data", READ_BUFFER.subarray(0, length));
    return true;
  };
  const socket = net2.connect({ ...target, onread: { buffer: READ_BUFFER, callback } });
  return socket;
}
var Worker2 = class {
  #cluster;
  #seeds;
  #secureContext;
  #graceMs;
  #host;
  #owner;
  #stopping = new AbortController();
  #dialled = /* @__PURE__ */ new Set();
  #endpoints = /* @__PURE__ */ new Map();
  #refusal;
  constructor(services2, options2 = {}) {
    const all = services2 instanceof Service ? [services2] : services2;
    const described = Object.fromEntries(all.map((it) => [it.name, it.describe()]));
    if (all.length === 0 || Object.keys(described).length < all.length) {
      throw new TypeError("a worker needs one or more services, with different names");
    }
    const definitions = new Map(all.flatMap((it) => [...it.definitions]));
    if (options2.wrap) for (const [name, it] of definitions) definitions.set(name, options2.wrap(it));
    this.#cluster = find(options2.cluster);
    this.#seeds = this.#cluster.workerAddresses ?? [];
    if (!this.#seeds.length)
      throw new Error("this cluster lists no `worker_addresses`: its server does not accept workers");
    this.#seeds.forEach(hostAndPort);
    this.#secureContext = tls.createSecureContext(tlsOptions(this.#cluster));
    this.#graceMs = positive("graceMs", options2.graceMs, LONGEST_TIMER_MS);
    const pollMs = positive("pollMs", options2.pollMs, 1e3);
    const polling = pollMs === null ? void 0 : new Polling(pollMs);
    this.#host = new Host(
      definitions,
      options2.logger ?? console,
      options2.cachedRuns ?? 1e4,
      polling,
      options2.keyScope
    );
    setMaxListeners(0, this.#stopping.signal);
    const { version } = createRequire3(import.meta.url)("../package.json");
    const build = options2.build ?? process.env.TIDEWATER_BUILD ?? buildLabel(described);
    this.#owner = {
      hello: {
        token: this.#cluster.workerToken ?? "",
        sdk: `typescript/${version}`,
        worker: randomBytes(8).toString("hex"),
        machine: options2.machine ?? process.env.TIDEWATER_MACHINE ?? null,
        window: { requests: positive("window", options2.window) ?? 256, bytes: 16 << 20 },
        ...polling && { polls: true }
      },
      manifest: { build, services: described },
      setEndpoints: (endpoints) => {
        for (const { address } of endpoints) hostAndPort(address);
        this.#endpoints = new Map(endpoints.map(({ name, address }) => [name, address]));
        for (const { name } of endpoints) if (!this.#dialled.has(name)) void this.#keepConnected(name);
      },
      hearRefusal: (why, isFinal) => {
        this.#host.logger.warn(`a node refused this worker: ${why}`);
        if (!isFinal) return;
        this.#refusal = why;
        this.stop();
      }
    };
  }
  /** Serves until `stop` has been called and the open work is done. Throws `Refused` if the cluster says so. */
  async run() {
    if (runningWorkers++ === 0) process.on("unhandledRejection", spareFailures).on("rejectionHandled", spareWarning);
    void this.#keepConnected(null);
    if (!this.#stopping.signal.aborted) await once2(this.#stopping.signal, "abort");
    await this.#drain();
    await sleep2(0);
    if (--runningWorkers === 0) process.off("unhandledRejection", spareFailures).off("rejectionHandled", spareWarning);
    if (this.#refusal !== void 0) throw new Refused(this.#refusal);
  }
  /** Asks the nodes for no more work. */
  stop() {
    this.#stopping.abort();
  }
  /** @internal Stops with no further word to the nodes, as a process that dies does. */
  kill() {
    this.stop();
    for (const connection of this.#host.connections) connection.close();
    for (const giveUp of this.#host.calls) giveUp("the worker was killed");
  }
  async #drain() {
    const host = this.#host;
    host.beginDrain();
    for (const connection of host.connections) {
      if (connection.isWelcome) connection.send(0, ["drain"]);
      else connection.close();
    }
    const stopNow = () => {
      for (const giveUp of host.calls) giveUp("the worker has stopped");
      this.kill();
    };
    const awaitCalls = () => {
      const hasTimelyCalls = host.calls.size > host.overdueCalls.size;
      grace = hasTimelyCalls ? setTimeout(awaitCalls, 100) : setTimeout(stopNow, RECORDING_MS);
    };
    let grace = this.#graceMs === null ? setTimeout(awaitCalls, GRACE_MS) : setTimeout(stopNow, this.#graceMs);
    await new Promise((resolve2) => {
      host.onProgress = () => {
        if (host.connections.size + host.calls.size === 0) resolve2();
      };
      host.onProgress();
    });
    clearTimeout(grace);
  }
  /** Keeps one connection open: to an endpoint while that is listed, or to any node as the seed. */
  async #keepConnected(endpoint) {
    const { signal: signal2 } = this.#stopping;
    let pause = FIRST_PAUSE_MS;
    let complaint;
    if (endpoint !== null) this.#dialled.add(endpoint);
    for (let turn = 0; !signal2.aborted; turn++) {
      const known = endpoint === null ? [.../* @__PURE__ */ new Set([...this.#seeds, ...this.#endpoints.values()])] : [];
      const address = endpoint === null ? known[turn % known.length] : this.#endpoints.get(endpoint);
      if (address === void 0) break;
      try {
        const connection = await this.#dial(address, endpoint);
        const opened = performance.now();
        await connection.closed;
        if (connection.isWelcome && performance.now() - opened > LONGEST_PAUSE_MS) {
          [pause, complaint] = [FIRST_PAUSE_MS, void 0];
        }
      } catch (error) {
        const { code } = error;
        const warning = `cannot reach the node at ${address}, and will keep trying: ${messageOf(error)}`;
        if (code !== complaint && !this.#stopping.signal.aborted) this.#host.logger.warn(warning);
        complaint = code;
      }
      await sleep2(pause * (1 + Math.random()) / 2, void 0, { signal: signal2 }).catch(() => void 0);
      pause = Math.min(2 * pause, LONGEST_PAUSE_MS);
    }
    if (endpoint !== null) this.#dialled.delete(endpoint);
  }
  async #dial(address, endpoint) {
    const target = { ...hostAndPort(address), lookup };
    if (needsTls(this.#cluster, target.host)) {
      const secure = { secureContext: this.#secureContext, ALPNProtocols: ["tidewater-worker"] };
      return this.#open(tls.connect({ ...target, ...secure }), endpoint);
    }
    const overTcp = () => this.#open(connect(target), endpoint);
    if (!this.#host.polling || !address.startsWith("127.") || process.platform !== "linux") return overTcp();
    return this.#open(connect({ path: `\0tidewater/${address.padEnd(97, ".")}` }), endpoint).catch(overTcp);
  }
  async #open(socket, endpoint) {
    const { signal: signal2 } = this.#stopping;
    socket.on("error", () => void 0);
    const late = setTimeout(
      () => socket.destroy(Object.assign(new Error("no answer"), { code: "ETIMEDOUT" })),
      DIAL_MS
    );
    try {
      await once2(socket, socket instanceof tls.TLSSocket ? "secureConnect" : "connect", { signal: signal2 });
      signal2.throwIfAborted();
      return new Connection(socket, this.#host, this.#owner, endpoint);
    } catch (error) {
      socket.destroy();
      throw error;
    } finally {
      clearTimeout(late);
    }
  }
};
async function serve(services2, options2 = {}) {
  if (options2 instanceof Service) throw new TypeError("pass several services as a list, as in `serve([shop, mail])`");
  if (!named(options2.cluster)) return withLocalCluster((cluster) => serve(services2, { ...options2, cluster }));
  const { longestBlockMs, ...forWorker } = options2;
  const worker = new Worker2(services2, forWorker);
  const limitMs = positive("longestBlockMs", longestBlockMs ?? void 0) ?? 15e3;
  const endWatch = longestBlockMs === null ? void 0 : exitIfBlocked(limitMs);
  const stop = () => {
    process.off("SIGTERM", stop).off("SIGINT", stop);
    if (process.pid === 1) process.once("SIGTERM", () => process.exit(143)).once("SIGINT", () => process.exit(130));
    worker.stop();
  };
  process.on("SIGTERM", stop).on("SIGINT", stop);
  const logRejection = (reason, promise) => {
    const isSpared = reason instanceof Abandoned || failureIn(reason) !== void 0 || contextOf(promise) !== void 0;
    if (!isSpared) report(options2.logger ?? console, "a promise that nothing awaits", reason);
  };
  process.on("unhandledRejection", logRejection);
  await worker.run().finally(stop).finally(endWatch).finally(() => process.off("unhandledRejection", logRejection));
}

// src/records.ts
var MORE = "23456789ABCDEFGH";
var LAST = "JKLMNPQRSTUVWXYZ";
function bookingCode(state) {
  let code = "";
  for (const [index, part] of state.runId.split(".").entries()) {
    let number = BigInt(part) + (index === 2 ? 0x1000n : 0n);
    for (; number >= 16n; number /= 16n) code += MORE.charAt(Number(number % 16n));
    code += LAST.charAt(Number(number));
  }
  return code;
}
function recordName(state, checkout = "") {
  return `${checkout}/${bookingCode(state)}`;
}

// src/cart.ts
var cart = service("cart");
var records = cart.table("records", { unchecked: true });
cart.handler("record", (state, checkout) => {
  state.set(records.at(recordName(state, checkout.id)), { traveler: checkout.order.traveler });
  return checkout;
});

// src/confirmation.ts
var confirmation = service("confirmation");
var records2 = confirmation.table("records", { unchecked: true });
confirmation.handler("confirm", (state, { seats, amount }) => {
  const code = bookingCode(state);
  state.set(records2.at(recordName(state)), { booking: code });
  return { code, seats, amount };
});

// src/gateway.ts
import { setTimeout as sleep3 } from "node:timers/promises";

// src/http.ts
import { once as once3 } from "node:events";
import { connect as connect2 } from "node:net";
import { urlToHttpOptions } from "node:url";
var IDLE_MS = 1500;
var CONNECT_MS = 4e3;
var LONGEST_RESPONSE = 64 << 10;
var READ_BUFFER2 = Buffer.allocUnsafe(16 << 10);
function parseResponse(text, hasEnded) {
  const headEnd = text.indexOf("\r\n\r\n");
  if (headEnd < 0) return void 0;
  const head = text.slice(0, headEnd + 2);
  const rest = text.slice(headEnd + 4);
  const code = Number(/^HTTP\/1\.[01] (\d{3})/.exec(head)?.[1]);
  if (!code) throw new Error("the response is not HTTP/1");
  if (code < 200) return parseResponse(rest, hasEnded);
  const mayStay = head.startsWith("HTTP/1.1") && !/\r\nconnection:.*close/i.test(head);
  if (/\r\ntransfer-encoding:.*chunked/i.test(head)) {
    const chunks = joinChunks(rest);
    return chunks && { code, body: chunks.body, keepsConnection: mayStay && chunks.end === rest.length };
  }
  const length = code === 204 ? 0 : Number(/\r\ncontent-length:\s*(\d+)/i.exec(head)?.[1]);
  if (Number.isNaN(length)) return hasEnded ? { code, body: rest, keepsConnection: false } : void 0;
  if (rest.length < length) return void 0;
  return { code, body: rest.slice(0, length), keepsConnection: mayStay && length === rest.length };
}
function joinChunks(text) {
  let body = "";
  for (let at = 0, lineEnd; (lineEnd = text.indexOf("\r\n", at)) >= 0; ) {
    const size = parseInt(text.slice(at, lineEnd), 16);
    if (!(size >= 0)) throw new Error("a chunk of the response has no size");
    if (size === 0) {
      const trailersEnd = text.indexOf("\r\n\r\n", lineEnd);
      return trailersEnd < 0 ? void 0 : { body, end: trailersEnd + 4 };
    }
    body += text.slice(lineEnd + 2, lineEnd + 2 + size);
    at = lineEnd + size + 4;
  }
  return void 0;
}
var Connection2 = class {
  #socket;
  #received = "";
  #waiter;
  #idleSince = 0;
  constructor(host, port) {
    const callback = (length) => {
      this.#received += READ_BUFFER2.toString("latin1", 0, length);
      this.#settle(false);
      return true;
    };
    this.#socket = connect2({ host, port, noDelay: true, onread: { buffer: READ_BUFFER2, callback } }).unref();
    this.#socket.on("error", (error) => this.#waiter?.reject(error));
    this.#socket.on("end", () => {
      this.#settle(true);
    });
  }
  /** Says whether it is closed. */
  closeIfStale() {
    if (performance.now() - this.#idleSince > IDLE_MS) this.#socket.destroy();
    return this.#socket.destroyed;
  }
  async opened() {
    await this.#within(CONNECT_MS, once3(this.#socket, "connect"));
    return this;
  }
  send(request, limitMs) {
    const response = new Promise((resolve2, reject) => this.#waiter = { resolve: resolve2, reject });
    this.#socket.write(request);
    return this.#within(limitMs, response);
  }
  async #within(limitMs, wait) {
    const late = setTimeout(() => this.#socket.destroy(new Error("no response came in time")), limitMs);
    try {
      return await wait;
    } finally {
      clearTimeout(late);
    }
  }
  #settle(hasEnded) {
    try {
      if (!this.#waiter) throw new Error("no request is open");
      if (this.#received.length > LONGEST_RESPONSE) throw new Error("the response is too long");
      const response = parseResponse(this.#received, hasEnded);
      if (!response && hasEnded) throw new Error("the connection closed before the response had come");
      if (!response) return;
      this.#waiter.resolve(response);
      this.#waiter = void 0;
      this.#received = "";
      this.#idleSince = performance.now();
      if (hasEnded || !response.keepsConnection) this.#socket.destroy();
    } catch (error) {
      this.#socket.destroy(error);
    }
  }
};
var HttpClient = class {
  #host;
  #port;
  #headers;
  /** The most recently used is last, and is taken first, so that spare ones grow old and are closed. */
  #idle = [];
  constructor(url) {
    this.#host = urlToHttpOptions(url).hostname ?? "";
    this.#port = Number(url.port || 80);
    this.#headers = `host: ${url.host}\r
content-type: application/json\r
`;
    setInterval(() => this.#idle = this.#idle.filter((it) => !it.closeIfStale()), IDLE_MS / 2).unref();
  }
  /** One that is open as far as anyone knows, to be used at once. */
  async connection() {
    let connection = this.#idle.pop();
    while (connection?.closeIfStale()) connection = this.#idle.pop();
    return connection ?? new Connection2(this.#host, this.#port).opened();
  }
  async postJson(connection, path, body, limitMs) {
    const head = `POST ${path} HTTP/1.1\r
${this.#headers}content-length: ${Buffer.byteLength(body)}\r
\r
`;
    const response = await connection.send(head + body, limitMs);
    if (response.keepsConnection) this.#idle.push(connection);
    return response;
  }
};

// src/gateway.ts
var START_MS = 2e4;
var RECONNECT_MS = 100;
var CHARGE_MS = 1e4;
var RESOLVE_MS = 3e4;
function replyIn({ code, body }) {
  const { status, same } = code >= 200 && code < 300 ? JSON.parse(body) : {};
  if (status === "approved" || status === "declined" || status === "closed") return { status, same };
  throw new Error(`the gateway answered ${code}, with no status of a charge`);
}
var Gateway = class {
  #client;
  #charges;
  constructor(url) {
    this.#client = new HttpClient(url);
    this.#charges = `${url.pathname.replace(/\/+$/, "")}/charges`;
  }
  async charge(charge, call) {
    const response = await this.#post(this.#charges, toJson(charge), CHARGE_MS, call);
    return response.code === 409 ? "closed" : replyIn(response).status;
  }
  /** After a restore the gateway is shown the charge. If it took another, the checkout fails as if none had arrived. */
  async resolve(charge, afterRestore, call) {
    const id = /^\.\.?$/.test(charge.checkout) ? charge.checkout.replaceAll(".", "%2E") : charge.checkout;
    const body = afterRestore ? toJson(charge) : "";
    const { status, same } = replyIn(await this.#post(`${this.#charges}/${id}/resolve`, body, RESOLVE_MS, call));
    return afterRestore && same === false ? "closed" : status;
  }
  async #post(path, body, limitMs, { queued }) {
    const connection = await this.#client.connection().catch(() => queued(this.#insist()));
    return this.#client.postJson(connection, path, body, limitMs);
  }
  /** Keeps trying to connect, so a gateway that restarts fails no checkout that it never saw. */
  async #insist() {
    const startBy = performance.now() + START_MS;
    for (; ; ) {
      await sleep3(RECONNECT_MS);
      try {
        return await this.#client.connection();
      } catch (error) {
        if (performance.now() > startBy) throw error;
      }
    }
  }
};
function toJson({ amount, ...rest }) {
  return `{"amount":${String(amount)},${JSON.stringify(rest).slice(1)}`;
}

// src/loyalty.ts
var OPENING_BALANCE = 1e3;
var loyalty = service("loyalty");
var spent = loyalty.counter("spent");
var records3 = loyalty.table("records", { unchecked: true });
loyalty.handler("spend", async (state, trip) => {
  const { traveler, points } = trip;
  if (points > 0) {
    if (points > OPENING_BALANCE || !await state.take(spent, points, { of: OPENING_BALANCE })) {
      throw new Failure("not_enough_points");
    }
    state.set(records3.at(recordName(state, trip.checkout)), { traveler, points: Number(points) });
  }
  return { ...trip, traveler: "" };
});
loyalty.handler("refund", async (state, checkout) => {
  const row = records3.at(recordName(state, checkout.id));
  const record = await state.get(row);
  if (!record) return;
  state.giveBack(spent, record.points);
  state.delete(row);
});
loyalty.handler("balance", { query: true }, async (state) => OPENING_BALANCE - Number(await state.used(spent)));

// src/payment.ts
function paymentThrough(gateway2) {
  const payment = service("payment");
  const records4 = payment.table("records", { unchecked: true });
  payment.atMostOnce("charge", {
    smallResults: true,
    call: async (charge, call) => ({ ToCharge: await gateway2.charge(charge, call) }),
    resolve: async (charge, call) => ({ ToResolve: await gateway2.resolve(charge, call.afterRestore, call) }),
    async record(state, { checkout, seats, amount }, answer) {
      const first = records4.at(checkout);
      const isReused = await state.get(first) !== void 0;
      const status = "ToCharge" in answer ? answer.ToCharge : answer.ToResolve;
      if (isReused && "ToResolve" in answer && status !== "closed") {
        throw new Failure(
          "the charge got no answer, and the gateway cannot tell it from an earlier one with the same id"
        );
      }
      state.set(isReused ? records4.at(recordName(state)) : first, { amount, status });
      if (status === "approved") return { checkout, seats, amount };
      throw new Failure(status === "declined" ? "declined" : "payment_unresolved", { keepWrites: true });
    }
  });
  return payment;
}

// src/rentals.ts
function declareStock(owner, refusals) {
  const stock = owner.value("stock", { unchecked: true });
  const held = owner.counter("held");
  const records4 = owner.table("records", { unchecked: true });
  const turns = owner.value("turns", { unchecked: true });
  owner.handler("take-turn", async (state) => {
    const { given = 0, used = 0 } = await state.get(turns) ?? {};
    state.set(turns, { given: given + 1, used });
    return given + 1;
  });
  owner.handler("stock", async (state, [, wanted, turn]) => {
    const current2 = await state.get(stock);
    if (current2 && current2.capacity !== wanted.capacity) throw new Failure("capacity_is_fixed");
    const { given = 0, used = 0 } = await state.get(turns) ?? {};
    if (turn <= used) return;
    state.set(turns, { given, used: turn });
    state.set(stock, wanted);
  });
  owner.handler("show", { query: true }, async (state) => {
    const current2 = await state.get(stock);
    return current2 ? { ...current2, held: await state.used(held) } : null;
  });
  owner.handler("release", async (state, checkout) => {
    const row = records4.at(recordName(state, checkout.id));
    if (!await state.get(row)) return;
    state.giveBack(held, 1);
    state.delete(row);
  });
  return async (state, checkout) => {
    const current2 = await state.get(stock);
    if (!current2) throw new Failure(refusals.unknown);
    if (!await state.take(held, 1, { of: current2.capacity })) throw new Failure(refusals.allHeld);
    state.set(records4.at(recordName(state, checkout)), { [owner.name]: state.key });
    return BigInt(current2.price);
  };
}
var hotel = service("hotel");
var holdRoom = declareStock(hotel, { unknown: "unknown_hotel", allHeld: "no_room" });
hotel.handler("hold", async (state, trip) => {
  if (!trip.hotel) return trip;
  return { ...trip, hotel: null, subtotal: BigInt(trip.subtotal) + await holdRoom(state, trip.checkout) };
});
var car = service("car");
var holdCar = declareStock(car, { unknown: "unknown_car", allHeld: "no_car" });
car.handler("hold", async (state, trip) => {
  const { checkout, card, flight, seats } = trip;
  const due = BigInt(trip.subtotal) + (trip.car ? await holdCar(state, checkout) : 0n) - BigInt(trip.points);
  return { checkout, card, amount: due > 0n ? due : 0, flight, seats };
});

// src/main.ts
var { positionals, values } = parseArgs({
  allowPositionals: true,
  options: {
    cluster: { type: "string" },
    machine: { type: "string" },
    gateway: { type: "string" },
    "poll-ms": { type: "string" }
  }
});
var { gateway, "poll-ms": poll, ...options } = values;
var services = [cart, loyalty, hotel, car, confirmation];
if (gateway !== void 0) services.push(paymentThrough(new Gateway(new URL(gateway))));
var chosen = services.find((it) => it.name === positionals.join(" "));
if (chosen) {
  await serve(chosen, { ...options, window: 4096, pollMs: poll === void 0 ? void 0 : Number(poll) });
} else {
  console.error("error: name one of cart, loyalty, hotel, car and confirmation, or payment with --gateway URL");
  process.exitCode = 2;
}
