// One consumer group: its lag in each topic, and which member reads what.

import { h } from "../dom.js";
import { number, sum } from "../format.js";
import { answered, card, empty, stat, table } from "../parts/common.js";
import { groupTable, standing, whatIsMissing } from "./groups.js";

const find = (state, name) => state.answers.groups?.groups.find((it) => it.group === name);
const membersPath = ({ coordinator, group }) =>
  `members/${coordinator}/of-${encodeURIComponent(group)}`;

/** A name that was typed into the address may have a bare percent sign. */
export function parse(word) {
  try {
    return decodeURIComponent(word);
  } catch {
    return word;
  }
}

export function needs(state, name) {
  const group = find(state, name);
  return group ? ["groups", membersPath(group)] : ["groups"];
}

export function view(state, name) {
  const group = find(state, name);
  const absence = () => empty(whatIsMissing(state) ?? "There is no such group.");
  if (!group) return answered(state, "groups", absence);
  const [tone, words] = standing(group);
  const isMeasured = group.topics.every((it) => it.unmeasured === 0);
  const lag = sum(group.topics, (it) => it.records);
  const total = isMeasured || lag > 0 ? [number(lag), !isMeasured && "or more"] : ["unknown"];
  const doubt = !isMeasured && "; some partitions have no committed offset, or no leader";
  return [
    h(
      "section.summary",
      h("div.verdict", { class: doubt ? "warn" : tone }, h("h1", name), h("p", words, doubt)),
      stat("Members", number(group.members)),
      stat("Lag", ...total),
      stat("Coordinator", `broker ${group.coordinator}`),
    ),
    card({ title: "Lag", name: "lag" }, groupTable([group])),
    card({ title: "Members", name: "members" }, answered(state, membersPath(group), memberTable)),
  ];
}

function memberTable(members) {
  if (members.length === 0) return empty("No consumer has joined.");
  const assigned = ({ partitions }) =>
    Object.entries(partitions).map(([topic, indexes]) => h("div", `${topic}: ${indexes.join(", ")}`));
  return table(
    members,
    ["Client id", (it) => h("b", it.client_id), "text"],
    ["Address", (it) => it.host],
    ["Partitions", assigned, "text"],
    ["Member id", (it) => it.id, "text"],
  );
}
