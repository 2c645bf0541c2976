// Every topic, the largest first. The controller is asked for those that its overview leaves out.

import { h } from "../dom.js";
import { bytes, count, number, rate } from "../format.js";
import { answered, badge, card, empty, filterBox, matches, table } from "../parts/common.js";

const isListWhole = ({ cluster }) => !(cluster?.totals?.topics > cluster?.topics?.length);

const searchPath = (state) =>
  state.filter && !isListWhole(state) && `topics/with-${encodeURIComponent(state.filter)}`;

export const needs = (state) => [searchPath(state)].filter(Boolean);

export function view(state) {
  const { topics, totals } = state.cluster;
  const listed = {
    topics: topics.filter((topic) => matches(topic.name, state.filter)),
    left_out: totals.topics - topics.length,
  };
  const list = (found) => [
    topicTable(found.topics),
    found.left_out > 0 && h("p.more", `and ${number(found.left_out)} more, which a search finds`),
  ];
  return card(
    { title: "Topics", aside: filterBox(state, "Find a topic"), name: "topics" },
    searchPath(state) ? answered(state, searchPath(state), list) : list(listed),
  );
}

/** The topic if it is known, the paths that keep it known, and what to show while it is not. */
export function lookUp(state, id) {
  const path = `topic/${id}`;
  const absence = () => empty("There is no such topic.");
  const listed = state.cluster?.topics?.find((it) => it.id === id);
  if (isListWhole(state) || !Number.isInteger(id)) return { topic: listed, paths: [], absence };
  const topic = listed ?? state.answers[path]?.topics[0];
  return { topic, paths: [path], absence: () => answered(state, path, absence) };
}

/** A tone and words for what is wrong with a topic's partitions, the worst first, if anything is. */
export function trouble({ offline, under_min_isr, under_replicated }) {
  const found = [
    [offline, "offline"],
    [under_min_isr, "under min ISR"],
    [under_replicated - offline - under_min_isr, "under-replicated"],
  ].filter(([count]) => count > 0);
  const words = found.map(([count, what]) => `${number(count)} ${what}`).join(", ");
  return words ? [offline + under_min_isr > 0 ? "bad" : "warn", words] : null;
}

export const movement = ({ moving }) =>
  moving > 0 ? ["move", `${count(moving, "partition")} moving`] : null;

export function topicTable(topics, isBrief) {
  if (topics.length === 0)
    return empty(isBrief ? "None yet. Try: hawser topic create scans" : "No topics.");
  const name = (topic) => h("a.name", { href: `#/topic/${topic.id}/0` }, topic.name);
  const details = [
    ["State", (topic) => badge(...(trouble(topic) ?? movement(topic) ?? ["good", "in sync"]))],
    ["Cleanup policy", (topic) => (topic.compacted ? "compact" : "delete")],
    ["Replication factor", (topic) => topic.replicas, "number"],
  ];
  return table(
    topics,
    ["Topic", name],
    ...(isBrief ? [] : details),
    ["Partitions", (topic) => number(topic.partitions), "number"],
    ["Size", (topic) => bytes(topic.bytes), "number"],
    ["Writes", (topic) => rate(topic.bytes_per_second), "number"],
  );
}
