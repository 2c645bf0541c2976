// One topic: where the replicas of each partition are, a page at a time.

import { placeKey } from "../cluster.js";
import { h } from "../dom.js";
import { bytes, number, rate } from "../format.js";
import { card, empty, stat, table } from "../parts/common.js";

/** The partitions on one page, which is as many as the controller returns at once. */
const PAGE = 100;
const REPLICA_STATES = {
  InSync: ["good", "in sync"],
  Eligible: ["warn", "out of the ISR, eligible to lead"],
  Doubtful: ["warn", "to be compared after an unclean restart"],
  Behind: ["idle", "out of the ISR"],
};

export const needs = (_, id, first = 0) => [`partitions/${id}/${first}`];

export function view(state, id, first = 0) {
  const { topics, places } = state.cluster;
  const topic = topics.find((it) => it.id === id);
  if (!topic) return empty("There is no such topic.");
  const turn = (to, words) =>
    to >= 0 && to < topic.partitions && h("a", { href: `#/topic/${id}/${to}` }, words);
  const replicas = (leads) => (partition) =>
    partition.replicas.filter((it) => it.leads === leads).map((it) => chip(it, places));
  const partitions = table(
    state.answers[needs(state, id, first)[0]] ?? [],
    ["Partition", (it) => h("b", it.index)],
    ["Leader", replicas(true)],
    ["Followers", replicas(false)],
    ["Size", (it) => bytes(it.bytes), "number"],
  );
  const aside = [turn(first - PAGE, "Previous"), turn(first + PAGE, "Next")];
  return [summary(topic), card({ title: "Partitions", aside, name: "partitions" }, partitions)];
}

function summary({ name, under_replicated, partitions, replicas, bytes: size, bytes_per_second }) {
  const words = under_replicated
    ? `${number(under_replicated)} under-replicated`
    : "Every replica is in sync";
  return h(
    "section.summary",
    h("div.verdict", { class: under_replicated ? "warn" : "good" }, h("h1", name), h("p", words)),
    stat("Partitions", number(partitions)),
    stat("Replication factor", replicas),
    stat("Size", bytes(size)),
    stat("Writes", rate(bytes_per_second)),
  );
}

function chip({ place, state }, places) {
  const [tone, words] = REPLICA_STATES[state];
  const where = `broker ${place.broker} · ${places.get(placeKey(place))?.name ?? "a lost disk"}`;
  const label = state === "InSync" ? where : `${where} · ${words}`;
  return h("a.chip", { href: `#/broker/${place.broker}`, class: tone }, label);
}
