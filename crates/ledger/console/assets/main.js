/** @import { Overview } from "./api.js" */
import { pollDeployment } from "./deployment.js";
import { renderDisputes } from "./disputes.js";
import { createBadge, fetchJson, getElement, updateChildren } from "./dom.js";
import { refreshLookup, renderRecentRecords, showFragment, submitQuery } from "./explorer.js";
import { findHaltedHeight, renderOverview } from "./overview.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;

/** A hidden page asks for nothing, so the server disconnects from the network. */
async function pollOverview() {
  setTimeout(pollOverview, await refreshOverview());
}

/** Returns the delay until the next poll. */
async function refreshOverview() {
  if (document.hidden) return POLL_INTERVAL_MS;
  /** @type {Overview | null} */
  const overview = await fetchJson("api/overview", AbortSignal.timeout(POLL_TIMEOUT_MS)).catch(() => null);
  document.querySelector("main")?.classList.toggle("stale", !overview);
  if (!overview) {
    updateChildren("status", createBadge("red", "Console unreachable"), "The figures are out of date.");
    return POLL_INTERVAL_MS;
  }
  renderOverview(overview);
  renderDisputes(overview.disputes, overview.is_synchronized);
  renderRecentRecords(overview.records, overview.is_synchronized);
  refreshLookup(findHaltedHeight(overview));
  return overview.is_synchronized ? POLL_INTERVAL_MS : POLL_INTERVAL_MS / 4;
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  submitQuery(/** @type {HTMLInputElement} */ (getElement("query")).value);
});
window.addEventListener("hashchange", showFragment);
showFragment();
pollOverview();
pollDeployment();
