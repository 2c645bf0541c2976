// @ts-check
// One committed record, with its key, value and headers in full.

import { h } from "../dom.js";
import { answered, card, empty } from "../parts/common.js";
import { field, headers, locatePartition, time } from "./records.js";

/** @type {(state: any, id: number, index: number, offset: number) => string[]} */
export const needs = (state, id, index, offset) => {
  const { paths, address } = locatePartition(state, id, index);
  return address ? [...paths, `record/${address}/${offset}`] : paths;
};

/** @type {(state: any, id: number, index: number, offset: number) => unknown} */
export const view = (state, id, index, offset) => {
  const { topic, address, absence } = locatePartition(state, id, index);
  if (!address) return absence?.();
  const back = h("a", { href: `#/records/${id}/${index}/${offset}` }, `${topic.name}-${index}`);
  /** @param {{ records: any[] }} answer */
  const show = ({ records: [record] }) => {
    if (!record) return empty("No committed message is here.");
    const title = h("div.verdict.good", h("h1", back, ` at ${offset}`), h("p", time(record)));
    return [
      h("section.summary", title),
      card({ title: "Key", name: "key" }, h("div.data", field(record.key))),
      card({ title: "Value", name: "value" }, h("div.data", field(record.value))),
      card({ title: "Headers", name: "headers" }, h("div.data", headers(record))),
    ];
  };
  return answered(state, `record/${address}/${offset}`, show);
};
