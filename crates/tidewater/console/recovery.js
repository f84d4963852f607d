// One recovery as a graph: a column for each service, a dot for each shard, and a line wherever a discarded action
// had acted on another shard's result. In a narrow window the services are rows.

import { byId, canvas, count, html, legend, note, serviceOf, sum, svg, whole } from "./draw.js";

const [HEAD, BODY, LETTER, ROW] = [54, 290, 7.5, 44];

export function draw(graph, services) {
  const columns = columnsOf(graph, services);
  const [width, nameWidth] = [
    byId("recovery").clientWidth,
    LETTER * Math.max(10, ...columns.map(([service]) => service.length)),
  ];
  const inRows = width < columns.length * nameWidth;
  const [along, start] = inRows ? [ROW * columns.length, Math.min(width / 2, nameWidth + 30)] : [width, HEAD];
  const places = new Map();
  columns.forEach(([, shards], column) => {
    const [middle, room] = [((column + 0.5) * along) / columns.length, (inRows ? width - start : BODY) / shards.length];
    const r = Math.min(13, room * 0.42);
    shards.forEach((it, row) => {
      const across = start + (row + 0.5) * room;
      places.set(it.shard, inRows ? { column, x: across, y: middle, r } : { column, x: middle, y: across, r });
    });
  });
  const heaviest = Math.max(8, ...graph.dependencies.map((it) => it.actions));
  const edges = graph.dependencies.filter((it) => it.from !== it.to).map((it) => edge(it, places, heaviest, inRows));
  const inDrawingOrder = shardsOf(graph);
  const dots = inDrawingOrder.map((it) => dot(it, graph, places.get(it.shard)));
  const heads = columns.map(([service, shards]) => head(service, shards, places.get(shards[0].shard), inRows));
  byId("recovery").replaceChildren(
    html("p", {}, summary(graph)),
    canvas(width, inRows ? along : HEAD + BODY, "A recovery's dependency graph", arrowhead(), edges, dots, heads),
    legend({
      lost: "lost work",
      discarded: "discarded work",
      rewound: "only rewound workflows",
      ...(graph.unknown?.length && { unknown: "went down too, so its counts and lines are not known" }),
      untouched: "untouched",
    }),
    note(
      `An arrow carries a result that was acted on, ${inRows ? "downwards" : "to the right"} unless it is dashed. ` +
        "A shard is cut at its last saved entry. What it did after that is lost, and what others did with that is discarded.",
    ),
  );
}

function summary({ shard, cut, took_ms, touched, untouched, unknown = [] }) {
  const total = (field) => sum(touched.map((it) => it[field]));
  const back = took_ms === null ? "" : ` and served again after ${whole(took_ms)} ms`;
  const cost = `${count(total("actions_lost"), "action")} lost, ${whole(total("actions_discarded"))} discarded`;
  const spared = `${whole(untouched.length)} of ${count(untouched.length + unknown.length + touched.length, "shard")} untouched`;
  const rewound = total("workflows_rewound");
  const known = `${unknown.length ? "at least " : ""}${count(rewound, "workflow")} rewound`;
  const runs = unknown.length && !rewound ? "rewound workflows not known" : known;
  return `${shard} was cut at entry ${whole(cut)}${back}: ${cost}, ${runs}, ${spared}.`;
}

/** The shard that was cut is not untouched for having no counts, if those who would have counted went down too. */
function shardsOf({ touched, untouched, unknown = [] }) {
  const hasNoCounts = (it) => !it.actions_lost && !it.actions_discarded && !it.workflows_rewound;
  return [
    ...untouched.map((shard) => ({ shard })),
    ...unknown.map((shard) => ({ shard, isUnknown: true })),
    ...touched.map((it) => ({ ...it, isUnknown: unknown.length > 0 && hasNoCounts(it) })),
  ];
}

/** In the application's order of services, so that one recovery looks like the next. */
function columnsOf(graph, services) {
  const shards = shardsOf(graph);
  shards.sort((one, other) => one.shard.localeCompare(other.shard, "en", { numeric: true }));
  const rank = ([service]) => services.indexOf(service);
  return [...Map.groupBy(shards, (it) => serviceOf(it.shard))].sort((one, other) => rank(one) - rank(other));
}

function head(service, shards, { x, y }, inRows) {
  const counts = { actions_lost: "lost", actions_discarded: "discarded", workflows_rewound: "rewound" };
  const totals = Object.entries(counts).map(([field, word]) => [sum(shards.map((it) => it[field] ?? 0)), word]);
  const [total, word] = totals.find(([total]) => total > 0) ?? [
    0,
    shards.some((it) => it.isUnknown) ? "not known" : "untouched",
  ];
  if (inRows) {
    const figure = total ? `${whole(total)} ${word}` : word;
    return [svg("text", { class: "service", x: 0, y: y - 2 }, service), svg("text", { x: 0, y: y + 12 }, figure)];
  }
  const line = (y, text, kind = "") => svg("text", { class: kind, x, y, "text-anchor": "middle" }, text);
  return [line(12, service, "service"), line(28, word), line(41, total ? whole(total) : "")];
}

function dot({ shard, isUnknown, actions_lost = 0, actions_discarded = 0, workflows_rewound = 0 }, graph, { x, y, r }) {
  const touch = actions_discarded ? "discarded" : workflows_rewound ? "rewound" : isUnknown ? "unknown" : "untouched";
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
    svg(
      "title",
      {},
      isUnknown
        ? `${shard}: not known`
        : `${shard}: ${actions_lost} lost, ${actions_discarded} discarded, ${workflows_rewound} rewound`,
    ),
  );
}

function arrowhead() {
  const size = { markerWidth: 10, markerHeight: 10, markerUnits: "userSpaceOnUse", refX: 9, refY: 5 };
  return svg("marker", { id: "arrowhead", orient: "auto", ...size }, svg("path", { d: "M0,0 L10,5 L0,10 z" }));
}

function edge({ from, to, actions }, places, heaviest, inRows) {
  const [start, end] = [places.get(from), places.get(to)];
  // A line that skips columns bows, so that it does not seem to join the dots in its way.
  const bow = Math.abs(start.column - end.column) > 1 ? 30 : 0;
  const handle = ({ x, y }) => (inRows ? `${x + bow},${(start.y + end.y) / 2}` : `${(start.x + end.x) / 2},${y + bow}`);
  // It stops short of the dot, which would hide its head.
  const short = (Math.max(end.r, 6.5) + 1) * (Math.sign(end.column - start.column) || 1);
  const tip = inRows ? `${end.x},${end.y - short}` : `${end.x - short},${end.y}`;
  const d = `M${start.x},${start.y} C${handle(start)} ${handle(end)} ${tip}`;
  const attributes = {
    class: `edge ${end.column < start.column ? "leftward" : ""}`,
    d,
    "marker-end": "url(#arrowhead)",
    "stroke-width": 0.9 + (4 * actions) / heaviest,
    "data-from": from,
    "data-to": to,
  };
  return svg("path", attributes, svg("title", {}, `${to} discarded ${count(actions, "action")} that used ${from}`));
}
