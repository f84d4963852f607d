// Keeps one of the cluster's reports fresh, and says when it is not.
//
// A report goes out of date by its age alone. Waiting for a request to fail would not do: a frozen node fails none.

import { get } from "./api.js";
import { html, note } from "./draw.js";
import { morph } from "./morph.js";
import { dateText } from "./parts.js";

/** @import { Children } from "./draw.js" */

/** The ingress may wait 1.4 s for silent nodes before it answers. */
const GRACE_MS = 2500;
const LOOK_EVERY_MS = 250;

/** @template Report */
export class Feed {
  /** @type {Report | undefined} */
  report;
  /** When the report was asked for, which is the earliest moment that it can describe. */
  askedAt = Date.now();
  /** @type {Error | undefined} */
  error;
  isStale = false;

  /** @type {Set<() => void>} */
  #listeners = new Set();
  #path;
  #periodMs;
  #isFinal;
  #nextDue = 0;
  #isAsking = false;

  /**
   * @param {string} path
   * @param {number} seconds Between two requests.
   * @param {AbortSignal} signal Ends the feed.
   * @param {(report: Report) => boolean} isFinal Whether a report can never change.
   */
  constructor(path, seconds, signal, isFinal = () => false) {
    this.#path = path;
    this.#periodMs = 1000 * seconds;
    this.#isFinal = isFinal;
    const timer = setInterval(() => this.#look(), LOOK_EVERY_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    document.addEventListener("visibilitychange", () => this.#look(), { signal });
    this.#look();
  }

  /**
   * Calls the listener once the caller's elements are in the page, and then after each change.
   *
   * @param {AbortSignal} signal
   * @param {() => void} listener
   */
  subscribe(signal, listener) {
    this.#listeners.add(listener);
    signal.addEventListener("abort", () => this.#listeners.delete(listener));
    queueMicrotask(listener);
  }

  refresh() {
    this.#nextDue = 0;
    this.#look();
  }

  /** @returns {string} Why the report is out of date, or missing. */
  whyStale() {
    const why = this.error?.message ?? "the node that serves this page does not answer";
    return this.report ? `Out of date since ${dateText(1000 * this.askedAt)}: ${why}.` : `Nothing to show: ${why}.`;
  }

  #look() {
    if (this.#hasFinalReport()) return;
    if (this.#judge()) this.#announce();
    // A request may ask the whole cluster, which a tab that nobody sees should not do.
    if (!this.#isAsking && !document.hidden && performance.now() >= this.#nextDue) this.#ask();
  }

  async #ask() {
    const askedAt = Date.now();
    this.#isAsking = true;
    this.#nextDue = performance.now() + this.#periodMs - LOOK_EVERY_MS / 2;
    try {
      this.report = await get(this.#path);
      this.askedAt = askedAt;
      this.error = undefined;
    } catch (error) {
      this.error = /** @type {Error} */ (error);
    }
    this.#isAsking = false;
    this.#judge();
    this.#announce();
  }

  /** @returns {boolean} Whether `isStale` has changed. */
  #judge() {
    const wasStale = this.isStale;
    // Only the wall clock goes on while a laptop sleeps.
    const isOld = Math.abs(Date.now() - this.askedAt) > this.#periodMs + GRACE_MS;
    this.isStale = this.error !== undefined || (isOld && !this.#hasFinalReport());
    return this.isStale !== wasStale;
  }

  #hasFinalReport() {
    return this.report !== undefined && this.#isFinal(this.report);
  }

  #announce() {
    this.#listeners.forEach((listener) => listener());
  }
}

/**
 * An element that follows a feed. While the report is out of date, it is greyed out under a warning.
 *
 * @template Report
 * @param {Feed<Report>} feed
 * @param {AbortSignal} signal
 * @param {(report: Report) => Children} render
 * @returns {HTMLElement}
 */
export function live(feed, signal, render) {
  const body = html("div", { class: "stack" }, note("Asking…"));
  return guarded(feed, signal, body, (report) => morph(body, render(report)));
}

/**
 * Like {@link live}, for a body that is drawn in place.
 *
 * @template Report
 * @param {Feed<Report>} feed
 * @param {AbortSignal} signal
 * @param {HTMLElement} body
 * @param {(report: Report) => void} draw
 * @returns {HTMLElement}
 */
export function guarded(feed, signal, body, draw) {
  const warning = html("p", { class: "error" });
  feed.subscribe(signal, () => {
    warning.textContent = feed.isStale ? feed.whyStale() : "";
    body.classList.toggle("stale", feed.isStale);
    body.hidden = feed.isStale && !feed.report;
    if (feed.report) draw(feed.report);
  });
  return html("div", {}, warning, body);
}
