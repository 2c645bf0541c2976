// One broker, and each of its disks.

import { h } from "../dom.js";
import { bytes, capital, compact, latency, number, rate } from "../format.js";
import { badge, bar, card, empty, stat, table } from "../parts/common.js";
import { eventList } from "../parts/event-list.js";

export function view({ cluster }, id) {
  const broker = cluster.brokers.find((it) => it.id === id);
  if (!broker) return empty("There is no such broker.");
  const isAboutIt = (entry) => entry.brokers.includes(id);
  return [
    summary(broker),
    card({ title: "Disks" }, disks(broker)),
    card({ title: "Event log" }, eventList(cluster.events.filter(isAboutIt), cluster.now)),
  ];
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
