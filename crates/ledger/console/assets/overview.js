/** @import { Committee, NodeHealth, Overview, Venue } from "./api.js" */
import { renderChart } from "./chart.js";
import { createBadge, createElement, createHeading, createNote, createTable, updateChildren } from "./dom.js";
import {
  ABSENT,
  abbreviateHex,
  formatCompactCount,
  formatCount,
  formatDuration,
  formatName,
  splitDuration,
} from "./format.js";

/** @typedef {NodeHealth & {name: string}} NamedNode */

const HALT_THRESHOLD_MS = 5000;
/** A block that was certified before a quorum was lost can arrive this much later. */
const BLOCK_DELAY_MS = 1000;
const AVERAGED_SECONDS = 10;
const MAX_NAMES_IN_ALERT = 8;

/** @type {{height: number, timeMs: number} | null} When the settlement nodes' states stopped showing a quorum. */
let quorumLoss = null;

/**
 * @param {string} prefix
 * @param {NodeHealth[]} nodes
 * @returns {NamedNode[]}
 */
function addNames(prefix, nodes) {
  return nodes.map((node, index) => ({ ...node, name: `${prefix}-${index}` }));
}

/** @param {Overview} overview */
function listCommittees({ settlement, venues }) {
  const venueCommittees = venues
    .filter((venue) => !venue.is_retired)
    .flatMap((venue) => [
      { name: `decision-${venue.id}`, ...venue.decision },
      { name: `instruction-${venue.id}`, ...venue.instruction },
    ]);
  return [{ name: "settlement", ...settlement }, ...venueCommittees];
}

/**
 * Public data does not say what these nodes are, so their keys name them.
 * @param {Overview} overview
 */
function listOtherNodes(overview) {
  return overview.other_nodes.map((node) => ({ ...node, name: `node-${node.key.slice(0, 8)}` }));
}

/** @param {Overview} overview */
function listNodes(overview) {
  return [...listCommittees(overview).flatMap(({ name, nodes }) => addNames(name, nodes)), ...listOtherNodes(overview)];
}

/** @param {NodeHealth[]} nodes */
function countReady(nodes) {
  return nodes.filter((node) => node.state === "ready").length;
}

/**
 * Returns how many more nodes may fail, which is negative without a quorum. A lagging node counts, because a venue's
 * nodes lag while their reads time out at absent settlement nodes, and still sign.
 * @param {Committee} committee
 */
function computeFaultMargin({ nodes, threshold }) {
  return nodes.filter(({ state }) => state === "ready" || state === "lagging").length - threshold;
}

/**
 * A lagging settlement node does not vote on the latest block. Returns null until every node's state is known.
 * @param {Overview} overview
 */
function computeSettlementMargin({ settlement }) {
  return getTone(settlement) === "gray" ? null : countReady(settlement.nodes) - settlement.threshold;
}

/** @param {Committee} committee */
function getTone(committee) {
  const { nodes } = committee;
  if (nodes.some((node) => node.state === "unknown")) return "gray";
  if (computeFaultMargin(committee) < 0) return "red";
  return countReady(nodes) < nodes.length ? "amber" : "green";
}

/** @param {NamedNode} node */
function describeNode({ name, state, height, lag_ms }) {
  const position = height === null ? "" : `, height ${formatCount(height)}, lag ${formatDuration(lag_ms)}`;
  return `${name}: ${formatName(state)}${position}`;
}

/** @param {NamedNode[]} nodes */
function createDots(nodes) {
  const createDot = (/** @type {NamedNode} */ node) =>
    createElement("span", {
      class: `dot ${node.state}`,
      role: "img",
      title: describeNode(node),
      "data-node": node.name,
    });
  return createElement("span", { class: "dots" }, ...nodes.map(createDot));
}

/** @param {Overview} overview */
function isHalted(overview) {
  return overview.block_age_ms !== null && overview.block_age_ms > HALT_THRESHOLD_MS;
}

/** @param {Overview} overview */
function recordQuorumLoss({ settlement, height }) {
  if (getTone(settlement) === "red") quorumLoss ??= { height: height ?? 0, timeMs: performance.now() };
  else quorumLoss = null;
}

/**
 * A later block proves a quorum, so the nodes' states are then out of date, as at the end of a halt.
 * @param {Overview} overview
 */
