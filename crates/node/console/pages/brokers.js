// @ts-check
// The brokers side by side, with where the time of their writes has gone in the last minute.

import { h } from "../dom.js";
import { compact, latency, most, sum } from "../format.js";
import { answered, badge, card, table } from "../parts/common.js";

/**
 * @typedef {object} Period
 * @property {number} records_in
 * @property {number | null} p99_micros
 * @property {(number | null)[]} stage_micros
 * @property {number} stall_micros
 */
/** @typedef {{ id: number, tone: string, words: string }} Broker */
/** @typedef {Broker & { period?: Period }} Row */

/** In the order in which a write passes them, each with what a long one means. */
export const STAGES = [
  ["Admission", "holds writes back, since it is overloaded"],
  ["Append", "has a thread that is too busy to take writes"],
  ["Own fsync", "has a slow disk"],
  ["Followers", "waits for another broker's disk, process or link"],
  ["Answer", "is slow to send its answers"],
];
const FOLLOWERS = 3;
const MUCH_LONGER = 3;
const MARGIN_MICROS = 5000;
/** Of the minute. */
const NOTABLE_STALL_MICROS = 500_000;
const MOST_FINDINGS = 5;

export const needs = () => ["writes"];

/** @param {{ cluster: { brokers: Broker[] }, answers: object, refusals: object }} state */
export function view(state) {
  /** @param {Record<number, Period>} periods */
  const compare = (periods) => {
    const rows = state.cluster.brokers.map((it) => ({ ...it, period: periods[it.id] }));
    const usual = STAGES.map((_, stage) => lowerMedian(rows.map((row) => mean(row, stage))));
    /** @type {(row: Row, stage: number) => boolean} */
    const standsOut = (row, stage) =>
      (mean(row, stage) ?? 0) > Math.max(MUCH_LONGER * usual[stage], usual[stage] + MARGIN_MICROS);
    return [findings(rows, standsOut), brokerTable(rows, standsOut)];
  };
  const title = "Where the time of a write goes";
  const head = { title, aside: "means over the last minute", name: "writes" };
  return card(head, answered(state, "writes", compare));
}

/** @type {(row: Row, stage: number) => number | null} */
const mean = (row, stage) => row.period?.stage_micros[stage] ?? null;

/** @param {Row} row */
const total = (row) => sum(row.period?.stage_micros ?? [], (/** @type {number | null} */ it) => it ?? 0);

/** @param {Row} row */
const stalls = (row) => (row.period?.stall_micros ?? 0) > NOTABLE_STALL_MICROS;

/** @param {(number | null)[]} values */
function lowerMedian(values) {
  const known = values.filter((it) => it != null).sort((a, b) => a - b);
  return known[(known.length - 1) >> 1] ?? 0;
}

/**
 * A broker that waits for its followers is a victim, so it is named only if no other is.
 * @param {Row[]} rows
 * @param {(row: Row, stage: number) => boolean} standsOut
 */
function findings(rows, standsOut) {
  /** @param {number} stage */
  const slowIn = (stage) =>
    rows
      .filter((row) => standsOut(row, stage))
      .map((row) => `Broker ${row.id} ${STAGES[stage][1]}: ${latency(mean(row, stage))} a write.`);
  const causes = [
    ...rows
      .filter(stalls)
      .map((row) => `Broker ${row.id} was paused or short of CPU for ${latency(row.period?.stall_micros)}.`),
    ...STAGES.flatMap((_, stage) => (stage === FOLLOWERS ? [] : slowIn(stage))),
  ];
  const found = causes.length > 0 ? causes : slowIn(FOLLOWERS);
  return found.slice(0, MOST_FINDINGS).map((words) => h("p.finding", words));
}

/**
 * @param {Row[]} rows
 * @param {(row: Row, stage: number) => boolean} standsOut
 */
function brokerTable(rows, standsOut) {
  const longest = most(rows, total);
  /** @type {(isMarked: boolean, micros: number | null | undefined) => unknown} */
  const time = (isMarked, micros) => (isMarked ? badge("warn", latency(micros)) : latency(micros));
  /** @param {Row} row */
  const name = (row) => [
    h("a.name", { href: `#/broker/${row.id}` }, row.id),
    " ",
    !row.period && badge("bad", row.tone === "good" ? "no answer" : row.words),
  ];
  /** @param {Row} row */
  const stack = (row) => {
    const width = (/** @type {number} */ stage) => (100 * (mean(row, stage) ?? 0)) / (longest || 1);
    const parts = STAGES.map(([title], stage) =>
      h(`i.series-${stage}`, { title, style: `width:${width(stage).toFixed(1)}%` }),
    );
    return h("span.bar.stack", parts);
  };
  const stages = STAGES.map(([title], stage) => [
    h(`span.key.series-${stage}`, title),
    (/** @type {Row} */ it) => time(standsOut(it, stage), mean(it, stage)),
    "number",
  ]);
  return table(
    rows,
    ["Broker", name],
    ["Records/s", (/** @type {Row} */ it) => (it.period ? compact(it.period.records_in) : "–"), "number"],
    ["Commit p99", (/** @type {Row} */ it) => latency(it.period?.p99_micros), "number"],
    ...stages,
    ["Stalled", (/** @type {Row} */ it) => time(stalls(it), it.period?.stall_micros), "number"],
    ["", stack, "wide"],
  );
}
