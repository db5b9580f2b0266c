/** @import { Deployment, Replica, ReplicaState } from "./api.js" */
import {
  createBadge,
  createElement,
  createHeading,
  createNote,
  createTable,
  fetchJson,
  updateChildren,
} from "./dom.js";
import { formatName } from "./format.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const TITLE = "Replicas and sites";

/** @type {Record<ReplicaState, string>} */
const TONES = {
  active: "green",
  standby: "blue",
  starting: "amber",
  catching_up: "amber",
  recovering: "amber",
  unresponsive: "red",
  unknown: "gray",
};

/** @param {Replica | undefined} replica */
function createReplicaCell(replica) {
  if (!replica) return createNote("none");
  const notes = [replica.site, replica.obstacle].flatMap((text) => (text ? [" ", createNote(text)] : []));
  return [createBadge(TONES[replica.state], formatName(replica.state)), ...notes];
}

/** @param {Deployment["gateways"][number]} gateway */
function isDegraded({ replicas }) {
  return replicas.some(({ state }) => TONES[state] === "amber" || TONES[state] === "red");
}

/** @param {Deployment} deployment */
function renderDeployment({ gateways, sites }) {
  const degradedCount = gateways.filter(isDegraded).length;
  const table = createTable(
    gateways.toSorted((first, second) => Number(isDegraded(second)) - Number(isDegraded(first))),
    [
      { title: "Gateway", createCell: (gateway) => gateway.name },
      ...[0, 1, 2].map((index) => ({
        title: `Replica ${index}`,
        createCell: (/** @type {Deployment["gateways"][number]} */ { replicas }) => createReplicaCell(replicas[index]),
      })),
    ],
  );
  updateChildren(
    "deployment",
    createHeading(
      TITLE,
      degradedCount > 0 && createBadge("amber", `${degradedCount} of ${gateways.length} gateways degraded`),
      sites.is_survivable
        ? createBadge("green", "Survives the loss of a site")
        : createBadge(sites.losses.length > 0 ? "amber" : "gray", "Does not survive the loss of a site"),
    ),
    ...sites.lines.map((line) => createElement("p", {}, createNote(`${line}.`))),
    table,
  );
}

/** It is apart from the overview, because a replica that does not answer delays it. */
export async function pollDeployment() {
  if (!document.hidden) {
    /** @type {Deployment | null} */
    const deployment = await fetchJson("api/deployment", AbortSignal.timeout(POLL_TIMEOUT_MS)).catch(() => null);
    if (deployment) renderDeployment(deployment);
    else updateChildren("deployment", createHeading(TITLE, createBadge("gray", "Unknown")));
  }
  setTimeout(pollDeployment, POLL_INTERVAL_MS);
}
