// One topic: where the replicas of each partition are, a page at a time.

import { placeKey } from "../cluster.js";
import { h } from "../dom.js";
import { bytes, number, rate } from "../format.js";
import { answered, card, empty, stat, table } from "../parts/common.js";
import { moves } from "../parts/moves.js";
import { usageTable } from "../parts/usage.js";
import { groupTable, whatIsMissing } from "./groups.js";
import { lookUp, movement, trouble } from "./topics.js";

/** The partitions on one page, which is as many as the controller returns at once. */
const PAGE = 100;
const REPLICA_STATES = {
  InSync: ["good", "in sync"],
  Eligible: ["warn", "out of the ISR, eligible to lead"],
  Doubtful: ["warn", "to be compared after an unclean restart"],
  Behind: ["idle", "out of the ISR"],
};

function paths({ brokers }, { id, name }, first) {
  const broker = brokers.find((it) => it.stats) ?? brokers[0];
  return [`partitions/${id}/${first}`, `topic-usage/${name}`, `configs/${broker.id}/${name}`];
}

const mirrorPaths = ({ cluster }) => (cluster.troubled_mirrors.length > 0 ? ["mirror-lags"] : []);

export function needs(state, id, first = 0) {
  const { topic, paths: own } = lookUp(state, id);
  return topic ? [...own, ...paths(state.cluster, topic, first), "groups", ...mirrorPaths(state)] : own;
}

export function view(state, id, first = 0) {
  const { places } = state.cluster;
  const { topic, absence } = lookUp(state, id);
  if (!topic) return absence();
  const listedMoves = state.cluster.moves.filter(({ plan }) => plan.topic === topic.name);
  const turn = (to, words) =>
    to >= 0 && to < topic.partitions && h("a", { href: `#/topic/${id}/${to}` }, words);
  const replicas = (leads) => (partition) =>
    partition.replicas.filter((it) => it.leads === leads).map((it) => chip(it, places));
  const [page, usage, configs] = paths(state.cluster, topic, first);
  const offset = (end) => (it) => (it.offsets ? number(it.offsets[end]) : "–");
  const partitions = table(
    state.answers[page] ?? [],
    ["Partition", (it) => h("b", it.index)],
    ["Leader", replicas(true)],
    ["Followers", replicas(false)],
    ["Start offset", offset(0), "number"],
    ["End offset", offset(1), "number"],
    ["Size", (it) => bytes(it.bytes), "number"],
    ["", (it) => h("a.name", { href: `#/records/${id}/${it.index}` }, "Messages"), "number"],
  );
  const aside = [turn(first - PAGE, "Previous"), turn(first + PAGE, "Next")];
  const clients = answered(state, usage, (it) => usageTable(it, "clients", { isOfTopic: true }));
  const groups = answered(state, "groups", (report) => [
    readers(report.groups, topic.name),
    h("p.more", whatIsMissing(state)),
  ]);
  return [
    summary(topic, state.answers[usage], mirrorTrouble(state, topic)),
    listedMoves.length > 0 && moves({ moves: listedMoves, totals: topic, places }),
    h(
      "div.pair",
      card({ title: "Busiest clients", name: "clients" }, clients),
      card({ title: "Groups", name: "groups" }, groups),
    ),
    card({ title: "Partitions", aside, name: "partitions" }, partitions),
    card({ title: "Configs", name: "configs" }, answered(state, configs, configList)),
  ];
}

function readers(groups, name) {
  const narrow = (it) => ({ ...it, topics: it.topics.filter(({ topic }) => topic === name) });
  return groupTable(
    groups.map(narrow).filter((it) => it.topics.length > 0),
    10,
  );
}

function configList(configs) {
  const item = ({ name, value, is_set }) =>
    h("div.row", h("span.label", name, is_set && h("span.tag", "set")), h(is_set ? "b" : "span", value));
  return h("div.columns", configs.toSorted((a, b) => b.is_set - a.is_set).map(item));
}

function mirrorTrouble(state, { name }) {
  const shares = mirrorPaths(state).flatMap((it) => state.answers[it]?.shares ?? []);
  const mirror = shares.find((it) => Object.hasOwn(it.topics ?? {}, name));
  return mirror && ["bad", `Mirror ${mirror.name}: ${mirror.topics[name]}`];
}

function summary(topic, usage, ofMirror) {
  const { name, partitions, replicas, bytes: size } = topic;
  const traffic = (way) => (usage ? rate((usage.topics[0]?.[way] ?? 0) / usage.seconds) : "–");
  const [tone, words] =
    trouble(topic) ?? ofMirror ?? movement(topic) ?? ["good", "Every replica is in sync"];
  return h(
    "section.summary",
    h("div.verdict", { class: tone }, h("h1", name), h("p", words)),
    stat("Partitions", number(partitions)),
    stat("Replication factor", replicas),
    stat("Size", bytes(size)),
    stat("In", traffic("bytes_in")),
    stat("Out", traffic("bytes_out")),
  );
}

function chip({ place, state }, places) {
  const [tone, words] = REPLICA_STATES[state];
  const where = `broker ${place.broker} · ${places.get(placeKey(place))?.name ?? "a lost disk"}`;
  const label = state === "InSync" ? where : `${where} · ${words}`;
  return h("a.chip", { href: `#/broker/${place.broker}`, class: tone }, label);
}
