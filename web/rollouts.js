// The fleet's list of rollouts, and the view of one: its hosts by state and by rack, and those that need attention.
import { badge, cellColumn, figures, html, link, note, progress, section, table } from "./elements.js";
import { count, duration } from "./format.js";

// In the order in which they fill a bar.
const TONES = { done: "good", ready: "waiting", emptying: "work", failed: "bad", blocked: "bad hatched", pending: "idle" };
const STATES = Object.keys(TONES);
const ROWS = 50;

const total = (counts) => STATES.reduce((sum, state) => sum + counts[state], 0);
const doneOf = ({ counts }) => progress((100 * counts.done) / Math.max(total(counts), 1));
const waitOf = ({ waiting_for: wait }) => wait && `It waits for ${wait}`;
const alarming = (number) => (number > 0 ? "bad" : "");
const byName = new Intl.Collator("en", { numeric: true }).compare;

function timeLeft({ state, seconds_left: seconds }) {
  if (state !== "RUNNING") return "–";
  return seconds === undefined ? "not known" : `about ${duration(1000 * seconds)}`;
}

export async function allRollouts(get) {
  const rollouts = [];
  let token = "";
  do {
    const page = await get("rollouts", { token });
    rollouts.push(...page.rollouts);
    token = page.next_page_token;
  } while (token);
  return rollouts;
}

export const rolloutsSection = async (get) => rolloutsTable(await allRollouts(get), 10);

export function rolloutsTable(rollouts, most) {
  const columns = {
    ...cellColumn(rollouts),
    Rollout: (rollout) => link("rollout", rollout.name, rollout.name, rollout.cell),
    State: (rollout) => badge(rollout.state),
    Done: doneOf,
    Hosts: ({ counts }) => `${count(counts.done)} of ${count(total(counts))}`,
    Failed: ({ counts }) => html("span", { class: alarming(counts.failed) }, count(counts.failed)),
    Blocked: ({ counts }) => html("span", { class: alarming(counts.blocked) }, count(counts.blocked)),
    "Time left": timeLeft,
    "Held up by": waitOf,
  };
  const isOpen = (rollout) => ["RUNNING", "PAUSED", "HALTED"].includes(rollout.state);
  const shown = rollouts.sort((a, b) => isOpen(b) - isOpen(a) || b.created_at - a.created_at).slice(0, most);
  return rollouts.length > 0 && section("Rollouts", table(shown, columns));
}

// Each state takes its share of the tile. The page's policy allows no style attribute, so the share is set on the element.
function rackTile({ name, counts }, labelled) {
  const present = STATES.filter((state) => counts[state] > 0);
  const parts = present.map((state) => {
    const part = html("i", { class: TONES[state] });
    part.style.flexGrow = counts[state];
    return part;
  });
  const title = `${name}: ${present.map((state) => `${counts[state]} ${state}`).join(", ")}`;
  return html("div", { title }, labelled && name, html("span", {}, parts));
}

function racksSection(racks) {
  const labelled = racks.length <= ROWS;
  const tiles = racks.sort((a, b) => byName(a.name, b.name)).map((rack) => rackTile(rack, labelled));
  const legend = STATES.map((state) => html("span", {}, html("i", { class: TONES[state] }), state));
  return section(
    "Hosts by rack",
    html("div", { class: labelled ? "racks" : "racks many" }, tiles),
    html("p", { class: "legend faint" }, legend),
  );
}

function hostsSection(title, rollout, states) {
  const hosts = rollout.hosts.filter((host) => states.includes(host.state)).slice(0, ROWS);
  const all = states.reduce((sum, state) => sum + rollout.counts[state.toLowerCase()], 0);
  const columns = {
    Host: (host) => (host.state === "EMPTYING" ? link("drain", host.drain, host.name) : host.name),
    Rack: (host) => host.rack,
    State: (host) => badge(host.state),
    Worker: (host) => host.worker,
    Why: (host) => host.reason,
  };
  const rest = all > hosts.length && note(`There are ${count(all)}: see baton rollout hosts ${rollout.name}.`);
  return hosts.length > 0 && section(title, table(hosts, columns), rest);
}

export async function rolloutView(get, name) {
  const rollout = await get("rollout", { name });
  const { counts, limits } = rollout;
  const reserve = limits.reserve_percent > 0 ? `, of which ${limits.reserve_percent}% is kept` : "";
  const summary = figures([
    ["Done", doneOf(rollout)],
    ["Time left", timeLeft(rollout)],
    ["Hosts done", `${count(counts.done)} of ${count(total(counts))}`],
    ["Out", `${count(counts.emptying + counts.ready + rollout.hosts_not_back)} of ${count(limits.max_hosts)}`],
    ["Emptying", count(counts.emptying)],
    ["Ready", count(counts.ready)],
    ["Not back", count(rollout.hosts_not_back)],
    ["Failed", count(counts.failed), alarming(counts.failed)],
    ["Blocked", count(counts.blocked), alarming(counts.blocked)],
    ["Spare room", `${rollout.spare_percent.toFixed(1)}%${reserve}`],
  ]);
  return [
    html("h1", {}, `Rollout ${rollout.name} `, badge(rollout.state)),
    section("", summary, note(waitOf(rollout), "waiting")),
    rollout.racks.length > 0 && racksSection(rollout.racks),
    hostsSection("Blocked", rollout, ["BLOCKED"]),
    hostsSection("Failed", rollout, ["FAILED"]),
    hostsSection("Ready for maintenance", rollout, ["READY"]),
    hostsSection("Being emptied", rollout, ["EMPTYING"]),
  ];
}
