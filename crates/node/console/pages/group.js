// One consumer group: its lag in each topic and partition, the causes of that, and which member reads what.

import { h } from "../dom.js";
import { most, number, sum } from "../format.js";
import { answered, card, empty, stat, table } from "../parts/common.js";
import { age, isHeldUp, obstructions, partitionTable, rebalances } from "../parts/lag-causes.js";
import { groupTable, standing, whatIsMissing } from "./groups.js";

const find = (state, name) => state.answers.groups?.groups.find((it) => it.group === name);
const membersPath = ({ coordinator, group }) =>
  `members/${coordinator}/of-${encodeURIComponent(group)}`;
const lagPath = ({ coordinator, group }) =>
  `group-lag/${coordinator}/of-${encodeURIComponent(group)}`;
const partitionsOf = (state, group) => state.answers[lagPath(group)]?.partitions ?? [];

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
  if (!group) return ["groups"];
  const transactions = partitionsOf(state, group).some(isHeldUp) ? ["transactions"] : [];
  return ["groups", membersPath(group), lagPath(group), ...transactions];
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
  const times = group.topics.map((it) => it.lag_ms).filter((it) => it != null);
  const deliveries = group.topics.map((it) => it.deliveries).filter(Boolean);
  const obstacle = deliveries.find((it) => it.obstacle)?.obstacle;
  const held = obstructions(partitionsOf(state, group), state.answers.transactions?.oldest ?? []);
  const rows = (details) => partitionTable(details, state.answers[membersPath(group)] ?? []);
  return [
    h(
      "section.summary",
      h("div.verdict", { class: doubt || obstacle ? "warn" : tone }, h("h1", name), h("p", words, doubt, obstacle && `; ${obstacle}`)),
      stat("Members", number(group.members)),
      stat("Lag", ...total),
      stat("Oldest unread", age(times.length > 0 ? most(times, (it) => it) : null)),
      group.kind === "share" && stat("In flight", number(sum(deliveries, (it) => it.in_flight))),
      stat("Coordinator", `broker ${group.coordinator}`),
    ),
    held.length > 0 && card({ title: "Open transactions ahead", name: "transactions" }, held),
    card({ title: "Lag", name: "lag" }, groupTable([group])),
    card({ title: "Rebalances", name: "rebalances" }, answered(state, lagPath(group), rebalances)),
    card({ title: "Partitions", name: "partitions" }, answered(state, lagPath(group), rows)),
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
