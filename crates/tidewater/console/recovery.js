// One recovery as a graph: a column for each service, a dot for each shard, and a line wherever a discarded action
// had acted on another shard's result.

import { byId, canvas, count, html, legend, note, serviceOf, sum, svg, whole } from "./draw.js";

const [HEAD, BODY, LETTER] = [54, 290, 7.5];

export function draw(graph, services) {
  const columns = columnsOf(graph, services);
  const leastWidth = columns.length * LETTER * Math.max(10, ...columns.map(([service]) => service.length));
  byId("recovery").style.setProperty("--least-width", `${leastWidth}px`);
  const width = Math.max(byId("recovery").clientWidth, leastWidth);
  const places = new Map();
  columns.forEach(([, shards], column) => {
    const [x, room] = [((column + 0.5) * width) / columns.length, BODY / shards.length];
    const r = Math.min(13, room * 0.42);
    shards.forEach((it, row) => places.set(it.shard, { column, x, y: HEAD + (row + 0.5) * room, r }));
  });
  const heaviest = Math.max(8, ...graph.dependencies.map((it) => it.actions));
  const edges = graph.dependencies.filter((it) => it.from !== it.to).map((it) => edge(it, places, heaviest));
  const inDrawingOrder = [...graph.untouched.map((shard) => ({ shard })), ...graph.touched];
  const dots = inDrawingOrder.map((it) => dot(it, graph, places.get(it.shard)));
  const heads = columns.map(([service, shards]) => head(service, shards, places.get(shards[0].shard).x));
  byId("recovery").replaceChildren(
    html("p", {}, summary(graph)),
    canvas(width, HEAD + BODY, "A recovery's dependency graph", edges, dots, heads),
    legend({
      lost: "lost work",
      discarded: "discarded work",
      rewound: "only rewound workflows",
      untouched: "untouched",
    }),
    note("A line carries a result that was acted on, to the right unless it is dashed."),
  );
}

function summary({ shard, cut, took_ms, touched, untouched }) {
  const total = (field) => sum(touched.map((it) => it[field]));
  const back = took_ms === null ? "" : ` and served again after ${whole(took_ms)} ms`;
  const cost = `${count(total("actions_lost"), "action")} lost, ${whole(total("actions_discarded"))} discarded`;
  const spared = `${whole(untouched.length)} of ${count(untouched.length + touched.length, "shard")} untouched`;
  return `${shard} was cut at entry ${whole(cut)}${back}: ${cost}, ${count(total("workflows_rewound"), "workflow")} rewound, ${spared}.`;
}

/** In the application's order of services, so that one recovery looks like the next. */
function columnsOf({ touched, untouched }, services) {
  const shards = [...touched, ...untouched.map((shard) => ({ shard }))];
  shards.sort((one, other) => one.shard.localeCompare(other.shard, "en", { numeric: true }));
  const rank = ([service]) => services.indexOf(service);
  return [...Map.groupBy(shards, (it) => serviceOf(it.shard))].sort((one, other) => rank(one) - rank(other));
}

function head(service, shards, x) {
  const counts = { actions_lost: "lost", actions_discarded: "discarded", workflows_rewound: "rewound" };
  const totals = Object.entries(counts).map(([field, word]) => [sum(shards.map((it) => it[field] ?? 0)), word]);
  const [total, word] = totals.find(([total]) => total > 0) ?? [0, "untouched"];
  const line = (y, text, kind = "") => svg("text", { class: kind, x, y, "text-anchor": "middle" }, text);
  return [line(12, service, "service"), line(28, word), line(41, total ? whole(total) : "")];
}

function dot({ shard, actions_lost = 0, actions_discarded = 0, workflows_rewound = 0 }, graph, { x, y, r }) {
  const touch = actions_discarded ? "discarded" : workflows_rewound ? "rewound" : "untouched";
  const kind = shard === graph.shard && actions_lost ? "lost" : touch;
  const light = (isOn) => {
    for (const { classList, dataset } of byId("recovery").querySelectorAll(".edge")) {
      classList.toggle("lit", isOn && [dataset.from, dataset.to].includes(shard));
    }
  };
  const hover = { onmouseenter: () => light(true), onmouseleave: () => light(false) };
  return svg(
    "circle",
    {
      class: kind,
      cx: x,
      cy: y,
      r: Math.max(r, { lost: 6.5, untouched: 0 }[kind] ?? 4.2),
      "data-shard": shard,
      ...hover,
    },
    svg("title", {}, `${shard}: ${actions_lost} lost, ${actions_discarded} discarded, ${workflows_rewound} rewound`),
  );
}

function edge({ from, to, actions }, places, heaviest) {
  const [start, end] = [places.get(from), places.get(to)];
  const middle = (start.x + end.x) / 2;
  // A line that skips columns bows, so that it does not seem to join the dots in its way.
  const bow = Math.abs(start.column - end.column) > 1 ? 30 : 0;
  const d = `M${start.x},${start.y} C${middle},${start.y + bow} ${middle},${end.y + bow} ${end.x},${end.y}`;
  const attributes = {
    class: `edge ${end.x < start.x ? "leftward" : ""}`,
    d,
    "stroke-width": 0.9 + (4 * actions) / heaviest,
    "data-from": from,
    "data-to": to,
  };
  return svg("path", attributes, svg("title", {}, `${to} discarded ${count(actions, "action")} that used ${from}`));
}
