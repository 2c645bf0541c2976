// The first page: the cluster's health, its traffic, its brokers, and the repairs in progress.

import { h } from "../dom.js";
import { bytes, compact, latency, number, rate, sum } from "../format.js";
import { chart, linear, logarithmic } from "../parts/chart.js";
import { card, stat } from "../parts/common.js";
import { underReplicated } from "../parts/under-replicated.js";
import { eventList } from "../parts/event-list.js";
import { isSmall, map } from "../parts/map.js";
import { moves } from "../parts/moves.js";
import { groupTable, whatIsMissing } from "./groups.js";
import { topicTable } from "./topics.js";

const ROWS = 4;
const EVENTS = 20;
const CHARTS = [
  {
    title: "Records",
    format: compact,
    scale: linear,
    series: [{ label: "a second", key: "records_in" }],
  },
  {
    title: "Traffic",
    format: rate,
    scale: linear,
    series: [
      { label: "in", key: "bytes_in" },
      { label: "out", key: "bytes_out" },
    ],
  },
  {
    title: "Commit latency",
    format: latency,
    scale: logarithmic,
    series: [
      { label: "p50", key: "p50_micros" },
      { label: "p99", key: "p99_micros" },
    ],
  },
];

/** Computing lag queries every leader, so in a large cluster only the Groups page shows it. */
export const needs = ({ cluster }) => (cluster?.brokers && isSmall(cluster) ? ["groups"] : []);

export function view(state) {
  const { cluster } = state;
  const all = (page) => h("a", { href: `#/${page}` }, "See all");
  const events = card(
    { title: "Event log", aside: all("events"), name: "events" },
    eventList(cluster.events.slice(-EVENTS), cluster.now),
  );
  const topics = cluster.topics.filter((topic) => !topic.name.startsWith("__")).slice(0, ROWS);
  const lists = isSmall(cluster) && [
    card({ title: "Topics", aside: all("topics") }, topicTable(topics, true)),
    card(
      { title: "Groups", aside: all("groups") },
      groupTable(state.answers.groups?.groups, ROWS),
      state.answers.groups && h("p.more", whatIsMissing(state)),
    ),
  ];
  return [
    summary(cluster),
    h(
      "div.charts",
      CHARTS.map((shape) => chart(state, shape)),
    ),
    h(
      "div.split",
      h("div.column", map(state), lists && h("div.pair", lists)),
      h("div.side.column", moves(cluster), underReplicated(cluster), events),
    ),
  ];
}

function summary({ verdict, brokers, disks, totals }) {
  const working = (label, items) => {
    const good = sum(items, (item) => item.tone === "good");
    return stat(label, number(good), good < items.length && `of ${number(items.length)}`);
  };
  return h(
    "section.summary",
    h("div.verdict", { class: verdict.tone }, h("h1", verdict.title), h("p", verdict.words)),
    working("Brokers", brokers),
    working("Disks", disks),
    stat("Partitions", number(totals.partitions)),
    stat("Stored", bytes(sum(disks, (disk) => disk.log_bytes))),
    stat("Connections", number(sum(brokers, (broker) => broker.stats?.connections ?? 0))),
  );
}
