// The schedules, with their orders, and the limits on rate and concurrency.

import { send } from "../api.js";
import { confirmOrder, freshId, outcomeLine } from "../confirm.js";
import { html, whole } from "../draw.js";
import { Feed, live } from "../feed.js";
import {
  badge,
  button,
  date,
  duration,
  fitsInPath,
  lines,
  link,
  pathOf,
  runLink,
  section,
  table,
  verbatim,
} from "../parts.js";

/** @import { Order } from "../confirm.js" */
/** @import { Children } from "../draw.js" */
/** @import { Limit, Schedule, Schedules } from "../reports.js" */

/** @type {import("../app.js").Page} */
export function schedulesPage({ query, signal }) {
  /** @type {Feed<Schedules>} */
  const ofSchedules = new Feed(`/v1/schedules?${query}`, 5, signal);
  /** @type {Feed<{ limits: Limit[] }>} */
  const ofLimits = new Feed("/v1/limits", 5, signal);
  const outcome = outcomeLine();
  const ask = (/** @type {Order} */ order) => confirmOrder(order, outcome, () => ofSchedules.refresh());
  const list = live(ofSchedules, signal, (report) => schedules(report, ask));
  const parts = [
    outcome,
    section("schedules", "Schedules", list),
    section("limits", "Limits", live(ofLimits, signal, limits)),
  ];
  return { title: "Schedules and limits", parts };
}

/** @type {(report: Schedules, ask: (order: Order) => void) => Children} */
function schedules({ schedules, next }, ask) {
  const buttons = (/** @type {Schedule} */ it) => [
    button(it.paused ? "Resume…" : "Pause…", () => ask(pauseOrResume(it))),
    button("Run now…", () => ask(trigger(it))),
  ];
  const rows = table(
    schedules,
    {
      Schedule: (it) => verbatim(it.id),
      Workflow: ({ workflow }) => link(workflow, "runs", { workflow }),
      When: (it) => [html("code", {}, it.cron), ` in ${it.time_zone}`],
      Next: ({ paused, next_times: [time] }) =>
        paused ? badge("paused", "warn") : time && date(1000 * Date.parse(time)),
      "Last run": ({ workflow, recent_runs: [id] }) => id && runLink({ workflow, id }),
      Started: (it) => whole(it.runs_started),
      Queued: (it) => it.queued_runs.length,
      Skipped: (it) => whole(it.times_skipped),
      Missed: (it) => whole(it.times_missed),
      Orders: (it) => fitsInPath(it.id) && html("div", { class: "buttons" }, buttons(it)),
    },
    "There is no schedule.",
  );
  return [rows, next && link("More schedules", "schedules", { from: next })];
}

/** @type {(schedule: Schedule) => Order} */
function pauseOrResume(schedule) {
  const verb = schedule.paused ? "Resume" : "Pause";
  return {
    question: [`${verb} the schedule `, verbatim(schedule.id), ` of ${schedule.workflow}?`],
    consequence: "The times within a pause get no runs. Runs that have started go on.",
    verb,
    async send() {
      await send(`${pathOf("schedules", schedule)}/${verb.toLowerCase()}`, { method: "POST" });
      return `The schedule is ${schedule.paused ? "running again" : "paused"}.`;
    },
  };
}

/** @type {(schedule: Schedule) => Order} */
function trigger(schedule) {
  const path = `${pathOf("schedules", schedule)}/triggers/${freshId()}`;
  return {
    question: ["Start one more run of the schedule ", verbatim(schedule.id), ` of ${schedule.workflow}?`],
    consequence: "It starts as soon as the schedule's rule for overlaps allows, even in a pause.",
    verb: "Start a run",
    async send() {
      /** @type {{ run_id: string }} */
      const { run_id } = await send(path, { method: "PUT" });
      return `The run ${run_id} is queued.`;
    },
  };
}

/** @type {(report: { limits: Limit[] }) => Children} */
const limits = ({ limits }) =>
  table(
    limits,
    {
      Limit: (it) => it.name,
      "At once": (it) => it.concurrency && whole(it.concurrency),
      Rate: ({ rate, period_ms }) => rate && period_ms && `${whole(rate)} in ${duration(period_ms)}`,
      Holding: (it) => whole(it.holding),
      Waiting: (it) => (it.waiting ? badge(whole(it.waiting), "warn") : 0),
      "Busiest keys": ({ busiest_keys }) =>
        lines(
          busiest_keys.map((it) => [verbatim(it.key), `: ${whole(it.holding)} holding, ${whole(it.waiting)} waiting`]),
        ),
    },
    "The code sets no limit.",
  );
