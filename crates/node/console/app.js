// Polls the node once a second, and draws the page that the address names. A hidden tab does not
// poll.

import { h, render } from "./dom.js";
import { digest } from "./cluster.js";
import { header } from "./parts/header.js";
import { drawRoutes } from "./parts/routes.js";
import * as broker from "./pages/broker.js";
import * as brokers from "./pages/brokers.js";
import * as clients from "./pages/clients.js";
import * as group from "./pages/group.js";
import * as groups from "./pages/groups.js";
import * as mirrors from "./pages/mirrors.js";
import * as overview from "./pages/overview.js";
import * as events from "./pages/events.js";
import * as record from "./pages/record.js";
import * as records from "./pages/records.js";
import * as topic from "./pages/topic.js";
import * as topics from "./pages/topics.js";

const PAGES = {
  overview, brokers, broker, topics, topic, records, record, groups, group, clients, mirrors, events,
};
const INTERVAL_MS = 1000;
const TIMEOUT_MS = 8000;
const GRACE_MS = 200;

const state = {
  /** The latest answer for each path that the page needs, or else why there was none. */
  answers: {},
  refusals: {},
  cluster: null,
  /** Why the node gave no answer, if it did not. */
  silence: null,
  /** Nothing is asked meanwhile, since each wrong password counts against this address. */
  isLoggedOut: false,
  hoveredSecond: null,
  shading: "space",
  filter: "",
  change(changes) {
    Object.assign(state, changes);
    if ("filter" in changes) refresh();
    draw();
  },
};
const pending = new Set();
/** The paths whose last answers are still shown, until the node turns out to be alive. */
const outdated = new Set();

function place() {
  const [asked, ...words] = location.hash.slice(2).split("/");
  const name = Object.hasOwn(PAGES, asked) ? asked : "overview";
  return { name, parts: words.map((word) => (PAGES[name].parse ?? Number)(word)) };
}

function needed() {
  const { name, parts } = place();
  return ["cluster", ...(PAGES[name].needs?.(state, ...parts) ?? [])];
}

function draw() {
  const { name, parts } = place();
  const body = state.cluster?.brokers ? PAGES[name].view(state, ...parts) : waiting();
  const age = state.silence || state.isLoggedOut ? "stale" : state.cluster?.stale_since && "half-stale";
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
  if (pending.has(path) || state.isLoggedOut) return;
  pending.add(path);
  const failedBefore = [...outdated];
  let response;
  try {
    // Not relative to the page, whose address may hold a password.
    const address = `${location.origin}${location.pathname}api/${path}`;
    // With this header, a refused login comes back here, and not to a prompt of the browser's.
    const headers = { "x-requested-with": "console" };
    response = await fetch(address, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (response.status === 401) state.isLoggedOut = true;
    if (!response.ok) throw new Error(await response.text());
    state.answers[path] = await response.json();
    outdated.delete(path);
    if (path === "cluster") {
      Object.assign(state, { cluster: digest(state.answers[path]), silence: null });
      for (const other of failedBefore) if (outdated.delete(other)) delete state.answers[other];
    }
  } catch (error) {
    response?.ok === false ? delete state.answers[path] : outdated.add(path);
    state.refusals[path] = error.message || "no answer";
    if (path === "cluster" && !state.isLoggedOut) state.silence = state.refusals[path];
  }
  pending.delete(path);
  // One answer may say what else to ask. Drawing waits a moment for that, so that nothing blinks.
  const unknown = needed().filter((it) => !(it in state.answers || it in state.refusals));
  unknown.forEach(ask);
  setTimeout(draw, unknown.length > 0 ? GRACE_MS : 0);
}

function refresh() {
  if (document.hidden) return;
  const paths = needed();
  for (const known of [state.answers, state.refusals])
    for (const path of Object.keys(known)) if (!paths.includes(path)) delete known[path];
  paths.forEach(ask);
}

addEventListener("hashchange", () => state.change({ filter: "" }));
addEventListener("resize", draw);
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, INTERVAL_MS);
refresh();
