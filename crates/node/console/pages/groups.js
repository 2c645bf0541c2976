// Consumer groups, and how far each is behind in each topic, the furthest first.

import { h } from "../dom.js";
import { most, number } from "../format.js";
import { badge, bar, card, empty, filterBox, matches, table } from "../parts/common.js";
import { age } from "../parts/lag-causes.js";

const MAX_ROWS = 500;

export const needs = () => ["groups"];

export function view(state) {
  const groups = state.answers.groups?.groups;
  const chosen = groups?.filter(({ group }) => matches(group, state.filter));
  return card(
    { title: "Consumer groups", aside: filterBox(state, "Find a group"), name: "groups" },
    groupTable(chosen),
    groups && h("p.more", whatIsMissing(state)),
  );
}

/** Why the list of groups may not have them all, if it may not. */
export function whatIsMissing({ answers, cluster }) {
  const { silent, unloaded, left_out: leftOut } = answers.groups;
  const unlisted = cluster.totals.topics > cluster.topics.length ? cluster.totals : {};
  const log = cluster.topics.find((it) => it.name === "__consumer_offsets") ?? unlisted;
  if (silent.length > 0) return `Groups may be missing: no answer from broker ${silent.join(", ")}.`;
  if (log.offline + log.under_min_isr > 0)
    return "Groups may be missing: some have no coordinator while partitions are unavailable.";
  if (unloaded?.length > 0) return "Groups may be missing: their coordinator has not loaded them yet.";
  if (leftOut > 0) return `${leftOut} more groups do not fit here. "hawser group list" shows them all.`;
}

/** With `brief`, only so many rows, and the main columns. */
export function groupTable(groups, brief) {
  if (!groups?.length) return empty(groups ? "No groups to show." : "");
  const rowsOf = (it) => (it.topics.length ? it.topics : [{}]).map((lag) => ({ ...it, ...lag }));
  const all = groups.flatMap(rowsOf).sort((a, b) => (b.records ?? 0) - (a.records ?? 0));
  const rows = all.slice(0, brief ?? MAX_ROWS);
  const top = most(rows, (row) => row.records ?? 0);
  const figure = (key) => (row) => (row[key] == null ? "–" : number(row[key]));
  const lag = (row) => [
    row.unmeasured > 0 && badge("warn", `${row.unmeasured} not measured`),
    row.expired > 0 && badge("bad", `${number(row.expired)} expired unread`),
    row.deliveries?.obstacle && badge("bad", `${number(row.deliveries.waiting_letters)} dead letters wait`),
    row.unmeasured >= row.partitions ? "unknown" : figure("records")(row),
  ];
  const [before, after] = [
    [
      ["State", (row) => [badge(...standing(row)), row.kind === "share" && badge("move", "share")]],
      ["Members", figure("members"), "number"],
      ["Partitions", figure("partitions"), "number"],
      ["Max partition lag", figure("worst_records"), "number"],
    ],
    [
      ["Oldest unread", (row) => age(row.lag_ms), "number"],
      ["", (row) => bar(row.records / top, "move"), "wide"],
    ],
  ].map((columns) => (brief ? [] : columns));
  const names = [
    ["Group", ({ group }) => h("a.name", { href: `#/group/${encodeURIComponent(group)}` }, group)],
    ["Topic", (row) => row.topic ?? "–"],
  ];
  return [
    table(rows, ...names, ...before, ["Lag", lag, "number"], ...after),
    !brief &&
      all.length > rows.length &&
      h("p.more", `and ${number(all.length - rows.length)} more`),
  ];
}

/** A tone, and words for it. */
export function standing({ state }) {
  if (state === "Empty") return ["idle", "no members"];
  return state === "Stable" ? ["good", "stable"] : ["warn", "rebalancing"];
}
