// Each mirror, and how far it is behind its source.

import { h } from "../dom.js";
import { duration, groupBy, most, number, sum } from "../format.js";
import { answered, badge, card, empty, table } from "../parts/common.js";

export const needs = () => ["mirror-lags"];

export function view(state) {
  const list = ({ shares, silent }) => [
    mirrorTable(groupBy(shares, (it) => it.name).map(total)),
    silent.length > 0 &&
      h("p.more", `The lag may be greater: no answer from broker ${silent.join(", ")}.`),
  ];
  return card({ title: "Mirrors", name: "mirrors" }, answered(state, "mirror-lags", list));
}

/** Each broker reports the lag of the partitions that it leads. */
function total([name, shares]) {
  const counts = ["records", "measured", "unmeasured", "halted", "uncompared"];
  return {
    name,
    state: shares[0].state,
    complaints: shares[0].complaints ?? [],
    seconds: most(shares, (it) => it.lag.seconds),
    ...Object.fromEntries(counts.map((key) => [key, sum(shares, (it) => it.lag[key])])),
  };
}

function mirrorTable(mirrors) {
  if (mirrors.length === 0) return empty("No mirror is copying. Try: hawser mirror create --help");
  const remarks = ({ complaints, unmeasured, uncompared }) => [
    complaints.length > 0 && badge("bad", "in trouble"),
    unmeasured > 0 && badge("warn", `${number(unmeasured)} not measured`),
    uncompared > 0 && badge("idle", `${number(uncompared)} to be compared`),
    complaints.map((it) => h("p.complaint", `${it}: see hawser mirror status`)),
  ];
  const ifMeasured = (show) => (it) => {
    const isKnown = it.unmeasured + it.halted + it.complaints.length === 0;
    if (isKnown) return it.measured > 0 ? show(it) : "–";
    return it.records > 0 ? `at least ${show(it)}` : "unknown";
  };
  const tone = (it) => (it.state === "running" && it.complaints.length === 0 ? "good" : "idle");
  return table(
    mirrors,
    ["Mirror", (it) => h("b", it.name)],
    ["State", (it) => [badge(tone(it), it.state), remarks(it)]],
    ["Partitions", (it) => number(it.measured + it.unmeasured), "number"],
    ["Lag in records", ifMeasured((it) => number(it.records)), "number"],
    ["Lag in time", ifMeasured((it) => duration(it.seconds)), "number"],
  );
}
