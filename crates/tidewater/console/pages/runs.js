// Finds runs. The page's query is that of `GET /v1/runs`, and the server judges it.
//
// The list does not refresh by itself, since its rows would move from under the pointer. It says when it was made.

import { get } from "../api.js";
import { outcomeLine } from "../confirm.js";
import { count, html, note } from "../draw.js";
import { morph } from "../morph.js";
import {
  address,
  badge,
  between,
  button,
  date,
  dateText,
  go,
  lines,
  link,
  listed,
  runLink,
  table,
  verbatim,
} from "../parts.js";
import { bulkButtons } from "./repairs.js";

/** @import { Children } from "../draw.js" */
/** @import { Tone } from "../parts.js" */
/** @import { Run, Runs } from "../reports.js" */

const PAGE_SIZE = 50;
/** A shard gives up on a page after so many rows, and a rare filter then needs several. */
const MOST_EMPTY_PAGES = 20;

/** @type {Record<string, Tone>} */
const TONES = {
  running: "busy",
  sleeping: "busy",
  stuck: "bad",
  paused: "bad",
  cancelling: "warn",
  killing: "warn",
  succeeded: "good",
  failed: "bad",
  cancelled: "plain",
};

/** @type {(run: Run) => HTMLElement} */
export function statusOf({ state, status, stuck }) {
  // A run that says "declined" has succeeded too, so the application's own word gets no colour.
  const isOwnWord = state === "succeeded" && status !== state;
  return badge(
    stuck && state !== "running" ? `${state}, ${status}` : status,
    isOwnWord ? "plain" : (TONES[stuck ? "stuck" : state] ?? "plain"),
  );
}

/** @type {(run: Run) => HTMLElement[]} */
export const labelsOf = ({ labels }) =>
  Object.entries(labels)
    .filter(([name]) => name !== "status")
    .map((pair) => pair.join(":"))
    .map((label) => html("span", { class: "label" }, link(verbatim(label), "runs", { label })));

/** @type {(run: Run) => Children} */
export function waitsOf({ waiting_for }) {
  const withDate = (/** @type {string} */ wait) =>
    wait.replace(/(?<=^a timer for )Unix time (\d{1,12})$/, (_, seconds) => dateText(1e6 * seconds));
  return lines(waiting_for.map(withDate).map(verbatim));
}

/** @type {import("../app.js").Page} */
export function runsPage({ query, signal, overview }) {
  const results = html("section", { id: "results" }, note("Searching…"));
  const workflows = html("datalist", { id: "workflow-names" });
  const outcome = outcomeLine();
  overview.subscribe(signal, () => morph(workflows, options(Object.keys(overview.report?.trouble.workflows ?? {}))));

  const search = async () => {
    const askedAt = 1000 * Date.now();
    try {
      const found = await firstRuns(query, signal);
      const [only, another] = found.workflows;
      const isLookUp = query.size === 1 && query.has("id") && !found.next && !found.silent && !signal.aborted;
      if (isLookUp && only && !another) location.replace(address("runs/run", { workflow: only.workflow, id: only.id }));
      else morph(results, [html("div", { class: "buttons" }, paging(found, askedAt)), list(found)]);
    } catch (error) {
      const refusal = html("p", { class: "error", role: "alert" }, /** @type {Error} */ (error).message);
      morph(results, [html("div", { class: "buttons" }, button("Try again", search)), refusal]);
    }
  };
  /** @type {(found: Runs, askedAt: number) => Children} */
  const paging = ({ workflows, next }, askedAt) => [
    button("Refresh", search),
    html("span", { class: "note" }, `${count(workflows.length, "run")} on this page, as of `, date(askedAt)),
    query.has("from") && link("Newest", "runs", startingFrom(query, null)),
    next && html("a", { href: address("runs", startingFrom(query, next)), rel: "next" }, "Older"),
    bulkButtons(query, workflows, outcome, search),
  ];
  search();
  return { title: "Runs", parts: [filters(query), workflows, outcome, results] };
}

/** @type {(query: URLSearchParams, from: string | null) => URLSearchParams} */
function startingFrom(query, from) {
  const moved = new URLSearchParams(query);
  if (from) moved.set("from", from);
  else moved.delete("from");
  return moved;
}

/** @type {(query: URLSearchParams, signal: AbortSignal) => Promise<Runs>} */
async function firstRuns(query, signal) {
  const asked = new URLSearchParams(query);
  if (!asked.has("state")) asked.set("state", "any");
  if (!asked.has("limit")) asked.set("limit", `${PAGE_SIZE}`);
  for (let pages = 1; ; pages++) {
    /** @type {Runs} */
    const found = await get(`/v1/runs?${asked}`);
    // A pasted id often has a space at one end, but an id may have one too.
    const id = asked.get("id") ?? "";
    if (!found.workflows.length && !found.next && id !== id.trim()) {
      const trimmed = new URLSearchParams(query);
      trimmed.set("id", id.trim());
      return firstRuns(trimmed, signal);
    }
    if (found.workflows.length || !found.next || pages === MOST_EMPTY_PAGES || signal.aborted) return found;
    asked.set("from", found.next);
  }
}

/** @type {(found: Runs) => Children} */
function list({ workflows, next, silent }) {
  const rows = table(
    workflows,
    {
      Run: runLink,
      Workflow: (run) => run.workflow,
      Status: statusOf,
      Started: (run) => date(run.started_unix_micros),
      Took: (run) => between(run.started_unix_micros, run.ended_unix_micros),
      Labels: labelsOf,
      "Why, or waiting for": (run) => (run.reason ? verbatim(run.reason) : waitsOf(run)),
    },
    next
      ? "No run matches so far. Older ones may."
      : "No run matches. One that has ended is kept only for the retention.",
  );
  return [
    html("p", { class: "error" }, silent && `Runs on ${listed(silent)} are left out, for want of an answer.`),
    rows,
  ];
}

/** @type {(values: string[]) => HTMLElement[]} */
const options = (values) => values.map((value) => html("option", {}, value));

/** @type {(query: URLSearchParams) => HTMLElement} */
function filters(query) {
  /** @type {(words: string, name: string, attributes: Record<string, string>) => HTMLElement} */
  const field = (words, name, attributes) =>
    html("label", {}, words, html("input", { name, value: query.get(name) ?? "", autocomplete: "off", ...attributes }));
  const states = html("select", { name: "state" }, options(["any", ...Object.keys(TONES)]));
  states.value = query.get("state") ?? "any";
  const form = html(
    "form",
    { id: "filters" },
    field("Id", "id", {}),
    field("Workflow", "workflow", { list: "workflow-names", placeholder: "service/name" }),
    html("label", {}, "State", states),
    [...query.getAll("label"), ""].map((value) => field("Label", "label", { value, placeholder: "name:value" })),
    field("Since (UTC)", "since", { list: "ages", placeholder: "90m, 2027-01-31" }),
    field("Until (UTC)", "until", { list: "ages", placeholder: "2027-01-31 18:00" }),
    html("datalist", { id: "ages" }, options(["15m", "1h", "1d", "7d"])),
    html("button", { class: "primary" }, "Search"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const given = [...new FormData(form)]
      .map(([name, value]) => [name, name === "id" ? `${value}` : `${value}`.trim()])
      .filter(([, value]) => value);
    go(address("runs", new URLSearchParams(given)));
  };
  return form;
}