function isQuorumLost(overview) {
  if (!quorumLoss) return false;
  const blockTimeMs = performance.now() - (overview.block_age_ms ?? 0);
  const hasLaterBlock = (overview.height ?? 0) > quorumLoss.height && blockTimeMs > quorumLoss.timeMs + BLOCK_DELAY_MS;
  return isHalted(overview) || !hasLaterBlock;
}

/**
 * Returns the ledger's height if the nodes that answer are too few to extend it, and otherwise null.
 * @param {Overview} overview
 */
export function findHaltedHeight(overview) {
  return isQuorumLost(overview) ? overview.height : null;
}

/** @param {Overview} overview */
function hasNoWorkingVenue({ venues }) {
  return venues.every((venue) => venue.is_retired || [venue.decision, venue.instruction].map(getTone).includes("red"));
}

/** @param {Overview} overview */
function isAtRisk(overview) {
  const margin = computeSettlementMargin(overview);
  return margin !== null && margin <= 0 && !isHalted(overview);
}

/** @param {Overview} overview */
function renderStatus(overview) {
  const selectBadge = () => {
    if (isHalted(overview)) return createBadge("red", "Halted");
    if (isQuorumLost(overview)) return createBadge("red", "No quorum");
    const hasUnknownState = listCommittees(overview).map(getTone).includes("gray");
    if (overview.height === null || hasUnknownState || quorumLoss) return createBadge("gray", "Connecting");
    if (hasNoWorkingVenue(overview)) return createBadge("red", "No venue");
    if (isAtRisk(overview)) return createBadge("amber", "At risk");
    return overview.is_synchronized ? createBadge("green", "Live") : createBadge("blue", "Synchronizing");
  };
  const nodes = listNodes(overview);
  updateChildren(
    "status",
    selectBadge(),
    createElement("span", {}, `Height ${formatCount(overview.height)}`),
    createElement("span", {}, `${countReady(nodes)} of ${nodes.length} nodes ready`),
  );
  updateChildren(
    "footer",
    "Read-only, from public data. Six settlement nodes confirm each record and bond of network ",
    createElement("code", {}, overview.network_id),
    ". Each node reports its own health. Times are UTC.",
  );
}

/** @param {Overview} overview */
function renderAlerts(overview) {
  /** @type {[tone: string, text: string][]} */
  const alerts = [];
  if (isHalted(overview))
    alerts.push(["red", "The console sees no new block. While the ledger is halted, no deadline passes."]);
  for (const { name, nodes, threshold } of listCommittees(overview).filter((committee) =>
    committee.name === "settlement" ? isQuorumLost(overview) : getTone(committee) === "red",
  )) {
    alerts.push(["red", `Committee ${name} has ${countReady(nodes)} ready nodes, and needs ${threshold}.`]);
  }
  if (hasNoWorkingVenue(overview)) alerts.push(["red", "No venue has a quorum, so no order can trade."]);
  if (computeSettlementMargin(overview) === 0)
    alerts.push(["amber", "One more failure of a settlement node halts the ledger."]);
  const unhealthyNodes = listNodes(overview).filter((node) => node.state !== "ready" && node.state !== "unknown");
  for (const state of new Set(unhealthyNodes.map((node) => node.state))) {
    const names = unhealthyNodes.filter((node) => node.state === state).map((node) => node.name);
    const remainder = names.length > MAX_NAMES_IN_ALERT ? ` and ${names.length - MAX_NAMES_IN_ALERT} more` : "";
    alerts.push(["amber", `${formatName(state)}: ${names.slice(0, MAX_NAMES_IN_ALERT).join(", ")}${remainder}`]);
  }
  updateChildren("alerts", ...alerts.map(([tone, text]) => createElement("p", { class: `alert ${tone}` }, text)));
}

/**
 * @param {string} label
 * @param {[value: string, unit: string]} figure
 * @param {string} note
 * @param {string} tone
 */
function createFigure(label, [value, unit], note, tone = "") {
  return createElement(
    "div",
    { class: "panel", "data-figure": label },
    createElement("p", { class: "label" }, label),
    createElement("p", { class: `value ${tone}` }, value, createElement("span", { class: "unit" }, unit)),
    createNote(note),
  );
}

