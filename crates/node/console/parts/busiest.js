// @ts-check
// Where the load lies: the busiest brokers and partitions, over about the last minute.

import { h } from "../dom.js";
import { compact, most, rate } from "../format.js";
import { badge, bar, card, empty, table } from "./common.js";

/** @typedef {{ batches: number, bytes_in: number, bytes_out: number }} Traffic */
/** @typedef {Traffic & { broker: number, written: number, busiest_disk: number }} BrokerLoad */
/** @typedef {Traffic & { topic: string, partition: number, leader: number | null, is_too_hot: boolean }} PartitionLoad */

const ROWS = 10;

/** @param {Traffic} load */
const moved = (load) => load.bytes_in + load.bytes_out;

/** @param {Traffic[]} rows */
const trafficColumns = (rows) => [
  ["In", (/** @type {Traffic} */ it) => rate(it.bytes_in), "number"],
  ["Out", (/** @type {Traffic} */ it) => rate(it.bytes_out), "number"],
  ["Batches", (/** @type {Traffic} */ it) => `${compact(it.batches)}/s`, "number"],
  ["", (/** @type {Traffic} */ it) => bar(moved(it) / most(rows, moved), "move"), "wide"],
];

/** @param {BrokerLoad[]} brokers */
function brokerTable(brokers) {
  const rows = [...brokers].sort((a, b) => moved(b) - moved(a)).slice(0, ROWS);
  return table(
    rows,
    ["Broker", (/** @type {BrokerLoad} */ it) => h("b", it.broker)],
    ["All replicas", (/** @type {BrokerLoad} */ it) => rate(it.written), "number"],
    ["Busiest disk", (/** @type {BrokerLoad} */ it) => rate(it.busiest_disk), "number"],
    ...trafficColumns(rows),
  );
}

/** @param {PartitionLoad[]} partitions */
function partitionTable(partitions) {
  const rows = partitions.slice(0, ROWS);
  /** @param {PartitionLoad} it */
  const name = (it) => [
    h("b", `${it.topic}-${it.partition} `),
    it.is_too_hot && badge("warn", "more than a broker's share"),
  ];
  return table(
    rows,
    ["Partition", name, "text"],
    ["Leader", (/** @type {PartitionLoad} */ it) => it.leader ?? "none"],
    ...trafficColumns(rows),
  );
}

/** @param {{ brokers: BrokerLoad[], partitions: PartitionLoad[] } | null} busiest */
export function busiestCards(busiest) {
  const why = busiest ? "No traffic in the last minute." : "The controllers have not said.";
  const known = busiest && busiest.partitions.length > 0 ? busiest : null;
  return h(
    "div.pair",
    card(
      { title: "Busiest brokers", name: "busiest-brokers" },
      known ? brokerTable(known.brokers) : empty(why),
    ),
    card(
      { title: "Busiest partitions", name: "busiest-partitions" },
      known ? partitionTable(known.partitions) : empty(why),
    ),
  );
}
