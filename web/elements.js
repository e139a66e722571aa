// Builds the page's elements. Text from the cluster only ever becomes text nodes, so it cannot inject markup.
import { words } from "./format.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const section = (title, ...children) => html("section", {}, title && html("h2", {}, title), children);

export const note = (text, tone = "faint") => text && html("p", { class: tone }, text);

export const place = () => new URLSearchParams(location.hash.slice(1));

// On a zone's page, a link stays in the cell that is shown, unless it names one.
export const link = (kind, name, text = name, cell = place().get("cell")) =>
  html("a", { href: `#${new URLSearchParams({ ...(cell && { cell }), [kind]: name })}` }, text);

// The first column of a table whose rows are from several cells.
export const cellColumn = (rows) => rows.some(({ cell }) => cell) && { Cell: ({ cell }) => link("cell", cell) };

const TONES = {
  RUNNING: "work",
  EMPTYING: "work",
  COMPLETED: "good",
  RELOCATED: "good",
  FINISHED: "good",
  SAFE: "good",
  FAILED: "bad",
  OUTCOME_LOST: "bad",
  INCOMPLETE: "bad",
  HALTED: "bad",
  BLOCKED: "bad",
  IN_DOUBT: "bad",
  NOT_SAFE: "bad",
};

export const badge = (name) => html("span", { class: `state ${TONES[name] ?? "waiting"}` }, words(name));

export const progress = (percent) => [html("progress", { max: 100, value: percent }), `${Math.floor(percent)}%`];

// Each item is [label, value, tone].
export function figures(items) {
  const figure = ([label, value, tone = ""]) =>
    html("div", {}, html("dt", {}, label), html("dd", { class: tone }, value));
  return html("dl", {}, items.filter(Boolean).map(figure));
}

// `columns` maps each heading to a function of the row.
export function table(rows, columns) {
  const headings = Object.keys(columns).map((heading) => html("th", {}, heading));
  const cells = (row, index) => Object.values(columns).map((cell) => html("td", {}, cell(row, index)));
  return html("table", {}, [headings, ...rows.map(cells)].map((line) => html("tr", {}, line)));
}
