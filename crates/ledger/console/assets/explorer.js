// The receipt explorer. The URL's fragment selects what it shows: `#block/HEIGHT[/INDEX]`, `#nullifier/HEX`, or
// `#query=TEXT` for a query that is neither.

/** @import { BlockPage, NullifierSearch, RecordSummary } from "./api.js" */
/** @import { Child, Column } from "./dom.js" */
import {
  createBadge,
  createElement,
  createHeading,
  createLiveTable,
  createNote,
  fetchJson,
  getElement,
  UnreachableError,
} from "./dom.js";
import { ABSENT, abbreviateHex, formatCount, formatDateTime, formatName, formatTime } from "./format.js";

const SETTLEMENT_NODE_COUNT = 16;
const RECORDS_PER_PAGE = 20;
const LOOKUP_TIMEOUT_MS = 15_000;
const REFRESH_INTERVAL_MS = 2000;
/** @type {Record<string, string>} */
const KIND_TONES = {
  trade_settled: "green",
  claim_settled: "green",
  payment_applied: "green",
  claim_accepted: "blue",
  claim_defended: "blue",
  claim_challenged: "amber",
  claim_rejected: "red",
  instruction_refused: "red",
  operation_refused: "red",
};

let lookup = new AbortController();
/** @type {"answered" | "waiting" | "unreachable"} A lookup that the nodes have not answered stays waiting. */
let lookupState = "answered";
/** @type {number | null} */
let haltedHeight = null;

/** @param {AbortSignal} signal */
function addTimeout(signal) {
  return AbortSignal.any([signal, AbortSignal.timeout(LOOKUP_TIMEOUT_MS)]);
}

/** @param {RecordSummary} record */
function createKindBadge({ kind }) {
  return createBadge(KIND_TONES[kind] ?? "gray", formatName(kind));
}

/** @param {RecordSummary} record */
function createNullifierLink({ nullifier }) {
  return nullifier
    ? createElement("a", { href: `#nullifier/${nullifier}` }, createElement("code", {}, abbreviateHex(nullifier)))
    : ABSENT;
}

/** @type {Column<RecordSummary>[]} */
export const RECORD_COLUMNS = [
  { title: "Record", createCell: createKindBadge },
  { title: "Nullifier", createCell: createNullifierLink },
  { title: "Venue", isNumeric: true, createCell: (record) => formatCount(record.venue) },
  {
    title: "Height",
    isNumeric: true,
    createCell: ({ height, index }) => createElement("a", { href: `#block/${height}/${index}` }, formatCount(height)),
  },
];

export const renderRecentRecords = createLiveTable({
  id: "records",
  title: "Recent records",
  emptyText: "The recent blocks have no records.",
  columns: [
    ...RECORD_COLUMNS,
    { title: "Time", isNumeric: true, createCell: (record) => formatTime(record.wall_time_ms) },
  ],
});

/**
 * Lists every field of `value`, whatever its shape.
 * @param {object} value
 * @returns {Element}
 */
function createFields(value) {
  const entries = Object.entries(value).flatMap(([name, field]) => {
    const isNested = typeof field === "object" && field !== null && Object.keys(field).length > 0;
    const text = typeof field === "object" ? "none" : String(field);
    return [
      createElement("dt", {}, name),
      isNested
        ? createElement("dd", { class: "nested" }, createFields(field))
        : createElement("dd", {}, createElement("code", {}, text)),
    ];
  });
  return createElement("dl", { class: "fields" }, ...entries);
}

/**
 * @param {BlockPage} page
 * @param {number} openCount The number of leading records whose fields are shown.
 */
