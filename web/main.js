// Shows the view that the address names, and refreshes it while the tab is visible.
import { html, place } from "./elements.js";
import { rolloutView } from "./rollouts.js";
import { drainView, fleetView, migrationView } from "./views.js";
import { zoneView } from "./zone.js";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 8000;

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
// Their names, once the server has said. A controller has none.
let cells;

// The link from `baton web` ends in a pass. It is moved out of the address, so that addresses are safe to share.
function keepPass() {
  const rest = place();
  if (!rest.has("pass")) return;
  localStorage.setItem("pass", rest.get("pass"));
  rest.delete("pass");
  history.replaceState(null, "", `#${rest}`);
}

async function get(what, query = {}) {
  const response = await fetch(`api/${what}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${localStorage.getItem("pass")}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error("the controller does not answer")));
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function clusterView(get) {
  if (place().has("migration")) return migrationView(get, place().get("migration"));
  if (place().has("drain")) return drainView(get, place().get("drain"));
  if (place().has("rollout")) return rolloutView(get, place().get("rollout"));
  return fleetView(get);
}

async function view() {
  cells ??= await get("cells");
  if (cells.length === 0) return clusterView(get);
  const cell = place().get("cell");
  if (!cell) return zoneView(get, cells);
  return [html("h1", {}, `Cell ${cell}`), ...(await clusterView((what, query) => get(what, { ...query, cell })))];
}

// Parts that have not changed stay, and so do their tooltips and selected text.
function show(parts) {
  parts.forEach((part, i) => {
    const shown = main.children[i];
    if (!shown) main.append(part);
    else if (!shown.isEqualNode(part)) shown.replaceWith(part);
  });
  while (main.children.length > parts.length) main.lastChild.remove();
}

async function refresh() {
  keepPass();
  const asked = location.hash;
  const result = await view().catch((error) => error);
  if (asked !== location.hash) return;
  const failed = result instanceof Error;
  trouble.hidden = !failed;
  main.classList.toggle("outdated", failed);
  if (failed) trouble.textContent = `Cannot show this: ${result.message}`;
  else show(result.filter(Boolean));
}

async function refreshForEver() {
  if (!document.hidden) await refresh();
  setTimeout(refreshForEver, REFRESH_MS);
}

addEventListener("hashchange", () => {
  main.replaceChildren();
  refresh();
});
refreshForEver();
