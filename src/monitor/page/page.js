// The live page. All text from the hub goes in through text nodes, and never as markup.
"use strict";

const REFRESH_MS = 2000;
const PATIENCE_MS = 5000;
const PLOT = { width: 520, height: 150, left: 58, right: 510, top: 10, bottom: 128 };

const byId = (id) => document.getElementById(id);
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
const precise = (value) => value.toPrecision(4);
const tiny = (value) => value.toExponential(1);
const shown = (value, format = whole) => (value === null || value === undefined ? "–" : format(value));
const seconds = (value) => (value < 120 ? `${short(value)} s` : `${short(value / 60)} min`);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function showVerdict({ run, region, cluster }) {
  document.title = `${cluster.state} · ${run}`;
  byId("where").textContent = `run ${run}, seen from ${region}`;
  byId("verdict").className = byId("state").textContent = cluster.state;
  byId("why").textContent = cluster.why;
  byId("action").textContent = cluster.action;
  const figures = {
    Version: shown(cluster.version),
    "Its age": shown(cluster.version_age_s, seconds),
    "Usual period": shown(cluster.period_s, seconds),
    Leader: cluster.leader ?? "none",
    "Replicas voting": `${cluster.voting} of ${cluster.replicas}`,
    "Sites training": whole(cluster.working_sites),
    Goodput: `${short(cluster.goodput_tokens_s)} tok/s`,
    "Sites' own loss": shown(cluster.loss, precise),
  };
  byId("figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      html("div", {}, html("dt", {}, name), html("dd", {}, value))),
  );
}

function showEvaluated({ cluster }) {
  byId("evaluated").replaceChildren(
    ...Object.entries(cluster.evaluated).map(([name, { version, value }]) =>
      html("div", {}, html("dt", {}, "Evaluated ", html("bdi", {}, name)),
        html("dd", {}, value === null ? "not finite" : precise(value),
          html("small", {}, ` at version ${whole(version)}`)))),
  );
}

function cellsOf(hub) {
  if (hub.error !== undefined) return [hub.region, "unreachable", ...Array(13).fill("–")];
  const { training, slow, removed, refused } = hub.site_counts;
  const use = (mbit_s) => `${Math.round((100 * mbit_s) / hub.budget_mbit_s)}%`;
  return [
    hub.region, hub.role, shown(hub.version ?? hub.rebuilt_version), shown(hub.lag),
    `${hub.stripes_up} of ${hub.stripes}`, hub.spares_up, training + slow, slow, removed, refused,
    use(hub.out_mbit_s), use(hub.in_mbit_s), whole(hub.budget_mbit_s),
    shown(hub.loss, precise), shown(hub.size, tiny),
  ];
}

function siteNotes(hub) {
  if (hub.error !== undefined) return [];
  const notes = hub.sites.map((site) =>
    html("li", {}, `${hub.region}: site `, html("bdi", {}, site.name), ` is ${site.state}`,
      site.reason && `: ${site.reason}`));
  const listed = hub.sites.filter((site) => site.state !== "training").length;
  const more = hub.sites.length + hub.sites_omitted - hub.site_counts.training - listed;
  if (more > 0) notes.push(html("li", {}, `${hub.region}: ${more} more sites aren't training normally`));
  return notes;
}

function showHubs({ cluster, hubs }) {
  byId("hubs").replaceChildren(
    ...hubs.map((hub) =>
      html("tr", { class: hub.role ?? "unreachable" }, ...cellsOf(hub).map((cell) => html("td", {}, cell)))),
  );
  const notes = [...cluster.notes];
  byId("spike").textContent = cluster.in_doubt ? notes.shift().text : ""; // Its note comes first.
  byId("spike").hidden = !cluster.in_doubt;
  byId("notes").replaceChildren(
    ...notes.map(({ region, text }) => html("li", {}, region ? `${region}: ${text}` : text)),
    ...hubs.flatMap(siteNotes),
  );
}

