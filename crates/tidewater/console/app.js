// Signs the operator in, and shows the page that the address names.
//
// All of a page's state is after the `#`. So any view can be shared as a link, under whatever path prefix.

import { showAlerts } from "./alerts.js";
import { WrongToken, token } from "./api.js";
import { byId, html } from "./draw.js";
import { Feed } from "./feed.js";
import { clusterPage } from "./pages/cluster.js";
import { incidentsPage, recoveryPage } from "./pages/incidents.js";
import { overviewPage } from "./pages/overview.js";
import { runPage } from "./pages/run.js";
import { runsPage } from "./pages/runs.js";
import { schedulesPage } from "./pages/schedules.js";
import { servicesPage } from "./pages/services.js";
import { address, go } from "./parts.js";
import { Rates } from "./rates.js";

/** @import { Overview } from "./reports.js" */

/**
 * @typedef {object} Visit
 * @property {URLSearchParams} query
 * @property {AbortSignal} signal Aborted when the operator leaves the page.
 * @property {Feed<Overview>} overview
 * @property {Rates} rates
 *
 * @typedef {(visit: Visit) => { title: string, parts: Node[] }} Page
 */

/** @type {Map<string, Page>} */
const PAGES = new Map([
  ["overview", overviewPage],
  ["runs", runsPage],
  ["runs/run", runPage],
  ["incidents", incidentsPage],
  ["incidents/recovery", recoveryPage],
  ["cluster", clusterPage],
  ["services", servicesPage],
  ["schedules", schedulesPage],
]);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const input = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (byId(id));

function openConsole() {
  const session = new AbortController();
  /** @type {Feed<Overview>} */
  const overview = new Feed("/v1/overview", 2, session.signal);
  const rates = new Rates();
  overview.subscribe(session.signal, () => {
    if (overview.error instanceof WrongToken) {
      session.abort();
      return askForToken(overview.error.message);
    }
    if (overview.report) rates.add(overview.report, overview.askedAt);
    showAlerts(overview);
  });

  let visit = new AbortController();
  const show = () => {
    visit.abort();
    visit = new AbortController();
    return showPage(AbortSignal.any([visit.signal, session.signal]), overview, rates);
  };
  addEventListener("hashchange", () => show().focus(), { signal: session.signal });
  showSignedIn(true);
  show();
}

/**
 * @param {AbortSignal} signal
 * @param {Feed<Overview>} overview
 * @param {Rates} rates
 * @returns {HTMLElement} The page's heading.
 */
function showPage(signal, overview, rates) {
  const [, name = "overview", query] = /^#\/([^?]+)\??(.*)/.exec(location.hash) ?? [];
  const page = PAGES.get(name)?.({ query: new URLSearchParams(query), signal, overview, rates });
  const { title, parts } = page ?? { title: "There is no such page", parts: [] };
  const heading = html("h1", { tabindex: -1 }, title);
  main.replaceChildren(heading, ...parts);
  document.title = `${title} · Tidewater`;
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = tab.getAttribute("href") === `#/${name.split("/")[0]}` ? "page" : null;
  }
  return heading;
}

/** @param {string} why */
function askForToken(why) {
  token.forget();
  byId("refusal").textContent = why;
  main.replaceChildren();
  byId("alerts").replaceChildren();
  showSignedIn(false);
  byId("token").focus();
}

/** @param {boolean} isSignedIn */
function showSignedIn(isSignedIn) {
  byId("sign-in").hidden = isSignedIn;
  document.querySelectorAll("header > :not(.brand)").forEach((part) => part.toggleAttribute("hidden", !isSignedIn));
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  token.set(input("token").value.trim());
  location.reload();
};
byId("sign-out").onclick = () => {
  token.forget();
  location.reload();
};
byId("search").onsubmit = (event) => {
  event.preventDefault();
  go(address("runs", { id: input("wanted").value }));
  input("wanted").value = "";
};
addEventListener("keydown", (event) => {
  const isTyping = event.target instanceof Element && event.target.matches("input, textarea, select");
  if (event.key === "/" && !isTyping) {
    event.preventDefault();
    byId("wanted").focus();
  }
});

if (token.get()) openConsole();
else askForToken("");