function createBlock({ certificate, record_count, records }, openCount) {
  const { header, signers } = certificate;
  const createSigner = (/** @type {unknown} */ _, /** @type {number} */ index) => {
    const hasSigned = signers.some((signer) => signer.index === index);
    const title = `settlement-${index} is ${hasSigned ? "" : "not "}in the certificate`;
    return createElement("span", { class: `signer ${hasSigned ? "green" : "gray"}`, title }, String(index));
  };
  // A deadline is on ledger time, which stops during a halt.
  const formatDeadline = (/** @type {number} */ deadlineMs) =>
    `${formatDateTime(header.wall_time_ms + deadlineMs - header.ledger_time_ms)} UTC, or later after a halt`;
  const createRecord = (/** @type {BlockPage["records"][number]} */ record, /** @type {number} */ position) =>
    createElement(
      "details",
      position < openCount ? { class: "record", open: "" } : { class: "record" },
      createElement(
        "summary",
        {},
        createKindBadge(record),
        createNullifierLink(record),
        " ",
        record.venue === null ? "" : createNote(`record ${record.index}`),
      ),
      createFields({
        nullifier: record.nullifier ?? "not public",
        venue: record.venue ?? (record.kind === "trade_settled" ? "not public" : null),
        deadline: record.deadline_ms === null ? null : formatDeadline(record.deadline_ms),
      }),
    );
  return createElement(
    "div",
    { class: "block" },
    createElement(
      "div",
      { class: "heading" },
      createElement(
        "h3",
        {},
        createElement("a", { href: `#block/${header.height}` }, `Block ${formatCount(header.height)}`),
      ),
      createNote(
        `${formatDateTime(header.wall_time_ms)} UTC, ${formatCount(record_count)} public ${record_count === 1 ? "record" : "records"}`,
      ),
      createBadge("green", `Verified: ${signers.length} of ${SETTLEMENT_NODE_COUNT} signatures`),
    ),
    createElement("div", { class: "signers" }, ...Array.from({ length: SETTLEMENT_NODE_COUNT }, createSigner)),
    createElement(
      "details",
      { class: "record" },
      createElement("summary", {}, "Header and certificate"),
      createFields(certificate),
    ),
    ...records.map(createRecord),
  );
}

/** @param {...Child} children */
function renderDetail(...children) {
  const heading = createHeading("What everybody may read");
  getElement("detail").replaceChildren(heading, createElement("div", {}, ...children));
}

function renderIntroduction() {
  const createParagraph = (/** @type {string} */ lead, /** @type {string} */ text) =>
    createElement("p", {}, createElement("b", {}, lead), text);
  renderDetail(
    createElement(
      "div",
      { class: "prose" },
      createParagraph(
        "Select a record, or look up a nullifier or a height. ",
        "The console verifies the block's certificate, and has six settlement nodes confirm its records.",
      ),
      createParagraph("A claim shows ", "its nullifier, venue, deadline and outcome."),
      createParagraph("A proven trade or a payment shows ", "its outcome to whoever knows its nullifier."),
      createParagraph("A record never has ", "a party, an asset, a price, a quantity or an amount of cash."),
    ),
  );
}

/**
 * @param {string} height
 * @param {number} offset
 * @param {AbortSignal} signal
 */
async function showBlock(height, offset, signal) {
  if (haltedHeight !== null && Number(height) > haltedHeight) throw new Error(describeHalt());
  /** @type {BlockPage} */
  const page = await fetchJson(`api/blocks/${height}?offset=${offset}`, addTimeout(signal));
  const createLink = (/** @type {number} */ target, /** @type {string} */ text) =>
    createElement("a", { href: `#block/${height}/${target}` }, text);
  const nextOffset = offset + page.records.length;
  const pager = createElement(
    "div",
    { class: "pager" },
    offset > 0 && createLink(Math.max(0, offset - RECORDS_PER_PAGE), "Earlier records"),
    nextOffset < page.record_count && createLink(nextOffset, "Later records"),
  );
  const note = createNote("Payments are hidden here. Look one up by its nullifier.");
  renderDetail(createBlock(page, 1), pager, createElement("div", { class: "pager" }, note));
}

/**
 * @param {string} nullifier
 * @param {AbortSignal} signal
 * @param {NullifierSearch} [previous] The result that this search continues.
 */
