// Asks before an order is sent, and shows the server's own words if it is refused.

import { html } from "./draw.js";
import { button } from "./parts.js";

/** @import { Children } from "./draw.js" */

/**
 * @typedef {object} Order
 * @property {Children} question It names what the order is for.
 * @property {string} consequence
 * @property {Children} [fields]
 * @property {string} verb For the button that sends it.
 * @property {(fields: FormData, signal: AbortSignal) => Promise<string>} send Says what became of the order. It must be
 *   safe to repeat. The signal is aborted if the operator goes back, and no further request may then be sent.
 */

/**
 * @param {Order} order
 * @param {HTMLElement} outcome Where to say what became of it. The dialog goes when this element leaves the page.
 * @param {() => void} onAnswer Called after a refusal too, since an order that timed out may have acted.
 */
export function confirmOrder({ question, consequence, fields, verb, send }, outcome, onAnswer) {
  const refusal = html("p", { class: "error", role: "alert" });
  const [back, submit] = [button("Go back", () => dialog.close()), html("button", { class: "primary" }, verb)];
  const words = [html("h2", { id: "question" }, question), html("p", {}, consequence)];
  const form = html("form", {}, words, fields, refusal, html("div", { class: "buttons" }, back, submit));
  const dialog = html("dialog", { "aria-labelledby": "question" }, form);
  const gone = new AbortController();
  dialog.onclose = () => {
    gone.abort();
    dialog.remove();
  };
  // Enter in any field would send the order.
  back.autofocus = true;
  form.onsubmit = async (event) => {
    event.preventDefault();
    // A disabled button would lose the keyboard's focus.
    if (submit.ariaDisabled) return;
    submit.ariaDisabled = "true";
    refusal.textContent = "";
    try {
      outcome.textContent = await send(new FormData(form), gone.signal);
      dialog.close();
      outcome.focus();
    } catch (error) {
      (dialog.open ? refusal : outcome).textContent = `Not confirmed: ${/** @type {Error} */ (error).message}`;
    }
    submit.ariaDisabled = null;
    onAnswer();
  };
  outcome.after(dialog);
  dialog.showModal();
}

/** @returns {HTMLElement} A place for {@link confirmOrder} to say what became of an order. */
export const outcomeLine = () => html("p", { id: "outcome", role: "status", tabindex: -1 });

/** @returns {string} For a signal or a trigger. A page that is served without TLS has no `crypto.randomUUID`. */
export const freshId = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0]?.toString(36)}`;
