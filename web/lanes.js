// A lane for each device, and one for the gate. A lane is shaded while its device's latest request is unanswered.
// The gate can open only where no lane is shaded, so a livelock is a picture with no gap from top to bottom.
import { LEFT, RIGHT, chart, rowLabel, scale, timeAxis } from "./charts.js";
import { svg } from "./elements.js";

const LANE = 20;
const TOP = 26;
const MARKS_IN_LANE = 40;

const MARKS = {
  REGREW: { legend: "regrew", class: "solid waiting", d: "m-4 -8h8l-4 7z" },
  REQUESTED: { legend: "request", class: "line faint", d: "m0 -2v9" },
  FRESH_ACK: { legend: "fresh answer", class: "solid good", d: "m-4 0a4 4 0 1 0 8 0a4 4 0 1 0 -8 0" },
  STALE_ACK: { legend: "stale answer", class: "line bad", d: "m-4 -4l8 8m0 -8l-8 8" },
};

function mark(kind, x, y, title = "") {
  return svg("path", { class: MARKS[kind].class, d: `M${x} ${y}${MARKS[kind].d}` }, title && svg("title", {}, title));
}

function band(tone, from, to, y) {
  return svg("rect", { class: `span ${tone}`, x: from, width: Math.max(to - from, 1), y: y - 7, height: 14, rx: 2 });
}

// The spans of time in which one device had a request outstanding. Its events may begin in the middle of one.
function unanswered(events, answeredNow, [start, end]) {
  const spans = [];
  const outstandingAtStart = events.length > 0 ? events[0].kind.endsWith("ACK") : !answeredNow;
  let since = outstandingAtStart ? start : null;
  for (const event of events) {
    if (event.kind !== "FRESH_ACK") {
      since ??= Number(event.at_ms);
    } else if (since !== null) {
      spans.push([since, Number(event.at_ms)]);
      since = null;
    }
  }
  return since === null ? spans : [...spans, [since, end]];
}

function union(spans) {
  const merged = [];
  for (const [from, to] of [...spans].sort((a, b) => a[0] - b[0])) {
    const last = merged.at(-1);
    if (last && from <= last[1]) last[1] = Math.max(last[1], to);
    else merged.push([from, to]);
  }
  return merged;
}

function legend() {
  const place = (i) => LEFT + 6 + 125 * i;
  const text = (i, words) => svg("text", { x: place(i) + 12, y: 14 }, words);
  const marks = Object.keys(MARKS).map((kind, i) => [mark(kind, place(i), 10), text(i, MARKS[kind].legend)]);
  return [marks, band("waiting", place(4) - 12, place(4) + 6, 10), text(4, "latest request unanswered")];
}

// `devices` is their progress now. The chart goes back from `end` only as far as its marks can be told apart.
export function lanesChart(allEvents, devices, end) {
  const count = devices.length;
  const events = allEvents.slice(-MARKS_IN_LANE * count);
  const span = [Number(events[0]?.at_ms ?? 0), end];
  const x = scale(span, [LEFT, RIGHT]);
  const lanes = devices.map(({ answered }, device) => {
    const own = events.filter((event) => event.device === device);
    return { own, spans: unanswered(own, answered, span) };
  });
  const draw = (row, label, tone, spans) => {
    const y = LANE * (row + 0.5);
    const waiting = spans.at(-1)?.[1] === span[1];
    return [
      rowLabel(y, label),
      spans.map(([from, to]) => band(tone, x(from), x(to), y)),
      svg("text", { class: waiting ? tone : "good", x: RIGHT + 10, y: y + 4 }, waiting ? "unanswered" : "answered"),
    ];
  };
  const drawDevice = ({ own, spans }, device) => {
    const marks = own.map(({ kind, at_ms, request }) =>
      mark(kind, x(at_ms), LANE * (device + 0.5), `${MARKS[kind].legend}, number ${request}`),
    );
    return svg("g", { "data-device": device }, draw(device, `device ${device}`, "waiting", spans), marks);
  };
  const bottom = LANE * (count + 1.5);
  const shut = union(lanes.flatMap((lane) => lane.spans));
  const gate = svg("g", { id: "gate" }, draw(count + 0.3, "gate shut", "bad", shut));
  const body = svg("g", { transform: `translate(0 ${TOP})` }, timeAxis(span, bottom), lanes.map(drawDevice), gate);
  return chart("Requests and answers of each device", TOP + bottom + 20, legend(), body);
}