/** @param {Overview} overview */
function renderFigures({ series, claims, venues, is_synchronized, has_every_claim, challenge_window_ms }) {
  const samples = is_synchronized ? series.slice(-AVERAGED_SECONDS) : [];
  const rate = samples.length > 0 ? samples.reduce((sum, sample) => sum + sample.trades, 0) / samples.length : null;
  const latencies = samples.flatMap((sample) => sample.latency_ms ?? []);
  const formatClaims = (/** @type {number} */ count) =>
    is_synchronized ? `${has_every_claim ? "" : "≥ "}${formatCount(count)}` : ABSENT;
  const isChallenged = is_synchronized && claims.challenged > 0;
  const isResponseNext =
    isChallenged && (claims.response_deadline_in_ms ?? Infinity) <= (claims.challenge_deadline_in_ms ?? Infinity);
  const deadlineMs = isResponseNext ? claims.response_deadline_in_ms : claims.challenge_deadline_in_ms;
  const freeCounts = venues.flatMap((venue) => (venue.is_retired ? [] : (venue.collateral?.free_claims ?? [])));
  const hasBonds = freeCounts.length > 0;
  updateChildren(
    "figures",
    createFigure(
      "Throughput",
      [formatCount(rate !== null && rate >= 100 ? Math.round(rate) : rate), "trades/s"],
      `mean of the last ${AVERAGED_SECONDS} s`,
    ),
    createFigure(
      "Block latency",
      splitDuration(latencies.length > 0 ? Math.max(...latencies) : null),
      `worst of the last ${AVERAGED_SECONDS} s`,
    ),
    createFigure(
      "Pending claims",
      [formatClaims(claims.pending), ""],
      `challenge window ${formatDuration(challenge_window_ms)}`,
    ),
    createFigure(
      "Challenged claims",
      [formatClaims(claims.challenged), ""],
      `${formatClaims(claims.defended)} more defended`,
      isChallenged ? "amber" : "",
    ),
    createFigure(
      "Nearest deadline",
      splitDuration(is_synchronized ? deadlineMs : null),
      isResponseNext ? "to answer a challenge" : "until a claim settles",
      isResponseNext ? "amber" : "",
    ),
    createFigure(
      "Free bond",
      [hasBonds ? formatCompactCount(freeCounts.reduce((sum, count) => sum + count)) : ABSENT, "claims"],
      `lowest venue ${hasBonds ? formatCount(Math.min(...freeCounts)) : ABSENT}`,
    ),
  );
}

/** @param {Overview} overview */
function renderCharts({ series }) {
  renderChart(
    "throughput",
    "Trades per second",
    series,
    [
      { title: "On the ledger", tone: "green", getValue: (sample) => sample.trades },
      { title: "Final", tone: "blue", getValue: (sample) => sample.settlements },
      { title: "Challenged", tone: "amber", getValue: (sample) => sample.challenges },
    ],
    formatCount,
  );
  renderChart(
    "latency",
    "Block latency",
    series,
    [
      { title: "Proposal to verified certificate", tone: "blue", getValue: (sample) => sample.latency_ms },
      { title: "Block interval", tone: "gray", getValue: (sample) => sample.interval_ms },
    ],
    formatDuration,
  );
}

/** @param {Overview} overview */
function renderSettlement(overview) {
  const { settlement } = overview;
  const margin = computeSettlementMargin(overview);
  const createTile = (/** @type {NamedNode} */ node, /** @type {number} */ index) =>
    createElement(
      "div",
      { class: `tile ${node.state}`, title: describeNode(node), "data-node": node.name },
      createElement("b", {}, String(index)),
      createNote(
        node.state === "ready" || node.state === "lagging"
          ? `lag ${formatCount(node.lag_blocks)}`
          : formatName(node.state),
      ),
    );
  const { nodes, threshold } = settlement;
  updateChildren(
    "settlement",
    createHeading(
      "Settlement committee",
      createNote(`${threshold} sign each block and see no plaintext. Lag is in blocks.`),
      createBadge(getTone(settlement), `${countReady(nodes)} of ${nodes.length} ready`),
      margin !== null &&
        margin >= 0 &&
        createBadge(getTone(settlement), `Tolerates ${margin} more ${margin === 1 ? "failure" : "failures"}`),
    ),
    createElement("div", { class: "tiles" }, ...addNames("settlement", nodes).map(createTile)),
  );
}

/**
 * @param {Venue} venue
 * @param {"decision" | "instruction"} kind
 */
