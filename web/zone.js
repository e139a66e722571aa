// The view of a whole zone: each cell's counts, and the rollouts and drains of all. A silent cell is named first.
import { figures, html, link, note, section, table } from "./elements.js";
import { count } from "./format.js";
import { allRollouts, rolloutsTable } from "./rollouts.js";
import { drainsSection } from "./views.js";

const alarming = (number) => (number > 0 ? "bad" : "");

// Each is [label, its key in a cell's summary, whether any is too many].
const COUNTS = [
  ["Hosts", "hosts"],
  ["Unreachable", "unreachable_hosts", true],
  ["Cordoned", "cordoned_hosts"],
  ["VMs", "vms"],
  ["Down", "vms_down", true],
  ["Migrating", "running_migrations"],
  ["Queued", "queued_migrations"],
  ["In doubt", "handovers_in_doubt", true],
];

async function survey(get, cell) {
  const inCell = (what, query) => get(what, { ...query, cell });
  const marked = (rows) => rows.map((row) => ({ ...row, cell }));
  const lists = ["RUNNING", "PAUSED"].map((state) => inCell("drains", { state }));
  const [summary, rollouts, ...pages] = await Promise.all([inCell("summary"), allRollouts(inCell), ...lists]);
  const drains = marked(pages.flatMap((page) => page.drains));
  return { cell, summary, rollouts: marked(rollouts), drains, more: pages.some((page) => page.next_page_token) };
}

function missingSection(missing) {
  const title = `${missing.length === 1 ? "A cell does" : `${missing.length} cells do`} not answer`;
  const rows = table(missing, { Cell: ({ cell }) => cell, Why: ({ error }) => error.message });
  const warning = note("Nothing below counts their hosts, VMs, drains or rollouts.");
  return html("section", { class: "alarm", role: "alert" }, html("h2", {}, title), rows, warning);
}

export async function zoneView(get, cells) {
  const all = await Promise.all(cells.map((cell) => survey(get, cell).catch((error) => ({ cell, error }))));
  const missing = all.filter(({ error }) => error);
  const found = all.filter(({ error }) => !error);
  const totals = COUNTS.map(([label, key, isBad]) => {
    const total = found.reduce((sum, { summary }) => sum + summary[key], 0);
    return [label, count(total), isBad ? alarming(total) : ""];
  });
  const columns = { Cell: ({ cell }) => link("cell", cell) };
  for (const [label, key, isBad] of COUNTS) {
    columns[label] = ({ summary }) => html("span", { class: isBad ? alarming(summary[key]) : "" }, count(summary[key]));
  }
  return [
    missing.length > 0 && missingSection(missing),
    section("", figures([["Cells", `${found.length} of ${cells.length}`, alarming(missing.length)], ...totals])),
    section("Cells", table(found, columns)),
    rolloutsTable(found.flatMap(({ rollouts }) => rollouts), 10 * cells.length),
    drainsSection(found.flatMap(({ drains }) => drains), found.some(({ more }) => more)),
  ];
}
