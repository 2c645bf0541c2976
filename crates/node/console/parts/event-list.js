// Entries of the event log, the latest first.

import { h } from "../dom.js";
import { capital, clock, duration, shortenPaths } from "../format.js";

const TONES = { Failure: "bad", Warning: "warn", Recovery: "good", Routine: "idle" };

export function eventList(entries, now) {
  const item = ({ at, severity, title, detail }) => {
    const ago = `${duration((now - at) / 1000)} ago`;
    const time = h("time", { title: new Date(at).toString() }, now - at < 36e5 ? clock(at) : ago);
    const more = detail && h("div.note", { title: detail }, shortenPaths(detail));
    return h("li", { class: TONES[severity] }, h("div.row", h("b", capital(title)), time), more);
  };
  return h("ol.events", [...entries].reverse().map(item));
}
