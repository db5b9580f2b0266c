// The receipt explorer. The URL's fragment selects what it shows: `#block/HEIGHT[/INDEX]` or `#nullifier/HEX`.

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
} from "./dom.js";
import { ABSENT, abbreviateHex, formatCount, formatName, formatTime } from "./format.js";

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
        deadline_ms: record.deadline_ms,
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
        `${new Date(header.wall_time_ms).toISOString()}, ${formatCount(record_count)} public ${record_count === 1 ? "record" : "records"}`,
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
  renderDetail(createBlock(page, 1), pager);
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

/**
 * @param {unknown} error
 * @param {AbortSignal} signal
 */
function showFailure(error, signal) {
  if (signal.aborted) return;
  const { name, message } = error instanceof Error ? error : new Error(String(error));
  const reason = name === "TimeoutError" ? `the console did not answer within ${LOOKUP_TIMEOUT_MS / 1000} s` : message;
  renderDetail(createElement("p", { class: "alert red", role: "alert" }, `Lookup failed: ${reason}`));
}

/** @param {(signal: AbortSignal) => Promise<void>} show */
async function runLookup(show) {
  lookup.abort();
  lookup = new AbortController();
  const { signal } = lookup;
  renderDetail(createNote("Reading and verifying…"));
  await show(signal).catch((error) => showFailure(error, signal));
  if (signal.aborted) return;
  getElement("detail").focus({ preventScroll: true });
  getElement("detail").scrollIntoView({ block: "start" });
}

export function showFragment() {
  const [, height, offset] = location.hash.match(/^#block\/(\d+)(?:\/(\d{1,9}))?$/) ?? [];
  const [, nullifier] = location.hash.match(/^#nullifier\/([0-9a-f]{64})$/i) ?? [];
  if (height) runLookup((signal) => showBlock(height, Number(offset ?? 0), signal));
  else if (nullifier) runLookup((signal) => showNullifier(nullifier, signal));
  else if (location.hash)
    runLookup(() => Promise.reject(new Error(`the link ${location.hash} names no block or nullifier`)));
  else {
    lookup.abort();
    renderIntroduction();
  }
}

/**
 * Accepts a nullifier in either case and with a `0x` prefix, and a height with separators.
 * @param {string} query
 */
export function submitQuery(query) {
  const text = query.trim().toLowerCase();
  const [, nullifier] = text.match(/^(?:0x)?([0-9a-f]{64})$/) ?? [];
  const height = /^\d{1,3}([, _]\d{3})+$|^\d{1,19}$/.test(text) && text.replaceAll(/\D/g, "");
  if (nullifier || height) {
    history.pushState(null, "", nullifier ? `#nullifier/${nullifier}` : `#block/${height}`);
    showFragment();
  } else {
    runLookup(() =>
      Promise.reject(new Error(`expected a height or a nullifier of 64 hexadecimal digits, got "${query}"`)),
    );
  }
}
