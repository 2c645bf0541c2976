// One topic: where the replicas of each partition are, a page at a time.

import { placeKey } from "../cluster.js";
import { h } from "../dom.js";
import { bytes, number, rate } from "../format.js";
import { card, empty, stat, table } from "../parts/common.js";

/** As many as the controller gives. */
const PAGE = 100;
const STANDINGS = {
  InSync: ["good", "in sync"],
  Eligible: ["warn", "out of sync"],
  Doubtful: ["warn", "to be compared"],
  Behind: ["idle", "behind"],
};

export const needs = (_, id, first = 0) => [`partitions/${id}/${first}`];

export function view(state, id, first = 0) {
  const { topics, places } = state.cluster;
  const topic = topics.find((it) => it.id === id);
  if (!topic) return empty("There is no such topic.");
  const turn = (to, words) =>
    to >= 0 && to < topic.partitions && h("a", { href: `#/topic/${id}/${to}` }, words);
  const replicas = (leads) => (it) =>
    it.replicas.filter((replica) => replica.leads === leads).map((replica) => chip(replica, places));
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
  const words = under_replicated ? `${number(under_replicated)} short of a replica` : "Every replica is in sync";
  return h(
    "section.summary",
    h("div.verdict", { class: under_replicated ? "warn" : "good" }, h("h1", name), h("p", words)),
    stat("Partitions", number(partitions)),
    stat("Replicas of each", replicas),
    stat("Size", bytes(size)),
    stat("Writes", rate(bytes_per_second)),
  );
}

function chip({ place, state: standing }, places) {
  const [tone, words] = STANDINGS[standing];
  const where = `broker ${place.broker} · ${places.get(placeKey(place))?.name ?? "a lost disk"}`;
  const label = standing === "InSync" ? where : `${where} · ${words}`;
  return h("a.chip", { href: `#/broker/${place.broker}`, class: tone }, label);
}
