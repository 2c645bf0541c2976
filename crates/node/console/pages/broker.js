// One broker, its last few minutes, and each of its disks.

import { h } from "../dom.js";
import { bytes, capital, compact, latency, number, rate } from "../format.js";
import { chart, linear, logarithmic } from "../parts/chart.js";
import { answered, badge, bar, card, empty, stat, table } from "../parts/common.js";
import { eventList } from "../parts/event-list.js";
import { STAGES } from "./brokers.js";

const CHARTS = [
  {
    title: "Records",
    format: compact,
    scale: linear,
    series: [{ label: "a second", key: "records_in" }],
  },
  {
    title: "Commit latency",
    format: latency,
    scale: logarithmic,
    series: [
      { label: "p50", key: "p50_micros" },
      { label: "p99", key: "p99_micros" },
      { label: "stalled", key: "stalled" },
    ],
  },
];
const STAGE_CHART = {
  title: "Stages of a write",
  format: latency,
  scale: logarithmic,
  series: STAGES.map(([label], key) => ({ label: label.toLowerCase(), key })),
};

export const needs = (_, id) => [`broker-history/${id}`];

export function view(state, id) {
  const { cluster } = state;
  const broker = cluster.brokers.find((it) => it.id === id);
  if (!broker) return empty("There is no such broker.");
  const isAboutIt = (entry) => entry.brokers.includes(id);
  return [
    summary(broker),
    answered(state, `broker-history/${id}`, (seconds) => charts(state, seconds)),
    card({ title: "Disks" }, disks(broker)),
    card({ title: "Event log" }, eventList(cluster.events.filter(isAboutIt), cluster.now)),
  ];
}

function charts(state, seconds) {
  const history = seconds.map((it) => ({ ...it, ...it.stage_micros, stalled: it.stall_micros || null }));
  const draw = (shape) => chart({ ...state, cluster: { ...state.cluster, history } }, shape);
  return [h("div.pair", CHARTS.map(draw)), draw(STAGE_CHART)];
}

function summary({ id, tone, words, draining, address, rack, replicas, leaders, stats }) {
  const facts = [capital(words), draining && "draining", address, rack].filter(Boolean);
  const latest = (key, format) => (stats?.latest ? format(stats.latest[key]) : "–");
  return h(
    "section.summary",
    h("div.verdict", { class: tone }, h("h1", `Broker ${id}`), h("p", facts.join(" · "))),
    stat("Leaders", number(leaders), `of ${number(replicas)} replicas`),
    stat("Records a second", latest("records_in", compact)),
    stat("In", latest("bytes_in", rate)),
    stat("Commit p99", latest("p99_micros", latency)),
    stat("Connections", stats ? number(stats.connections) : "–"),
  );
}

function disks(broker) {
  return table(
    broker.disks,
    ["Path", (disk) => h("b", disk.path)],
    ["State", (disk) => [badge(disk.tone, disk.words), disk.draining && badge("move", "draining")]],
    ["Replicas", (disk) => number(disk.replicas), "number"],
    ["Data", (disk) => bytes(disk.log_bytes), "number"],
    ["Space used", (disk) => bar(disk.used, disk.used > 0.85 ? "warn" : "good"), "wide"],
    ["Free", (disk) => bytes(disk.free_bytes), "number"],
    ["Fsync time", (disk) => latency(disk.fsync_micros), "number"],
  );
}
