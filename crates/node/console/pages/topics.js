// Every topic, the largest first.

import { h } from "../dom.js";
import { bytes, number, rate } from "../format.js";
import { badge, card, empty, filterBox, table } from "../parts/common.js";

export function view(state) {
  const { topics, totals } = state.cluster;
  const chosen = topics.filter((topic) => topic.name.includes(state.filter));
  const cut = `These are the largest ${topics.length} of ${number(totals.topics)}.`;
  return card(
    { title: "Topics", aside: filterBox(state, "Find a topic"), name: "topics" },
    topicTable(chosen),
    totals.topics > topics.length && h("p.more", `${cut} \`hawser topic list\` has them all.`),
  );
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

export function topicTable(topics, isBrief) {
  if (topics.length === 0)
    return empty(isBrief ? "None yet. Try: hawser topic create scans" : "No topics.");
  const name = (topic) => h("a.name", { href: `#/topic/${topic.id}/0` }, topic.name);
  const details = [
    ["State", (topic) => badge(...(trouble(topic) ?? ["good", "in sync"]))],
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
