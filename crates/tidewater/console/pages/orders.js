// The orders that an operator can give a run: signal, resume, cancel and kill, and the repairs.

import { send } from "../api.js";
import { confirmOrder, freshId } from "../confirm.js";
import { html } from "../draw.js";
import { button, pathOf, verbatim } from "../parts.js";
import { REPAIRS, repairOne, titleOf } from "./repairs.js";

/** @import { Order } from "../confirm.js" */
/** @import { Feed } from "../feed.js" */
/** @import { Run } from "../reports.js" */

const TOO_LATE = "The run had ended already, so nothing was changed.";

/** @type {(run: Run) => boolean} */
export const hasEnded = (run) => ["succeeded", "failed", "cancelled"].includes(run.state);

/** @type {(run: Run, outcome: HTMLElement, feed: Feed<Run>) => HTMLElement[]} */
export function orderButtons(run, outcome, feed) {
  const isBeingKilled = run.state === "killing";
  /** @type {[string, (run: Run) => Omit<Order, "question">, boolean][]} */
  const orders = [
    ["Signal", signal, !isBeingKilled],
    ["Resume", resume, run.state === "paused"],
    ["Cancel", cancel, !isBeingKilled && run.state !== "cancelling"],
    ["Kill", kill, true],
  ];
  if (hasEnded(run)) orders.length = 0;
  for (const repair of REPAIRS) orders.push([titleOf(repair), (run) => repairOne(repair, run), repair.applies(run)]);
  // A button that does not apply is only hidden, so that a refresh never turns a focused one into another.
  return orders.map(([word, order, applies]) => {
    const question = () => [`${word} ${run.workflow} `, verbatim(run.id), "?"];
    const ask = () => confirmOrder({ question: question(), ...order(run) }, outcome, () => feed.refresh());
    return Object.assign(button(`${word}…`, ask), { id: word.toLowerCase(), hidden: !applies });
  });
}

/** @type {(path: string, request: RequestInit, done: string) => Promise<string>} */
async function deliver(path, request, done) {
  /** @type {{ delivery: "durable" | "ended" }} */
  const { delivery } = await send(path, request);
  return delivery === "durable" ? done : TOO_LATE;
}

/** @type {(run: Run) => Omit<Order, "question">} */
const cancel = (run) => ({
  consequence:
    "The steps that it has already sent will finish, to the end of their chain, so it may still succeed with nothing undone. " +
    "Otherwise its next wait or step fails, and its undos run. This cannot be taken back.",
  verb: "Cancel the run",
  send: () => deliver(`${pathOf("runs", run)}/cancel`, { method: "POST" }, "The cancellation is durable."),
});

/** @type {(run: Run) => Omit<Order, "question">} */
const resume = (run) => ({
  consequence: "It is replayed with the code that is deployed now. If that does not fit either, it pauses again.",
  verb: "Resume the run",
  send: () => deliver(`${pathOf("runs", run)}/resume`, { method: "POST" }, "The run has been told to resume."),
});

/** @type {(run: Run) => Omit<Order, "question">} */
const kill = (run) => ({
  consequence:
    "It stops where it is, and nothing is undone. Unless you abandon its open calls, it ends once those are closed.",
  fields: html(
    "label",
    { class: "choice" },
    html("input", { type: "checkbox", name: "abandon" }),
    "Abandon its open calls, and end it at once. Those may still happen, and its result names them.",
  ),
  verb: "Kill the run",
  async send(fields, signal) {
    /** @type {(abandon: boolean) => Promise<Run>} */
    const order = (abandon) => send(`${pathOf("runs", run)}/kill?abandon=${abandon}`, { method: "POST" });
    // A plain kill first finds out which steps have happened, so that only the rest are left in doubt.
    const killed = await order(false);
    const abandons = killed.state === "killing" && fields.has("abandon") && !signal.aborted;
    const { state, history } = abandons ? await order(true) : killed;
    if (state !== "killing" && !history?.events.some((event) => event.kind === "killed")) return TOO_LATE;
    return state === "killing" ? "The kill is durable. The run ends once its calls are closed." : "The run has ended.";
  },
});

/** @type {(run: Run) => Omit<Order, "question">} */
function signal(run) {
  const [awaited, segment] = [run.awaited_signals ?? [], { required: "", pattern: ".*[^.\\s].*", autocomplete: "off" }];
  const names = awaited.map((name) => html("option", {}, name));
  return {
    consequence: "A run takes one signal for each name and id, so sending this one again does no harm.",
    fields: [
      html("label", {}, "Name", html("input", { name: "name", value: awaited[0] ?? "", list: "awaited", ...segment })),
      html("datalist", { id: "awaited" }, names),
      html("label", {}, "Value, as JSON", html("textarea", { name: "value", rows: 4, required: "" }, "null")),
      html("label", {}, "The signal's id", html("input", { name: "id", value: freshId(), ...segment })),
    ],
    verb: "Send the signal",
    send(fields) {
      const [name, id] = ["name", "id"].map((field) => encodeURIComponent(`${fields.get(field)}`));
      // It is sent as it was typed, so that no number in it is rounded.
      const request = { method: "PUT", body: fields.get("value") };
      return deliver(`${pathOf("runs", run)}/signals/${name}/${id}`, request, "The signal is durable.");
    },
  };
}
