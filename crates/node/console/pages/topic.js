// One topic: where the copies of each partition are, a page at a time.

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
  const copies = (leads) => (it) =>
    it.copies.filter((copy) => copy.leads === leads).map((copy) => chip(copy, places));
  const partitions = table(
    state.answers[needs(state, id, first)[0]] ?? [],
    ["Partition", (it) => h("b", it.index)],
    ["Leader", copies(true)],
    ["Followers", copies(false)],
    ["Size", (it) => bytes(it.bytes), "number"],
  );
  const aside = [turn(first - PAGE, "Previous"), turn(first + PAGE, "Next")];
  return [summary(topic), card({ title: "Partitions", aside, name: "partitions" }, partitions)];
}

function summary({ name, endangered, partitions, copies, bytes: size, bytes_per_second }) {
  const words = endangered ? `${number(endangered)} short of a copy` : "Every copy is in sync";
  return h(
    "section.summary",
    h("div.verdict", { class: endangered ? "warn" : "good" }, h("h1", name), h("p", words)),
    stat("Partitions", number(partitions)),
    stat("Copies of each", copies),
    stat("Size", bytes(size)),
    stat("Writes", rate(bytes_per_second)),
  );
}

function chip({ place, standing }, places) {
  const [tone, words] = STANDINGS[standing];
  const where = `broker ${place.broker} · ${places.get(placeKey(place))?.name ?? "a lost disk"}`;
  const label = standing === "InSync" ? where : `${where} · ${words}`;
  return h("a.chip", { href: `#/broker/${place.broker}`, class: tone }, label);
}
