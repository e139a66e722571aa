// The three views: the fleet, one drain and one migration. Each takes a function that fetches data, and gives elements.
import { pausesChart, workLeftChart } from "./charts.js";
import { badge, cellColumn, figures, html, link, note, progress, section, table } from "./elements.js";
import { bytes, count, duration, words } from "./format.js";
import { lanesChart } from "./lanes.js";
import { rolloutsSection } from "./rollouts.js";

const alarming = (number) => (number > 0 ? "bad" : "");
const hasFailure = ({ failure }) => failure && failure.reason !== "REASON_NONE";
const hasFailed = ({ state }) => state === "FAILED" || state === "CLEANING_UP";
const isLost = ({ state }) => state === "OUTCOME_LOST";
const why = ({ failure }) => `${words(failure.reason)}: ${failure.detail}`;
const badgeOf = (migration) => badge(migration.in_doubt ? "IN_DOUBT" : migration.state);
const newestFirst = (a, b) => (a.name < b.name ? 1 : -1);

function timeLeft(drain) {
  if (drain.state !== "RUNNING") return "–";
  return drain.seconds_left === undefined ? "not known" : `about ${duration(1000 * drain.seconds_left)}`;
}

// What was copied of a VM that stayed is thrown away, so a drain that is over counts only those that moved.
const endedEarly = ({ state }) => state === "INCOMPLETE" || state === "CANCELLED";
const doneOf = (drain) =>
  progress(endedEarly(drain) ? (100 * drain.vms_moved) / Math.max(drain.vms_total, 1) : drain.percent_done);

function selection({ hosts, racks, labels }) {
  const pairs = Object.entries(labels).map((pair) => pair.join("="));
  const parts = [...hosts, ...racks.map((rack) => `rack ${rack}`), ...pairs];
  return parts.slice(0, 3).join(", ") + (parts.length > 3 ? ` and ${count(parts.length - 3)} more` : "");
}

export function drainsSection(drains, more) {
  const columns = {
    ...cellColumn(drains),
    Drain: (drain) => link("drain", drain.name, drain.zone?.id ?? drain.name, drain.cell),
    Of: (drain) => selection(drain.selector),
    State: (drain) => badge(drain.state),
    Done: doneOf,
    Moved: (drain) => `${count(drain.vms_moved)} of ${count(drain.vms_total)}`,
    Blocked: (drain) => html("span", { class: alarming(drain.vms_blocked) }, count(drain.vms_blocked)),
    "Time left": timeLeft,
    "Held up by": ({ waiting_for, bottleneck, blockers: [first] }) =>
      [waiting_for || (first && `${first.vm}, ${why(first)}`), bottleneck?.description].filter(Boolean).join("; "),
  };
  const rows = drains.length > 0 ? table(drains, columns) : note("None. Start one with: baton drain HOST");
  return section("Drains", rows, more && note("There may be more: see baton drain list."));
}

// In a large fleet a page can be empty and yet have a next.
async function firstPageWith(rows, get, what, query) {
  let page = await get(what, query);
  while (page[rows].length === 0 && page.next_page_token) {
    page = await get(what, { ...query, token: page.next_page_token });
  }
  return page;
}

// The first hosts of one cordon or, with no name, of any.
async function cordonedSection(get, cordon = "") {
  const page = await firstPageWith("hosts", get, "cordoned", { cordon });
  const describe = ({ name, owner, reason, drain }) =>
    html("div", {}, drain ? link("drain", drain) : name, ` by ${owner}: ${reason}`);
  const columns = {
    Host: (host) => host.spec.name,
    VMs: (host) => count(host.vms),
    "To reboot": (host) => [badge(host.safe_to_reboot ? "SAFE" : "NOT_SAFE"), ` ${host.why_not_safe}`],
    Cordons: (host) => host.cordons.map(describe),
  };
  const rest = page.next_page_token && note("There may be more: see baton host list --cordoned.");
  return page.hosts.length > 0 && section("Cordoned hosts", table(page.hosts, columns), rest);
}

async function migrationsSection(get, title, filter) {
  const { migrations, next_page_token: more } = await firstPageWith("migrations", get, "migrations", filter);
  const columns = {
    VM: (migration) => link("migration", migration.name, migration.vm),
    Path: (migration) => `${migration.source} → ${migration.destination || "?"}`,
    State: badgeOf,
    Done: (migration) => (hasFailed(migration) || isLost(migration) ? "–" : progress(migration.percent_done)),
    Why: (migration) => migration.waiting_for || (hasFailure(migration) && why(migration)),
  };
  const rest = more && note("There are more: see baton migration list.");
  return migrations.length > 0 && section(title, table(migrations, columns), rest);
}

async function unrecordedSection(get) {
  const { vms } = await get("unrecorded");
  const columns = { VM: (vm) => vm.name, Host: (vm) => vm.host, "What to do": (vm) => vm.waiting_for };
  return section("VMs that the records do not account for", table(vms, columns));
}

async function downSection(get, total) {
  const { vms, next_page_token: more } = await get("down");
  const columns = { VM: (vm) => vm.name, Host: (vm) => vm.host, State: (vm) => badge(vm.state), Why: (vm) => vm.waiting_for };
  const title = `${count(total)} ${total === 1 ? "VM is" : "VMs are"} down, or not known to run`;
  const rest = more && note("There are more: see baton vm list --down.");
  return html("section", { class: "alarm", role: "alert" }, html("h2", {}, title), table(vms, columns), rest);
}

// Of one drain or, with no name, of the fleet.
function activity(get, drain = "") {
  return Promise.all([
    cordonedSection(get, drain),
    get("pauses", { drain }).then((pauses) => section("Pauses against the budget", pausesChart(pauses))),
    migrationsSection(get, "Migrations under way", { drain, state: "RUNNING" }),
    migrationsSection(get, "Cleaning up", { drain, state: "CLEANING_UP" }),
    migrationsSection(get, "Failed", { drain, state: "FAILED" }),
  ]);
}

