// A chart of the last few minutes, with failures from the event log marked on it.

import { h } from "../dom.js";
import { capital, clock, duration, most } from "../format.js";

const SPANS_SECONDS = [60, 120, 180, 300];
const MARKED_TONES = { Failure: "bad", Warning: "warn" };

/** Each of `series` has a `label`, and the `key` of its figure in a point of the history. */
export function chart(state, { title, series, format, scale }) {
  const { history, events, now } = state.cluster;
  const end = history.at(-1)?.second ?? now / 1000;
  const span = SPANS_SECONDS.find((it) => it >= end - history[0]?.second) ?? SPANS_SECONDS.at(-1);
  const { height, levels } = scale(most(series, ({ key }) => most(history, (it) => it[key])));
  const x = (second) => 100 * (1 - (end - second) / span);
  const y = (value) => 100 * (1 - height(value));

  const hovered = history.find((point) => point.second === state.hoveredSecond);
  const reading = ({ label, key }, index) => {
    const value = (hovered ?? history.at(-1))?.[key];
    return h(`span.reading.series-${index}`, h("b", value == null ? "–" : format(value)), label);
  };
  const onpointermove = ({ clientX, currentTarget }) => {
    const { right, width } = currentTarget.getBoundingClientRect();
    const hoveredSecond = Math.round(end - (span * (right - clientX)) / width);
    if (hoveredSecond !== state.hoveredSecond) state.change({ hoveredSecond });
  };
  const onpointerleave = () => state.change({ hoveredSecond: null });
  const lines = series.map(({ key }, index) => line(history, key, x, y, index)).reverse();
  const plot = h(
    "div.plot",
    { onpointermove, onpointerleave },
    levels.map((level) => h("span.level", { style: `top:${y(level)}%` }, h("span", format(level)))),
    h("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, lines),
    events.map((entry) => mark(entry, x(entry.at / 1000))),
    hovered && h("span.cursor", { style: `left:${x(hovered.second)}%` }),
  );
  const time = h("span", hovered ? clock(hovered.second * 1000) : "now");
  const head = h("header", h("h2", title), h("div.aside", series.map(reading)));
  const caveat = history.some((point) => point.is_partial) && "dotted: lacks a lost broker's share";
  const foot = h("footer", h("span", `${duration(span)} ago`), h("span", caveat), time);
  return h("section.card.chart", head, plot, foot);
}

/** The line breaks where there is no data, and is dotted where a broker's share is missing. */
function line(history, key, x, y, index) {
  const known = history.filter((point) => point[key] != null);
  const trace = (run) => run.map((it) => `${x(it.second).toFixed(2)},${y(it[key]).toFixed(2)}`);
  const stroke = (run) => `M${trace(run).join("L")}h0`;
  const area = (run) => `${stroke(run)}V100H${x(run[0].second).toFixed(2)}Z`;
  const path = (kind, points, shape) => h(`path.${kind}`, { d: runs(points).map(shape).join("") });
  const whole = known.filter((point) => !point.is_partial);
  const dots = whole.length < known.length && path("line.partial", known, stroke);
  return h(`g.series-${index}`, path("area", whole, area), path("line", whole, stroke), dots);
}

/** Splits points into runs of consecutive seconds. */
function runs(points) {
  const found = [];
  for (const point of points) {
    if (found.at(-1)?.at(-1).second !== point.second - 1) found.push([]);
    found.at(-1).push(point);
  }
  return found;
}

function mark({ severity, title, at }, left) {
  if (left < 0 || !MARKED_TONES[severity]) return null;
  const style = `left:${Math.min(left, 100)}%`;
  return h("span.mark", {
    class: MARKED_TONES[severity],
    style,
    title: `${clock(at)} ${capital(title)}`,
  });
}

/** A scale takes the greatest value, and gives the levels to label and each value's height. */
export function linear(greatest) {
  const room = Math.max(10, 1.1 * greatest);
  const power = 10 ** Math.floor(Math.log10(room));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= room);
  return { height: (value) => value / top, levels: [top, top / 2] };
}

/** For microseconds, so that one stall does not flatten all the rest. */
export function logarithmic(greatest) {
  const [bottom, top] = [2, Math.max(4, Math.ceil(Math.log10(greatest)))];
  const levels = Array.from({ length: top - bottom }, (_, step) => 10 ** (top - step));
  return { height: (value) => Math.max(0, Math.log10(value) - bottom) / (top - bottom), levels };
}
