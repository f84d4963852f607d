// The services, where their code runs, and the workers with their builds.

import { count, html } from "../draw.js";
import { Feed, live } from "../feed.js";
import { lines, listed, section, table, verbatim } from "../parts.js";

/** @import { Children } from "../draw.js" */
/** @import { Overview, Service } from "../reports.js" */

/** @type {Record<Service["code"], string>} */
const PLACES = { linked: "in the nodes", workers: "in workers", nowhere: "nowhere" };

/** @type {import("../app.js").Page} */
export function servicesPage({ signal, overview }) {
  /** @type {Feed<{ services: Service[] }>} */
  const feed = new Feed("/v1/services", 10, signal);
  const parts = [
    section("workers", "Workers", live(overview, signal, workers)),
    section("services", "Services", live(feed, signal, services)),
  ];
  return { title: "Services and workers", parts };
}

/** @type {(report: { services: Service[] }) => Children} */
const services = ({ services }) =>
  table(
    services,
    {
      Service: (it) => it.name,
      Shards: (it) => it.shards,
      Code: (it) => PLACES[it.code],
      Workflows: (it) => it.workflows.join(", "),
      Handlers: (it) => it.handlers.join(", "),
      Effects: (it) => it.effects.join(", "),
    },
    "There are no services yet. A worker adds its own when it connects.",
  );

/** @type {(overview: Overview) => Children} */
function workers({ workers: { workers, unserved, silent } }) {
  const gaps = [...Map.groupBy(unserved, (it) => it.service)].map(
    ([service, its]) => `${service} has no worker at ${listed(its.map((it) => it.endpoint))}.`,
  );
  const unknown = silent.length > 0 && `Nothing is known of the workers at ${listed(silent)}.`;
  const rows = table(
    workers.toSorted((one, other) => `${one.services} ${one.build}`.localeCompare(`${other.services} ${other.build}`)),
    {
      Serves: (it) => it.services.join(", "),
      Build: (it) => verbatim(it.build),
      SDK: (it) => verbatim(it.sdk),
      Worker: (it) => verbatim(it.id),
      "Connected to": (it) => count(it.endpoints.length, "endpoint"),
    },
    "No worker is connected.",
  );
  return [html("div", { class: "error" }, lines([...gaps, unknown])), rows];
}
