// What the charts share, and the two simple ones: work left over time, and pauses against their budget.
import { html, note, svg } from "./elements.js";
import { bytes, duration } from "./format.js";

export const WIDTH = 1100;
export const LEFT = 76;
export const RIGHT = WIDTH - 130;

export function scale([from, to], [first, last]) {
  return (value) => first + ((value - from) / (to - from || 1)) * (last - first);
}

export const chart = (label, height, ...children) =>
  svg("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": label }, children);

export const rowLabel = (y, text) => svg("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, text);

// A round number of units, about a `parts`-th of the span.
function stepFor(span, parts, unit = 1) {
  const rough = Math.max(span / parts / unit, 1e-3);
  const power = 10 ** Math.floor(Math.log10(rough));
  return unit * power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
}

function multiples(step, from, to) {
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step) - first + 1 }, (_, i) => (first + i) * step);
}

// `span` is in milliseconds.
export function timeAxis(span, bottom) {
  const x = scale(span, [LEFT, RIGHT]);
  return multiples(stepFor(span[1] - span[0], 10), ...span).map((ms) => [
    svg("line", { class: "grid", x1: x(ms), x2: x(ms), y1: 0, y2: bottom }),
    svg("text", { x: x(ms), y: bottom + 14, "text-anchor": "middle" }, `${+(ms / 1000).toFixed(3)} s`),
  ]);
}

const level = (y, text) => [svg("line", { class: "grid", x1: LEFT, x2: RIGHT, y1: y, y2: y }), rowLabel(y, text)];

export function workLeftChart(samples, span) {
  const bottom = 130;
  const most = Math.max(1024, ...samples.map((sample) => sample.left_bytes));
  const x = scale(span, [LEFT, RIGHT]);
  const y = scale([0, most], [bottom, 8]);
  const points = samples.map((sample) => `${x(sample.at_ms)},${y(sample.left_bytes)}`).join(" ");
  const last = samples.at(-1);
  const outline = `${x(samples[0].at_ms)},${bottom} ${points} ${x(last.at_ms)},${bottom}`;
  const step = stepFor(most, 4, 1024 ** Math.floor(Math.log2(most) / 10));
  return chart(
    "Work left over time",
    bottom + 20,
    timeAxis(span, bottom),
    multiples(step, 0, most).map((value) => level(y(value), bytes(value))),
    svg("polygon", { class: "area work", points: outline }),
    svg("polyline", { class: "line work", points }),
    svg("text", { class: "work", x: RIGHT + 10, y: y(last.left_bytes) + 4 }, `${bytes(last.left_bytes)} left`),
  );
}

// Budgets differ between migrations, so each pause is drawn as a share of its own.
export function pausesChart(pauses) {
  if (pauses.length === 0) return note("No recent migration has paused its VM.");
  const bottom = 130;
  const share = (pause) => pause.pause_us / 1000 / pause.budget_ms;
  const times = pauses.map((pause) => pause.at);
  const first = Math.min(...times);
  const span = [0, Math.max(Math.max(...times) - first, 1000)];
  const x = scale(span, [LEFT, RIGHT]);
  const y = scale([0, 1.2], [bottom, 6]);
  const dot = (pause) => {
    const where = { cx: x(pause.at - first), cy: y(Math.min(share(pause), 1.2)), r: 3 };
    const paused = `${duration(pause.pause_us / 1000)} of ${duration(pause.budget_ms)}`;
    const title = svg("title", {}, `${pause.name}: ${paused}; its guest lost ${duration(pause.lost_us / 1000)} in all`);
    const circle = svg("circle", { class: `solid ${share(pause) > 1 ? "bad" : "good"}`, ...where }, title);
    return svg("a", { href: `#migration=${pause.name}` }, circle);
  };
  const sorted = pauses.map((pause) => pause.pause_us / 1000).sort((a, b) => a - b);
  const quantile = (q) => duration(sorted[Math.ceil(q * sorted.length) - 1]);
  const mostLost = Math.max(...pauses.map((pause) => pause.lost_us / 1000));
  const over = pauses.filter((pause) => share(pause) > 1).length;
  const spread = `median ${quantile(0.5)}, p99 ${quantile(0.99)}, longest ${quantile(1)}`;
  return [
    html("p", {}, `Of the last ${pauses.length}: ${spread}; ${over} over budget.`),
    html("p", {}, `With throttling and undone pauses, the most that a guest lost is ${duration(mostLost)}.`),
    chart(
      "Pauses as a share of their budget",
      bottom + 20,
      timeAxis(span, bottom),
      [0, 0.5, 1].map((value) => level(y(value), `${100 * value}%`)),
      svg("line", { class: "limit bad", x1: LEFT, x2: RIGHT, y1: y(1), y2: y(1) }),
      svg("text", { class: "bad", x: RIGHT + 10, y: y(1) + 4 }, "budget"),
      pauses.map(dot),
    ),
  ];
}