export async function fleetView(get) {
  const lists = ["RUNNING", "PAUSED", "FINISHED", "INCOMPLETE", "CANCELLED"].map((state) => get("drains", { state }));
  const asked = [get("summary"), rolloutsSection(get), activity(get), ...lists];
  const [summary, rollouts, sections, ...pages] = await Promise.all(asked);
  const [running, paused, ...over] = pages.map((page) => page.drains);
  const counts = figures([
    ["Hosts", count(summary.hosts)],
    ["Unreachable", count(summary.unreachable_hosts), alarming(summary.unreachable_hosts)],
    ["Cordoned", count(summary.cordoned_hosts)],
    ["Safe to reboot", count(summary.hosts_safe_to_reboot)],
    ["VMs", count(summary.vms)],
    ["Down", count(summary.vms_down), alarming(summary.vms_down)],
    ["Migrating", count(summary.running_migrations)],
    ["Queued", count(summary.queued_migrations)],
    ["Work left", bytes(summary.work_left_bytes)],
    ["In doubt", count(summary.handovers_in_doubt), alarming(summary.handovers_in_doubt)],
    ["Store", ...(summary.store_healthy ? ["healthy", "good"] : ["out of reach", "bad"])],
  ]);
  const recent = over.flat().sort(newestFirst).slice(0, 10);
  const down = summary.vms_down > 0 && (await downSection(get, summary.vms_down));
  const unrecorded = summary.unrecorded_vms > 0 && (await unrecordedSection(get));
  const more = pages.slice(0, 2).some((page) => page.next_page_token);
  const drains = drainsSection([...running, ...paused, ...recent], more);
  return [down, section("", counts), unrecorded, rollouts, drains, ...sections];
}

function leftBehind({ state, vms_total: total, vms_moved: moved, vms_moving: moving }) {
  const left = endedEarly({ state }) && moved + moving < total;
  return left && `It is over, and ${count(total - moved - moving)} of its ${count(total)} VMs did not move.`;
}

export async function drainView(get, name) {
  const [drain, sections] = await Promise.all([get("drain", { name }), activity(get, name)]);
  const counts = figures([
    ["Done", doneOf(drain)],
    ["Time left", timeLeft(drain)],
    ["Hosts", count(drain.hosts)],
    ["Moved", `${count(drain.vms_moved)} of ${count(drain.vms_total)}`],
    ["Moving", count(drain.vms_moving)],
    ["Blocked", count(drain.vms_blocked), alarming(drain.vms_blocked)],
    drain.most_guest_loss_us > 0 && [`Most lost, by ${drain.most_guest_loss_vm}`, duration(drain.most_guest_loss_us / 1000)],
  ]);
  const bottleneck = drain.bottleneck && `Bottleneck: ${drain.bottleneck.description}`;
  const blockers = table(drain.blockers, {
    VM: (blocker) => blocker.vm,
    Host: (blocker) => blocker.host,
    Why: (blocker) => [why(blocker), note(blocker.failure.advice)],
  });
  return [
    html("h1", {}, `Drain of ${selection(drain.selector)} `, badge(drain.state)),
    section("", counts, note(bottleneck), note(drain.waiting_for, "waiting"), note(leftBehind(drain), "bad")),
    drain.blockers.length > 0 && section("Blocked", blockers),
    ...sections,
  ];
}

function migrationFigures({ state, progress: now, tally = {}, settings, attempts, drain }) {
  const budget = duration(settings.pause_budget_ms);
  const running = state === "RUNNING" && now;
  const total = (name) => Math.max(tally[name] ?? 0, now?.tally?.[name] ?? 0);
  const pause = tally.pause_us / 1000;
  return figures([
    running && ["Phase", words(now.phase)],
    running && ["Time", `${duration(now.at_ms)} of ${duration(settings.deadline_ms)}`],
    running && ["Predicted pause", `${duration(now.predicted_pause_us / 1000)} of ${budget}`],
    running && now.throttle_percent > 0 && ["Throttle", `${now.throttle_percent}%`, "waiting"],
    state === "COMPLETED" && ["Pause", `${pause ? duration(pause) : "unknown"} of ${budget}`, alarming(pause - settings.pause_budget_ms)],
    total("guest_lost_us") > 0 && ["Throttling and undone pauses", duration(total("guest_lost_us") / 1000), "waiting"],
    ["Sent", bytes(total("sent_bytes"))],
    ["Regrowths", count(total("regrowths"))],
    ["Stale answers", count(total("stale_acks"))],
    ["Pauses undone", count(total("pauses_undone"))],
    ["Attempts", count(attempts)],
    drain && ["Drain", link("drain", drain)],
  ]);
}

function timelineSections({ timeline, progress: now }) {
  if (!timeline?.samples.length) return [note("This controller has no timeline of it: they are kept only in memory.")];
  const { samples, events } = timeline;
  const end = Math.max(...[...samples, ...events].map((point) => point.at_ms));
  return [
    section("Work left", workLeftChart(samples, [0, end])),
    now.devices.length > 0 && section("Devices", lanesChart(events, now.devices, end)),
  ];
}

export async function migrationView(get, name) {
  const migration = await get("migration", { name });
  const failure = hasFailure(migration) && [note(why(migration), "bad"), note(migration.failure.advice)];
  return [
    html("h1", {}, `${migration.vm}: ${migration.source} → ${migration.destination || "?"} `, badgeOf(migration)),
    section("", migrationFigures(migration), note(migration.waiting_for, "waiting"), failure),
    ...timelineSections(migration),
  ];
}