// `lines` gives each line's name and its value at a point. Points come newest first, and are placed
// by their age unless `byVersion` is set.
function plot(title, points, lines, { fromZero = true, format = short, byVersion = false } = {}) {
  const values = Object.values(lines).flatMap((value) => points.map(value)).filter((v) => v !== null);
  const low = fromZero || !values.length ? 0 : Math.min(...values);
  const high = Math.max(...values, low) > low ? Math.max(...values) : low + 1;
  const age = (point) => (byVersion ? points[0].version - point.version : point.s_ago);
  const span = Math.max(points.length ? age(points.at(-1)) : 0, byVersion ? 1 : 60);
  const ends = byVersion
    ? [`version ${whole(points.at(-1).version)}`, whole(points[0].version)]
    : [`${seconds(span)} ago`, "now"];
  const middle = byVersion ? (low + high) / 2 : Math.floor((low + high) / 2);
  const x = (point) => PLOT.right - ((PLOT.right - PLOT.left) * age(point)) / span;
  const y = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (value - low)) / (high - low);
  const label = (at, height, anchor, text) => svg("text", { x: at, y: height, "text-anchor": anchor }, text);
  const grid = [...new Set([low, middle, high])].flatMap((value) => [
    svg("line", { x1: PLOT.left, x2: PLOT.right, y1: y(value), y2: y(value) }),
    label(PLOT.left - 6, y(value) + 4, "end", format(value)),
  ]);
  const paths = Object.values(lines).map((value, index) => {
    const known = points.filter((point) => value(point) !== null);
    const steps = known.map((point, at) => `${at ? "L" : "M"}${x(point)} ${y(value(point))}`);
    return svg("path", { class: `line${index}`, d: steps.join("") });
  });
  const legend = Object.keys(lines).map((name, index) => html("span", { class: `line${index}` }, name));
  return html("figure", {},
    html("figcaption", {}, title, ...(legend.length > 1 ? legend : [])),
    svg("svg", { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": title },
      ...grid, ...paths,
      label(PLOT.left, PLOT.height - 5, "start", ends[0]),
      label(PLOT.right, PLOT.height - 5, "end", ends[1])));
}

function healthPlots(versions) {
  const points = [...versions].reverse();
  return [
    ["Loss that sites report on their own weights", "loss", { fromZero: false, format: precise }],
    ["Size of the run's updates, a step", "size", { format: tiny }],
  ]
    .filter(([, key]) => points.some((point) => point[key] !== null))
    .map(([title, key, options]) =>
      plot(title, points, { [key]: (point) => point[key] }, { ...options, byVersion: true }));
}

function evaluatedPlots(losses) {
  if (losses.filter(({ value }) => value !== null).length < 2) return [];
  return [plot("Evaluated loss of the versions", [...losses].reverse(), { loss: ({ value }) => value },
    { fromZero: false, format: precise, byVersion: true })];
}

function showPlots({ region, hubs, versions, evaluated_losses }, points) {
  const budget = hubs.find((hub) => hub.region === region).budget_mbit_s;
  byId("plots").replaceChildren(
    ...evaluatedPlots(evaluated_losses),
    ...healthPlots(versions),
    plot("Version", points, { version: (point) => point.version }, { fromZero: false, format: whole }),
    plot("Goodput of the run, tokens/s", points, { goodput: (point) => point.goodput_tokens_s }),
    plot(`Link of ${region}, Mbit/s`, points,
      { out: (point) => point.out_mbit_s, in: (point) => point.in_mbit_s, budget: () => budget }),
    plot(`Sites training in ${region}`, points, { sites: (point) => point.sites }),
  );
}

async function read(path) {
  const answer = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!answer.ok) throw new Error(`HTTP ${answer.status}`);
  return answer.json();
}

let answeredAt = new Date();

async function refresh() {
  let lost = "";
  try {
    const [picture, points] = await Promise.all([read("status.json"), read("history.json")]);
    showVerdict(picture);
    showEvaluated(picture);
    showHubs(picture);
    showPlots(picture, points);
    answeredAt = new Date();
  } catch (error) {
    lost = `This hub hasn't answered since ${answeredAt.toLocaleTimeString()} (${error.message}). ` +
      "What follows is from then.";
    document.title = "no answer · Headwater";
  }
  byId("lost").textContent = lost;
  byId("lost").hidden = !lost;
  document.querySelector("main").classList.toggle("stale", Boolean(lost));
}

// A tab that nobody sees costs the links nothing.
async function keepFresh() {
  if (!document.hidden) await refresh();
  setTimeout(keepFresh, REFRESH_MS);
}

keepFresh();
