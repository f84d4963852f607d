// One run: how it stands, and all that it has done.

import { get } from "../api.js";
import { html, note } from "../draw.js";
import { outcomeLine } from "../confirm.js";
import { Feed, live } from "../feed.js";
import {
  badge,
  between,
  date,
  fitsInPath,
  lines,
  link,
  pathOf,
  runLink,
  section,
  shownId,
  table,
  verbatim,
} from "../parts.js";
import { draw as drawTimeline } from "../timeline.js";
import { recoveryLink } from "./incidents.js";
import { hasEnded, orderButtons } from "./orders.js";
import { labelsOf, statusOf, waitsOf } from "./runs.js";

/** @import { Children } from "../draw.js" */
/** @import { Tone } from "../parts.js" */
/** @import { History, Run, Step, Timeline } from "../reports.js" */

/** @type {Record<Step["outcome"], Tone>} */
const TONES = {
  succeeded: "good",
  failed: "bad",
  in_doubt: "bad",
  not_run: "plain",
  under_way: "busy",
  left_running: "warn",
};

/** @type {import("../app.js").Page} */
export function runPage({ query, signal }) {
  const [workflow, id] = [query.get("workflow") ?? "", query.get("id") ?? ""];
  const [title, path] = [`Run ${shownId(id)}`, pathOf("runs", { workflow, id })];
  if (![...workflow.split("/"), id].every(fitsInPath)) {
    return { title, parts: [note("A browser cannot ask for a run of this name. Use the command `workflows show`.")] };
  }
  /** @type {Feed<Run>} */
  const feed = new Feed(query.has("values") ? `${path}?values=true` : path, 2, signal, hasEnded);
  const toValues = !query.has("values") && link("Show inputs and results", "runs/run", { workflow, id, values: "1" });
  const outcome = outcomeLine();
  const render = (/** @type {Run} */ run) => [
    html(
      "section",
      { id: "standing" },
      html("div", { class: "buttons" }, statusOf(run), orderButtons(run, outcome, feed)),
      facts(run),
    ),
    run.history
      ? history(run.history, toValues)
      : section("steps", "Steps", note(`It has no history: ${run.no_history}.`)),
  ];
  return { title, parts: [outcome, live(feed, signal, render), timeline(path, signal)] };
}

/** @type {(run: Run) => HTMLElement} */
function facts(run) {
  const took = between(run.started_unix_micros, run.ended_unix_micros);
  /** @type {Record<string, Children>} */
  const all = {
    Workflow: link(run.workflow, "runs", { workflow: run.workflow }),
    Why: run.reason && verbatim(run.reason),
    "Held up at": (run.stuck || run.state === "paused") && run.stuck_steps?.map((step) => step.name).join(", "),
    "Waiting for": waitsOf(run),
    Started: date(run.started_unix_micros),
    Ended: [date(run.ended_unix_micros), took && `, after ${took}`],
    Labels: labelsOf(run),
    Rollbacks: run.rollbacks,
    "Left behind": run.leftovers && verbatim(run.leftovers),
    "Unread signals": lines((run.unread_signals ?? []).map(({ name, id }) => verbatim(`${name} (${id})`))),
  };
  const pairs = Object.entries(all).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  return html(
    "dl",
    {},
    pairs.filter(([, value]) => value?.hasChildNodes()),
  );
}

/** @type {(history: History, toValues: Children) => Children} */
function history({ input, output, steps, events, no_values }, toValues) {
  const inline = (/** @type {unknown} */ value) => value !== undefined && html("code", {}, JSON.stringify(value));
  const stepRows = table(
    steps,
    {
      Step: ({ position, name, child }) => [
        `${position}. ${name}`,
        child && [` (${child.purpose} `, runLink({ workflow: name, id: child.id }), ")"],
      ],
      Outcome: ({ outcome, settled, reused }) => [
        badge(outcome.replace("_", " "), TONES[outcome]),
        settled && " settled by an operator",
        reused && " not sent again",
      ],
      Key: ({ key }) => key && verbatim(key),
      Input: (step) => inline(step.input),
      Result: (step) => inline(step.result),
      Attempts: ({ attempts, outcome }) => attempts || (["under_way", "in_doubt"].includes(outcome) ? "not known" : 0),
      Error: (step) => step.error && verbatim(step.error),
      "Last unclear attempt": (step) => step.last_call_error && verbatim(step.last_call_error),
      Sent: (step) => date(step.sent_unix_micros),
      "Chain back after": (step) => between(step.sent_unix_micros, step.returned_unix_micros),
    },
    "It has asked for no step.",
  );
  const eventRows = table(events, {
    Time: (event) => date(event.unix_micros),
    Event: (event) => verbatim(event.what),
    Recovery: ({ shard, incarnation = 0 }) => shard && recoveryLink({ shard, incarnation }),
  });
  const json = (/** @type {unknown} */ value) => html("pre", {}, JSON.stringify(value, null, 2));
  const values = [
    section("input", "Input", json(input)),
    output !== undefined && section("output", "Output", json(output)),
  ];
  return [
    section(
      "steps",
      "Steps",
      stepRows,
      no_values ? note(`No values are shown: ${no_values}.`) : html("p", {}, toValues),
    ),
    events.length > 0 && section("events", "Events", eventRows),
    html("div", { class: "pair" }, values),
  ];
}

/**
 * It is fetched only when it is unfolded, since that asks every shard.
 *
 * @type {(path: string, signal: AbortSignal) => HTMLElement}
 */
function timeline(path, signal) {
  const [drawing, figures] = [html("div", { id: "timeline", tabindex: 0 }), html("div", {})];
  const details = html("details", { id: "timing" }, html("summary", {}, "Timeline"), drawing, figures);
  const ms = (/** @type {number | null} */ time) => time !== null && `${time.toFixed(2)} ms`;
  details.ontoggle = async () => {
    if (!details.open) return;
    figures.replaceChildren();
    drawing.replaceChildren(note("Asking…"));
    try {
      /** @type {Timeline} */
      const report = await get(`${path}/timeline`);
      if (signal.aborted) return;
      drawTimeline(report);
      const rows = table(report.actions, {
        Action: (it) => it.what,
        Ran: (it) => ms(it.ran_ms),
        Durable: (it) => ms(it.durable_ms),
        "Passed the barrier": (it) => ms(it.passed_barrier_ms),
        Discarded: (it) => ms(it.discarded_ms),
      });
      figures.replaceChildren(rows);
    } catch (error) {
      drawing.replaceChildren(note(/** @type {Error} */ (error).message));
    }
  };
  return html("section", {}, details);
}
