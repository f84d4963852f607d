// The repairs that an operator can make: retry, settle and fork, of one run or of all that a search finds.

import { send } from "../api.js";
import { confirmOrder } from "../confirm.js";
import { count, html } from "../draw.js";
import { address, button, go, pathOf } from "../parts.js";

/** @import { Children } from "../draw.js" */
/** @import { Order } from "../confirm.js" */
/** @import { Repaired, Run } from "../reports.js" */

/**
 * @typedef {object} Repair
 * @property {"retry" | "settle" | "fork"} word
 * @property {string} consequence
 * @property {(runs: Run[]) => Children} fields
 * @property {(fields: FormData) => string | null} body
 * @property {(run: Run) => boolean} applies
 * @property {string} done
 */

/** @type {(words: string, name: string, attributes?: Record<string, string>) => HTMLElement} */
const field = (words, name, attributes = {}) =>
  html("label", {}, words, html("input", { name, autocomplete: "off", ...attributes }));

/**
 * A last step that has failed may be waiting for its next try.
 * @type {(run: Run) => { position: number, name: string }[]}
 */
function troubledSteps({ stuck_steps, state, history }) {
  const [last, position] = [history?.steps.at(-1), (history?.steps.length ?? 0) - 1];
  return stuck_steps ?? (state === "running" && last?.outcome === "failed" ? [{ position, name: last.name }] : []);
}

/** @type {Repair[]} */
export const REPAIRS = [
  {
    word: "retry",
    consequence: "What is paused or stuck is tried again now. No at-most-once call is repeated.",
    fields: () => [],
    body: () => null,
    applies: (run) => run.state !== "killing" && (run.state === "paused" || Boolean(run.stuck_steps)),
    done: "It is tried again, and pauses again if the cause remains.",
  },
  {
    word: "settle",
    consequence:
      "The workflow gets this outcome in place of the step's own, and the step's code does not run. " +
      "A call that has left may still act, so ask the external system first. This cannot be taken back.",
    fields(runs) {
      const stuck = runs.flatMap(troubledSteps);
      const options = stuck.map(({ position, name }) =>
        runs.length === 1 ? html("option", { value: position }, `${position}. ${name}`) : html("option", {}, name),
      );
      const distinct = options.filter((it, index) => options.findIndex((other) => other.isEqualNode(it)) === index);
      const outcomes = { failure: "a failure", in_doubt: "a failure, though it may have acted", result: "a result" };
      const choices = Object.entries(outcomes).map(([value, words]) => html("option", { value }, words));
      return [
        html("label", {}, "Step", html("select", { name: "step" }, distinct)),
        html("label", {}, "It ends with", html("select", { name: "outcome" }, choices)),
        html(
          "label",
          {},
          "The reason, or the result as JSON",
          html("textarea", { name: "value", rows: 4, required: "" }),
        ),
      ];
    },
    body(fields) {
      const [given, outcome, value] = [`${fields.get("step")}`, fields.get("outcome"), `${fields.get("value")}`];
      const step = /^\d+$/.test(given) ? Number(given) : given;
      if (outcome !== "result") return JSON.stringify({ step, failure: value, in_doubt: outcome === "in_doubt" });
      // It must be one value. It is then sent as it was typed, so that no number in it is rounded.
      JSON.parse(value);
      return `{"step": ${JSON.stringify(step)}, "result": ${value}}`;
    },
    applies: (run) => troubledSteps(run).length > 0,
    done: "The step is settled, unless it gets its own outcome first.",
  },
  {
    word: "fork",
    consequence:
      "The workflow runs again under a new id. Steps that still stand keep their results, and no at-most-once call is " +
      "repeated. A run has one fork, and its own outcome stays as it is.",
    fields: () => [
      field("From step (leave empty for what failed or was undone)", "from_step", { pattern: "\\d*" }),
      field("Steps that are undone, if you are asked for them", "undone", { pattern: "none|[\\d, ]*" }),
    ],
    body(fields) {
      const [from, undone] = [`${fields.get("from_step")}`, `${fields.get("undone")}`];
      const numbers = (undone.match(/\d+/g) ?? []).map(Number);
      return JSON.stringify({ from_step: from ? Number(from) : null, undone: undone ? numbers : null });
    },
    applies: (run) => ["failed", "cancelled"].includes(run.state),
    done: "It is forked.",
  },
];

/** @type {(repair: Repair) => string} */
export const titleOf = ({ word }) => `${word[0]?.toUpperCase()}${word.slice(1)}`;

/** @type {(repair: Repair, run: Run) => Omit<Order, "question">} */
export const repairOne = (repair, run) => ({
  consequence: repair.consequence,
  fields: repair.fields([run]),
  verb: `${titleOf(repair)} the ${repair.word === "settle" ? "step" : "run"}`,
  async send(fields) {
    /** @type {Repaired} */
    const { outcome, fork } = await send(`${pathOf("runs", run)}/${repair.word}`, {
      method: "POST",
      body: repair.body(fields),
    });
    if (fork) go(address("runs/run", { workflow: run.workflow, id: fork }));
    return outcome === "ended" ? "The run had ended already, so nothing was changed." : repair.done;
  },
});

/**
 * @param {URLSearchParams} query The search's. With no filter in it, there are no buttons.
 * @param {Run[]} shown One page of what it finds.
 * @param {HTMLElement} outcome
 * @param {() => void} refresh
 * @returns {HTMLElement[]}
 */
export function bulkButtons(query, shown, outcome, refresh) {
  const filters = [...query].filter(
    ([name, value]) => !["from", "limit"].includes(name) && `${name}=${value}` !== "state=any",
  );
  const words = filters.map(([name, value]) => `${name} ${value}`).join(", ");
  return REPAIRS.map((repair) => {
    /** @type {Order} */
    const order = {
      question: `${titleOf(repair)} every run with ${words}?`,
      consequence: `That includes the runs on other pages. ${repair.consequence}`,
      // Two runs stand for many, so that steps go by their names.
      fields: repair.fields([...shown, ...shown]),
      verb: `${titleOf(repair)} them all`,
      send: (fields, signal) => repairAll(repair, new URLSearchParams(filters), repair.body(fields), signal),
    };
    const hidden = filters.length === 0 || !shown.some(repair.applies);
    const ask = () => confirmOrder(order, outcome, refresh);
    return Object.assign(button(`${titleOf(repair)} all…`, ask), { id: `${repair.word}-all`, hidden });
  });
}

/** @type {(repair: Repair, query: URLSearchParams, body: string | null, signal: AbortSignal) => Promise<string>} */
async function repairAll({ word }, query, body, signal) {
  /** @type {Repaired[]} */
  const all = [];
  for (;;) {
    /** @type {{ runs: Repaired[], next: string | null }} */
    const { runs, next } = await send(`/v1/runs/${word}?${query}`, { method: "POST", body });
    all.push(...runs);
    if (next && !signal.aborted) {
      query.set("from", next);
      continue;
    }
    const [done, left] = [all.filter((it) => it.outcome === "done"), all.filter((it) => it.reason)];
    return [
      `It is done for ${count(done.length, "run")} of ${all.length}.`,
      next ? "You went back, so the rest were not tried." : "",
      left[0] ? `${left.length} refused or not known, such as ${left[0].id}: ${left[0].reason}` : "",
    ].join(" ");
  }
}
