// A page of one partition's committed records: from an offset, or before one that has a minus sign.
// Without an offset it follows the newest.

import { h } from "../dom.js";
import { number } from "../format.js";
import { answered, card, empty, stat, table } from "../parts/common.js";
import { lookUp } from "./topics.js";

/** As many as a broker returns at once. */
const PAGE = 20;

/** The topic as `lookUp` finds it, and if it has a leader, the partition's offsets and address. */
export function locatePartition(state, id, index) {
  const found = lookUp(state, id);
  const path = `partitions/${id}/${index}`;
  const partition = state.answers[path]?.[0];
  const paths = [...found.paths, path];
  if (!found.topic) return { ...found, paths };
  if (!(index >= 0 && index < found.topic.partitions))
    return { paths, absence: () => empty("There is no such partition.") };
  if (!partition?.offsets)
    return { paths, absence: () => answered(state, path, () => empty("No leader answers for it.")) };
  const { broker } = partition.replicas.find((it) => it.leads).place;
  const address = `${broker}/${found.topic.name}/${index}`;
  return { topic: found.topic, paths, offsets: partition.offsets, address };
}

function locate(state, id, index, from) {
  const partition = locatePartition(state, id, index);
  if (!partition.address) return partition;
  const [start, end] = partition.offsets;
  const offset = Math.max(start, Math.min(end, Math.abs(from ?? end)));
  const page = from >= 0 ? offset : `${Math.max(start, offset - PAGE)}?before=${offset}`;
  return { ...partition, start, end, path: `records/${partition.address}/${page}` };
}

export function needs(state, id, index, from) {
  const { paths, path } = locate(state, id, index, from);
  return [...paths, path].filter(Boolean);
}

export function view(state, id, index, from) {
  const { topic, start, end, path, absence } = locate(state, id, index, from);
  if (!path) return absence();
  const here = `#/records/${id}/${index}`;
  const { first, next } = state.answers[path] ?? {};
  const onchange = ({ target }) => {
    location.hash = `${here}/${Math.floor(target.value)}`;
    // Otherwise the same offset would be no change next time.
    target.value = "";
  };
  const aside = [
    h("input", { type: "number", placeholder: "Go to offset", "aria-label": "Offset", onchange }),
    first > start && h("a", { href: `${here}/${start}` }, "Oldest"),
    first > start && h("a", { href: `${here}/-${first}` }, "Previous"),
    next > first && next < end && h("a", { href: `${here}/${next}` }, "Next"),
    from != null && h("a", { href: here }, "Newest"),
  ];
  const list = (page) => recordTable(page, `#/record/${id}/${index}`);
  const name = h("h1", h("a", { href: `#/topic/${id}/0` }, topic.name), `-${index}`);
  return [
    h(
      "section.summary",
      h("div.verdict.good", name, h("p", "Open and aborted transactions are not shown")),
      stat("Start offset", number(start)),
      stat("End offset", number(end)),
    ),
    card({ title: "Messages", aside, name: "records" }, answered(state, path, list)),
  ];
}

/** Text is a string. Any other field has parts, alternately text and escapes, and a size if it is cut. */
export function field(it) {
  if (!it?.parts) return it ?? h("span.label", "null");
  const parts = it.parts.map((part, at) => (at % 2 ? h("span.escape", part) : part));
  return [parts, it.bytes != null && h("span.label", `… (${it.bytes} bytes)`)];
}

export const headers = (record) => [
  record.headers.map(([name, value]) => h("div", field(name), "=", field(value))),
  record.more_headers > 0 && h("div.label", `and ${number(record.more_headers)} more`),
];

export const time = ({ timestamp }) => new Date(timestamp).toJSON() ?? timestamp;

function recordTable({ records, open_at: openAt }, link) {
  const held =
    openAt != null && `The open transaction at offset ${openAt} holds back all that follows it.`;
  if (records.length === 0) return empty(held || "No committed message is here.");
  const rows = table(
    records,
    ["Offset", (it) => h("a.name", { href: `${link}/${it.offset}` }, it.offset)],
    ["Timestamp", time],
    ["Key", (it) => field(it.key), "text data"],
    ["Value", (it) => field(it.value), "text data"],
    ["Headers", headers, "text data"],
  );
  return [rows, held && h("p.more", held)];
}
