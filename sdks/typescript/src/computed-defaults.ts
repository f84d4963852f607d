/**
 * Keeps out of a manifest the defaults that the application's source does not spell out.
 *
 * Such a default may be a host's name, a time or a secret, and every process of one build must have the same manifest.
 */

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

import { loadedScripts } from "./scripts.js";

const NUMBER = /(?<![\w$])(?:0[box][\da-f_]+|(?:\d[\d_]*\.?[\d_]*|\.\d[\d_]*)(?:e[+-]?\d+)?)/gi;
/** The keywords whose fields are named by the application, and those that hold values. */
const NAMING = new Set(["properties", "patternProperties", "$defs", "definitions"]);
const QUOTING = new Set(["default", "const", "enum", "examples"]);

/** The application's scripts, by their URLs. */
const sources = new Map<string, string>();
const numbers = new Set([0]);
/** How many modules had been required when the scripts were last listed, if that was in this microtask. */
let listedAt: number | undefined;

function readNewSources(): void {
  // The inspector forgets a CommonJS module that has no functions, at some garbage collection.
  const required = Object.keys(createRequire(process.execPath).cache).filter((path) => !path.endsWith(".json"));
  // A listing takes tens of milliseconds in a large program, and only `require` loads a module within a microtask.
  if (listedAt === required.length) return;
  listedAt = required.length;
  queueMicrotask(() => (listedAt = undefined));
  for (const url of [...loadedScripts().map((it) => it.url), ...required.map((path) => pathToFileURL(path).href)]) {
    if (url.includes("/node_modules/") || sources.has(url)) continue;
    const source = textAt(url);
    sources.set(url, source);
    for (const [text] of source.matchAll(NUMBER)) numbers.add(Number(text.replaceAll("_", "")));
  }
}

function textAt(url: string): string {
  try {
    return readFileSync(new URL(url), "utf8");
  } catch {
    // A script that is evaluated from a string may name any file.
    return "";
  }
}

function isLiteral(value: unknown): boolean {
  if (typeof value === "number") return numbers.has(Math.abs(value));
  if (typeof value !== "string") return Object.values(value ?? {}).every(isLiteral);
  const escaped = JSON.stringify(value).slice(1, -1);
  const spellings = [value, escaped].flatMap((text) => [`"${text}"`, `'${text}'`, `\`${text}\``]);
  return !value || [...sources.values()].some((source) => spellings.some((it) => source.includes(it)));
}

/** Changes the JSON Schema in place. */
export function removeComputedDefaults(schema: unknown): void {
  if (typeof schema !== "object" || schema === null) return;
  if ("default" in schema && !isLiteral(schema.default)) {
    readNewSources();
    if (!isLiteral(schema.default)) delete schema.default;
  }
  for (const [keyword, part] of Object.entries(schema)) {
    if (!QUOTING.has(keyword)) removeComputedDefaults(NAMING.has(keyword) ? Object.values(part as object) : part);
  }
}
