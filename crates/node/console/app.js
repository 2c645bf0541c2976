// Polls the node once a second, and draws the page that the address names. A hidden tab does not
// poll.

import { h, render } from "./dom.js";
import { digest } from "./cluster.js";
import { header } from "./parts/header.js";
import { drawRoutes } from "./parts/routes.js";
import * as broker from "./pages/broker.js";
import * as groups from "./pages/groups.js";
import * as overview from "./pages/overview.js";
import * as events from "./pages/events.js";
import * as topic from "./pages/topic.js";
import * as topics from "./pages/topics.js";

const PAGES = { overview, broker, topics, topic, groups, events };
const INTERVAL_MS = 1000;
const TIMEOUT_MS = 8000;

const state = {
  /** The latest answer for each path. */
  answers: {},
  cluster: null,
  /** Why the node gave no answer, if it did not. */
  silence: null,
  hoveredSecond: null,
  shading: "data",
  filter: "",
  change(changes) {
    Object.assign(state, changes);
    draw();
  },
};
const pending = new Set();

function place() {
  const [name, ...words] = location.hash.slice(2).split("/");
  return { name: Object.hasOwn(PAGES, name) ? name : "overview", numbers: words.map(Number) };
}

function draw() {
  const { name, numbers } = place();
  const body = state.cluster?.brokers ? PAGES[name].view(state, ...numbers) : waiting();
  const age = state.silence ? "stale" : state.cluster?.stale_since && "half-stale";
  const main = h("main", { class: age }, body);
  render(document.getElementById("app"), header(state, name), main);
  drawRoutes(state.cluster?.moves ?? []);
}

function waiting() {
  const words = "No controller is active yet. A majority of them must be running.";
  return h("p.empty", state.cluster ? words : "");
}

/** Fetches one path of the API, unless an earlier request for it is still pending. */
async function ask(path) {
  if (pending.has(path)) return;
  pending.add(path);
  try {
    // Not relative to the page, whose address may hold a password.
    const address = `${location.origin}${location.pathname}api/${path}`;
    const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    state.answers[path] = await response.json();
    if (path === "cluster")
      Object.assign(state, { cluster: digest(state.answers[path]), silence: null });
  } catch (error) {
    if (path === "cluster") state.silence = error.message || "no answer";
  }
  pending.delete(path);
  draw();
}

function refresh() {
  if (document.hidden) return;
  const { name, numbers } = place();
  ["cluster", ...(PAGES[name].needs?.(state, ...numbers) ?? [])].forEach(ask);
}

addEventListener("hashchange", () => {
  state.change({ filter: "" });
  refresh();
});
addEventListener("resize", draw);
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, INTERVAL_MS);
refresh();