async function showNullifier(nullifier, signal, previous) {
  /** @type {NullifierSearch} */
  const result = await fetchJson(
    `api/nullifiers/${nullifier}${previous ? `?from=${previous.next_from}` : ""}`,
    addTimeout(signal),
  );
  const isUnchanged = previous !== undefined && previous.blocks.length > 0 && result.blocks.length === 0;
  const blocks = [...(previous?.blocks ?? []), ...result.blocks];
  if (!isUnchanged) {
    const progress =
      result.next_from === null
        ? `No record has this nullifier. The search has reached height ${formatCount(result.searched_height)}.`
        : `Searching from height ${formatCount(result.next_from)}…`;
    renderDetail(
      createFields({ nullifier }),
      ...blocks.map((page) => createBlock(page, page.records.length)),
      blocks.length === 0 && createElement("p", { class: "block" }, progress),
    );
  }
  if (result.is_final) return;
  const next = { ...result, blocks, next_from: result.searched_height + 1 };
  const continueSearch = () => {
    if (signal.aborted) return;
    showNullifier(nullifier, signal, next).catch(() => setTimeout(continueSearch, REFRESH_INTERVAL_MS));
  };
  setTimeout(continueSearch, result.next_from === null ? REFRESH_INTERVAL_MS : 0);
}

function describeHalt() {
  return `the ledger is halted at height ${formatCount(haltedHeight)}`;
}

/** @param {unknown} error */
function showFailure(error) {
  const { name, message } = error instanceof Error ? error : new Error(String(error));
  const isTimeout = name === "TimeoutError";
  if (isTimeout || error instanceof UnreachableError) lookupState = "unreachable";
  const reason = isTimeout ? `the console did not answer within ${LOOKUP_TIMEOUT_MS / 1000} s` : message;
  const halt = haltedHeight === null || reason === describeHalt() ? "" : `; ${describeHalt()}`;
  renderDetail(createElement("p", { class: "alert red", role: "alert" }, `Lookup failed: ${reason}${halt}`));
}

/** @param {AbortSignal} signal */
async function showSelection(signal) {
  const [, height, offset] = location.hash.match(/^#block\/(\d+)(?:\/(\d{1,9}))?$/) ?? [];
  const [, nullifier] = location.hash.match(/^#nullifier\/([0-9a-f]{64})$/i) ?? [];
  const query = new URLSearchParams(location.hash.slice(1)).get("query");
  if (height) return showBlock(height, Number(offset ?? 0), signal);
  if (nullifier) return showNullifier(nullifier, signal);
  if (query !== null) throw new Error(`expected a height or a nullifier of 64 hexadecimal digits, got "${query}"`);
  if (location.hash) throw new Error(`the link ${location.hash} names no block or nullifier`);
  renderIntroduction();
}

/** Shows what the fragment selects. Returns false if a later lookup has replaced this one. */
async function runLookup() {
  lookup.abort();
  lookup = new AbortController();
  const { signal } = lookup;
  lookupState = "waiting";
  renderDetail(createNote(`Reading and verifying${haltedHeight === null ? "" : `, while ${describeHalt()}`}…`));
  try {
    await showSelection(signal);
    if (!signal.aborted) lookupState = "answered";
  } catch (error) {
    if (!signal.aborted) showFailure(error);
  }
  return !signal.aborted;
}

export async function showFragment() {
  if (!(await runLookup()) || !location.hash) return;
  getElement("detail").focus({ preventScroll: true });
  getElement("detail").scrollIntoView({ block: "start" });
}

/**
 * Repeats an unanswered lookup once the console is reachable again, and when a halt starts or ends.
 * @param {number | null} latestHaltedHeight
 */
export function refreshLookup(latestHaltedHeight) {
  const hasChanged = latestHaltedHeight !== haltedHeight;
  haltedHeight = latestHaltedHeight;
  if (lookupState === "unreachable" || (lookupState === "waiting" && hasChanged)) runLookup();
}

/**
 * Accepts a nullifier in either case and with a `0x` prefix, and a height with separators.
 * @param {string} query
 */
function createFragment(query) {
  const text = query.trim().toLowerCase();
  const [, nullifier] = text.match(/^(?:0x)?([0-9a-f]{64})$/) ?? [];
  if (nullifier) return `#nullifier/${nullifier}`;
  if (/^\d{1,3}([, _]\d{3})+$|^\d{1,19}$/.test(text)) return `#block/${text.replaceAll(/\D/g, "")}`;
  return `#${new URLSearchParams({ query })}`;
}

/** @param {string} query */
export function submitQuery(query) {
  const fragment = createFragment(query);
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  showFragment();
}
