// The small pieces that pages are made of.

import { h } from "../dom.js";

/** @type {(head: { title: unknown, aside?: unknown, name: string }, ...body: unknown[]) => unknown} */
export function card({ title, aside, name }, ...body) {
  const head = h("header", h("h2", title), h("div.aside", aside));
  return h("section.card", { "data-card": name }, head, body);
}

export const empty = (words) => h("p.empty", words);

/** What `view` makes of a path's answer, or else why there is none. */
export const answered = ({ answers, refusals }, path, view) =>
  path in answers ? view(answers[path]) : empty(refusals[path] ?? "");

export const badge = (tone, words) => h("span.badge", { class: tone }, words);

export const bar = (share, tone = "good") =>
  h("span.bar", { class: tone }, h("i", { style: `width:${(100 * (share || 0)).toFixed(1)}%` }));

export const stat = (label, value, note) =>
  h("div.stat", h("span.label", label), h("strong", value, note && h("small", ` ${note}`)));

/** Each column is a heading, a function from a row to a cell, and perhaps a class. */
export function table(rows, ...columns) {
  const heads = columns.map(([heading, , kind]) => h("th", { class: kind }, heading));
  const cells = (row) => columns.map(([, cell, kind]) => h("td", { class: kind }, cell(row)));
  const body = h(
    "tbody",
    rows.map((row) => h("tr", cells(row))),
  );
  return h("div.scroll", h("table", h("thead", h("tr", heads)), body));
}

export function filterBox(state, label) {
  const oninput = (event) => state.change({ filter: event.target.value });
  return h("input", {
    type: "search",
    placeholder: label,
    "aria-label": label,
    value: state.filter,
    oninput,
  });
}

export const matches = (name, filter) => name.toLowerCase().includes(filter.toLowerCase());
