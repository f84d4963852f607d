// The elements and the formats that the pages share.

import { html, note, whole } from "./draw.js";

/** @import { Children } from "./draw.js" */
/** @typedef {"good" | "busy" | "warn" | "bad" | "plain"} Tone */

const MOST_NAMED = 5;
const DATE = new Intl.DateTimeFormat("en-GB", {
  year: "numeric",
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  timeZoneName: "short",
});

/** @type {(page: string, query?: Record<string, string> | URLSearchParams) => string} */
export const address = (page, query) => `#/${page}${query ? `?${new URLSearchParams(query)}` : ""}`;

/** @param {string} hash It is shown afresh even if it is the present page. */
export function go(hash) {
  if (hash === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = hash;
}

/** @type {(text: Children, page: string, query?: Record<string, string> | URLSearchParams) => HTMLElement} */
export const link = (text, page, query) => html("a", { href: address(page, query) }, text);

/**
 * A page would hide spaces at an id's ends, or several in a row, and so show two ids alike.
 *
 * @type {(id: string) => string}
 */
export const shownId = (id) => (/^\s|\s$|\s\s/.test(id) ? JSON.stringify(id).replaceAll(" ", "\u00a0") : id);

/** @type {(run: { workflow: string, id: string }) => HTMLElement} */
export const runLink = ({ workflow, id }) => link(verbatim(shownId(id) || "(empty id)"), "runs/run", { workflow, id });

/**
 * An application's text, which must not turn the words around it to its own direction.
 *
 * @type {(text: string) => HTMLElement}
 */
export const verbatim = (text) => html("bdi", {}, text);

/** @type {(text: string, tone: Tone) => HTMLElement} */
export const badge = (text, tone) => html("span", { class: `badge ${tone}` }, text);

/** @type {(text: string, onclick: () => void) => HTMLElement} */
export const button = (text, onclick) => html("button", { type: "button", onclick }, text);

/** @type {(id: string, heading: Children, ...children: Children[]) => HTMLElement} */
export const section = (id, heading, ...children) => html("section", { id }, html("h2", {}, heading), children);

/** @type {(items: Children[]) => Children} */
export const lines = (items) => items.filter(Boolean).map((item) => html("div", {}, item));

/**
 * Each cell carries its heading, for windows so narrow that a row becomes a card. A column of empty cells is left out.
 *
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Children>} columns By their headings.
 * @param {string} ifEmpty
 * @returns {HTMLElement}
 */
export function table(rows, columns, ifEmpty = "") {
  if (!rows.length) return note(ifEmpty);
  const filled = Object.entries(columns)
    .map(([heading, cell]) => ({ heading, cells: rows.map((row) => html("div", {}, cell(row))) }))
    .filter(({ cells }) => cells.some((cell) => cell.hasChildNodes()));
  const headings = filled.map(({ heading }) => html("th", { scope: "col" }, heading));
  const cellsOf = (/** @type {number} */ row) =>
    filled.map(({ heading, cells }) => html("td", { "data-heading": heading }, cells[row]));
  const body = rows.map((_, row) => html("tr", {}, cellsOf(row)));
  return html("table", {}, html("thead", {}, html("tr", {}, headings)), html("tbody", {}, body));
}

/** @type {(names: Iterable<string>) => string} */
export function listed(names) {
  const all = [...new Set(names)];
  const shown = all.length > MOST_NAMED + 1 ? [...all.slice(0, MOST_NAMED), `${all.length - MOST_NAMED} more`] : all;
  return new Intl.ListFormat("en-GB").format(shown);
}

/** @type {(unixMicros: number) => string} */
export const dateText = (unixMicros) => DATE.format(unixMicros / 1000);

/** @type {(unixMicros: number | null) => Children} */
export const date = (unixMicros) =>
  unixMicros !== null && html("time", { datetime: new Date(unixMicros / 1000).toISOString() }, dateText(unixMicros));

/** @type {(ms: number) => string} */
export function duration(ms) {
  /** @type {[number, string][]} */
  const units = [
    [86_400_000, "d"],
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ];
  const [size, unit] = units.find(([size]) => ms >= size) ?? [1, "ms"];
  return `${ms / size < 100 ? (ms / size).toFixed(1) : whole(ms / size)}\u00a0${unit}`;
}

/** @type {(rate: number) => string} */
export const perSecond = (rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : whole(rate));

/** @type {(fromMicros: number | null, toMicros: number | null) => string} */
export const between = (fromMicros, toMicros) =>
  fromMicros !== null && toMicros !== null && fromMicros <= toMicros ? duration((toMicros - fromMicros) / 1000) : "";

/**
 * The runtime keeps schedules and limits with workflows of its own.
 *
 * @type {(workflow: string) => boolean}
 */
export const isBuiltIn = (workflow) => workflow.startsWith(".");

/**
 * A browser resolves `.` and `..` in a path however they are escaped, and would ask about something else.
 *
 * @type {(segment: string) => boolean}
 */
export const fitsInPath = (segment) => ![".", ".."].includes(segment);

/** @type {(collection: string, item: { workflow: string, id: string }) => string} */
export function pathOf(collection, { workflow, id }) {
  const [service = "", ...name] = workflow.split("/");
  return `/v1/${collection}/${[service, name.join("/"), id].map(encodeURIComponent).join("/")}`;
}