function createCommitteeCell(venue, kind) {
  const { nodes } = venue[kind];
  const lagsMs = nodes.flatMap((node) => node.lag_ms ?? []);
  return [
    createDots(addNames(`${kind}-${venue.id}`, nodes)),
    createNote(`lag ${formatDuration(lagsMs.length > 0 ? Math.max(...lagsMs) : null)}`),
  ];
}

/** @param {Venue} venue */
function createVenueBadge({ is_retired, decision, instruction, collateral }) {
  const tones = [getTone(decision), getTone(instruction)];
  if (is_retired) return createBadge("gray", "Retired");
  if (tones.includes("red")) return createBadge("red", "No quorum");
  if (tones.includes("gray") || !collateral) return createBadge("gray", "Unknown");
  if (collateral.is_suspended) return createBadge("amber", "Claims suspended");
  return tones.includes("amber") ? createBadge("amber", "Degraded") : createBadge("green", "Ready");
}

/** @param {Venue} venue */
function formatVenueMargin({ is_retired, decision, instruction }) {
  const margin = Math.min(computeFaultMargin(decision), computeFaultMargin(instruction));
  const isKnown = !is_retired && getTone(decision) !== "gray" && getTone(instruction) !== "gray";
  return formatCount(isKnown && margin >= 0 ? margin : null);
}

/** @param {Venue} venue */
function createBondCell({ collateral }) {
  if (!collateral) return ABSENT;
  const { free_claims, locked_claims } = collateral;
  const meter = createElement("meter", {
    value: free_claims,
    max: Math.max(1, free_claims + locked_claims),
    title: `${formatCount(locked_claims)} locked`,
  });
  return [formatCount(free_claims), meter];
}

/** @param {Overview} overview */
function renderVenues(overview) {
  const formatClaims = (/** @type {number} */ count) => formatCount(overview.is_synchronized ? count : null);
  const table = createTable(overview.venues, [
    { title: "Venue", createCell: (venue) => String(venue.id) },
    { title: "State", createCell: createVenueBadge },
    {
      title: `Decision committee, ${overview.venues[0]?.decision.threshold} sign`,
      createCell: (venue) => createCommitteeCell(venue, "decision"),
    },
    {
      title: `Instruction quorum, ${overview.venues[0]?.instruction.threshold} sign`,
      createCell: (venue) => createCommitteeCell(venue, "instruction"),
    },
    { title: "Fault margin", isNumeric: true, createCell: formatVenueMargin },
    { title: "Pending", isNumeric: true, createCell: (venue) => formatClaims(venue.claims.pending) },
    { title: "Challenged", isNumeric: true, createCell: (venue) => formatClaims(venue.claims.challenged) },
    {
      title: "Response due in",
      isNumeric: true,
      createCell: (venue) => formatDuration(overview.is_synchronized ? venue.claims.response_deadline_in_ms : null),
    },
    {
      title: "Evidence cap used",
      isNumeric: true,
      createCell: ({ collateral }) => (collateral ? `${Math.round(100 * collateral.evidence_weight_ratio)}%` : ABSENT),
    },
    {
      title: "Bond",
      isNumeric: true,
      createCell: ({ collateral }) => formatCount(collateral && collateral.available + collateral.locked),
    },
    { title: "Free bond, in claims", isNumeric: true, createCell: createBondCell },
  ]);
  const others = createElement(
    "div",
    { class: "others" },
    createNote("Gateways, issuers and challengers"),
    createDots(listOtherNodes(overview)),
  );
  updateChildren("venues", createHeading("Venues"), table, others);
}

/** @param {Overview} overview */
function renderNodes(overview) {
  const table = createTable(listNodes(overview), [
    { title: "Node", createCell: (node) => node.name },
    { title: "State", createCell: (node) => createBadge(node.state, formatName(node.state)) },
    { title: "Key", createCell: (node) => createElement("code", { title: node.key }, abbreviateHex(node.key)) },
    { title: "Height", isNumeric: true, createCell: (node) => formatCount(node.height) },
    { title: "Lag in blocks", isNumeric: true, createCell: (node) => formatCount(node.lag_blocks) },
    { title: "Lag in time", isNumeric: true, createCell: (node) => formatDuration(node.lag_ms) },
  ]);
  updateChildren("nodes", table);
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  recordQuorumLoss(overview);
  for (const render of [
    renderStatus,
    renderAlerts,
    renderFigures,
    renderCharts,
    renderSettlement,
    renderVenues,
    renderNodes,
  ]) {
    render(overview);
  }
}
