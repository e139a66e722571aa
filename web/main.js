// Shows the view that the address names, and refreshes it while the tab is visible.
import { rolloutView } from "./rollouts.js";
import { drainView, fleetView, migrationView } from "./views.js";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 8000;

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
const place = () => new URLSearchParams(location.hash.slice(1));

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

function view() {
  if (place().has("migration")) return migrationView(get, place().get("migration"));
  if (place().has("drain")) return drainView(get, place().get("drain"));
  if (place().has("rollout")) return rolloutView(get, place().get("rollout"));
  return fleetView(get);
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
