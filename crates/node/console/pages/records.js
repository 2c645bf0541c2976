// A page of one partition's committed records: from an offset, or before one that has a minus sign.
// Without an offset it follows the newest.

import { h } from "../dom.js";
import { number } from "../format.js";
import { answered, card, empty, stat, table } from "../parts/common.js";

/** As many as a broker returns at once. */
const PAGE = 20;

function locate(state, id, index, from) {
  const topic = state.cluster?.topics?.find((it) => it.id === id);
  const partition = state.answers[`partitions/${id}/${index}`]?.[0];
  if (!topic || !partition?.offsets) return { topic };
  const [start, end] = partition.offsets;
  const offset = Math.max(start, Math.min(end, Math.abs(from ?? end)));
  const page = from >= 0 ? offset : `${Math.max(start, offset - PAGE)}?before=${offset}`;
  const { broker } = partition.replicas.find((it) => it.leads).place;
  return { topic, start, end, path: `records/${broker}/${topic.name}/${index}/${page}` };
}

export function needs(state, id, index, from) {
  return [`partitions/${id}/${index}`, locate(state, id, index, from).path].filter(Boolean);
}

export function view(state, id, index, from) {
  const { topic, start, end, path } = locate(state, id, index, from);
  if (!topic) return empty("There is no such topic.");
  if (!(index >= 0 && index < topic.partitions)) return empty("There is no such partition.");
  if (!path)
    return answered(state, `partitions/${id}/${index}`, () => empty("No leader answers for it."));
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
  const name = h("h1", h("a", { href: `#/topic/${id}/0` }, topic.name), `-${index}`);
  return [
    h(
      "section.summary",
      h("div.verdict.good", name, h("p", "Open and aborted transactions are not shown")),
      stat("Start offset", number(start)),
      stat("End offset", number(end)),
    ),
    card({ title: "Messages", aside, name: "records" }, answered(state, path, recordTable)),
  ];
}

function recordTable({ records, open_at: openAt }) {
  const held =
    openAt != null && `The open transaction at offset ${openAt} holds back all that follows it.`;
  if (records.length === 0) return empty(held || "No committed message is here.");
  const more = (count) => count > 0 && h("div.label", `and ${number(count)} more`);
  const field = (text) => text ?? h("span.label", "null");
  const header = ([name, value]) => h("div", name, "=", field(value));
  const time = ({ timestamp }) => new Date(timestamp).toJSON() ?? timestamp;
  const rows = table(
    records,
    ["Offset", (it) => h("b", it.offset)],
    ["Timestamp", time],
    ["Key", (it) => field(it.key), "text data"],
    ["Value", (it) => field(it.value), "text data"],
    ["Headers", (it) => [it.headers.map(header), more(it.more_headers)], "text data"],
  );
  return [rows, held && h("p.more", held)];
}
