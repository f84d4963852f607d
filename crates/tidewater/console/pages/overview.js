// The first page: how fast workflows end, which runs need help, and what has happened lately.

import { html, sum, whole } from "../draw.js";
import { Feed, guarded, live } from "../feed.js";
import { badge, isBuiltIn, link, listed, perSecond, runLink, section, table, verbatim } from "../parts.js";
import { showStages, showTraffic } from "../traffic.js";
import { incidentsFeed, incidentsTable } from "./incidents.js";

/** @import { Children } from "../draw.js" */
/** @import { Rates } from "../rates.js" */
/** @import { Stages, Trouble } from "../reports.js" */

const MOST_RUNS = 10;
const MOST_INCIDENTS = 3;
const BEING_STOPPED = ["cancelling", "killing"];

/** @type {import("../app.js").Page} */
export function overviewPage({ query, signal, overview, rates }) {
  const charts = html("div", { class: "pair" }, chart("rate", "Rate"), chart("latency", "Wait, in ms"));
  const drawCharts = () => {
    const workflow = query.get("workflow") ?? rates.busiest();
    showTraffic(workflow, rates.of(workflow));
  };
  /** @type {Feed<Stages>} */
  const stages = new Feed("/v1/stages", 10, signal);
  const parts = [
    live(overview, signal, ({ trouble }) => troubledRuns(trouble)),
    html(
      "div",
      { class: "charts" },
      guarded(overview, signal, charts, drawCharts),
      guarded(stages, signal, chart("stages", "Where the time goes"), showStages),
    ),
    live(overview, signal, ({ trouble }) => [workflows(trouble, rates), calls(trouble)]),
    section(
      "incidents",
      link("Latest incidents", "incidents"),
      live(incidentsFeed(signal), signal, ({ incidents }) => incidentsTable(incidents.slice(0, MOST_INCIDENTS))),
    ),
  ];
  return { title: "Overview", parts };
}

/** @type {(id: string, heading: string) => HTMLElement} */
const chart = (id, heading) =>
  section(`${id}-chart`, [heading, html("span", { id: `${id}-now` })], html("div", { id }));

/** @type {(trouble: Trouble) => Children} */
function troubledRuns({ runs, stuck, paused }) {
  const shown = runs.slice(0, MOST_RUNS);
  const rows = table(shown, {
    Run: runLink,
    Workflow: (run) => run.workflow,
    State: (run) => badge(BEING_STOPPED.includes(run.state) ? `${run.state}, stuck` : run.state, "bad"),
    Why: (run) => verbatim(run.reason),
  });
  const share = html("span", {}, `${shown.length} of ${whole(stuck + paused)}`);
  return runs.length > 0 && section("troubled", ["Runs that need help", share], rows);
}

/** @type {(trouble: Trouble, rates: Rates) => Children} */
function workflows(trouble, rates) {
  const rows = Object.entries(trouble.workflows)
    .filter(([workflow]) => !isBuiltIn(workflow))
    .map(([workflow, runs]) => ({ workflow, runs, sample: rates.of(workflow).current }));
  /** @type {(...states: string[]) => (row: typeof rows[number]) => Children} */
  const inState =
    (...states) =>
    ({ workflow, runs }) => {
      const [state, total] = [states.find((it) => runs[it]), sum(states.map((it) => runs[it] ?? 0))];
      return state ? link(whole(total), "runs", { workflow, state }) : 0;
    };
  /** @type {(row: typeof rows[number]) => Children} */
  const beingStopped = (row) => {
    // A stuck run is counted only as that, so its other state is known only if it is among those that are named.
    const named = trouble.runs.filter((run) => run.workflow === row.workflow && run.state !== "paused");
    const counts = BEING_STOPPED.map((it) => [
      it,
      (row.runs[it] ?? 0) + named.filter((run) => run.state === it).length,
    ]);
    const figure = inState(...BEING_STOPPED)({ ...row, runs: Object.fromEntries(counts) });
    return [named.length < (row.runs.stuck ?? 0) && "at least ", figure];
  };
  const figures = table(
    rows,
    {
      Workflow: ({ workflow }) => link(workflow, "runs", { workflow }),
      "Ends a second": ({ workflow, sample }) =>
        sample ? link(perSecond(sample.rate), "overview", { workflow }) : "…",
      "Wait, p50": ({ sample }) => sample?.waits?.p50 ?? "–",
      "Wait, p99": ({ sample }) => sample?.waits?.p99 ?? "–",
      Running: inState("running"),
      Sleeping: inState("sleeping"),
      "Being stopped": beingStopped,
      Stuck: inState("stuck"),
      Paused: inState("paused"),
    },
    "No shard has told of a workflow.",
  );
  const gap = trouble.silent.length > 0 && `These figures leave out ${listed(trouble.silent)}, which did not answer.`;
  return section("workflows", "Workflows", html("p", { class: "error" }, gap), figures);
}

/** @type {(trouble: Trouble) => Children} */
function calls({ effects, failing_effects }) {
  const rows = Object.entries(effects).map(([effect, counts]) => {
    return { effect, ...counts, error: failing_effects.find((it) => it.effect === effect)?.last_error };
  });
  const figures = table(rows, {
    Effect: ({ effect }) => effect,
    "Open calls": ({ open }) => whole(open),
    Failing: ({ failing }) => (failing ? badge(whole(failing), "bad") : 0),
    "Last error": ({ error }) => error && verbatim(error),
  });
  return rows.length > 0 && section("calls", "Outside calls", figures);
}
