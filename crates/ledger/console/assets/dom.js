// Builds and updates the page. A string always becomes a text node, so no value is ever parsed as markup.

/** @typedef {Node | string | null | false} Child */
/** @typedef {Record<string, string | number>} Attributes */
/**
 * @template Row
 * @typedef {{title: string, isNumeric?: boolean, createCell: (row: Row) => Child | Child[]}} Column
 */

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {...Child} children
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * Makes the children of element `id` equal to `children`. Unchanged nodes stay, with their focus, selection, tooltip
 * and scroll position.
 * @param {string} id
 * @param {...Child} children
 */
export function updateChildren(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchChildren(current, next) {
  const nextNodes = [...next.childNodes];
  for (const [index, node] of nextNodes.entries()) {
    const existing = current.childNodes[index];
    if (!existing) current.append(node);
    else if (existing instanceof Element && node instanceof Element && existing.tagName === node.tagName) {
      for (const name of existing.getAttributeNames()) if (!node.hasAttribute(name)) existing.removeAttribute(name);
      for (const { name, value } of node.attributes)
        if (existing.getAttribute(name) !== value) existing.setAttribute(name, value);
      patchChildren(existing, node);
    } else if (!existing.isEqualNode(node)) existing.replaceWith(node);
  }
  while (current.childNodes.length > nextNodes.length) current.lastChild?.remove();
}

/**
 * @param {string} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

/** @param {...Child} children */
export function createNote(...children) {
  return createElement("span", { class: "note" }, ...children);
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export function createHeading(title, ...children) {
  return createElement("div", { class: "heading" }, createElement("h2", {}, title), ...children);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 */
export function createTable(rows, columns) {
  const getAttributes = (/** @type {{title: string, isNumeric?: boolean}} */ column) => ({
    class: column.isNumeric ? "number" : "",
    "data-title": column.title,
  });
  const titles = columns.map((column) => createElement("th", getAttributes(column), column.title));
  const createRow = (/** @type {Row} */ row) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) => createElement("td", getAttributes(column), ...[column.createCell(row)].flat())),
    );
  const head = createElement("thead", {}, createElement("tr", {}, ...titles));
  return createElement(
    "div",
    { class: "scroll" },
    createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow))),
  );
}

/**
 * Returns a function that shows its rows in element `id`. They do not change under the pointer or the keyboard focus,
 * and the heading is marked for that time.
 * @template Row
 * @param {{id: string, title: string, emptyText: string, columns: Column<Row>[]}} options
 */
export function createLiveTable({ id, title, emptyText, columns }) {
  /** @type {Row[]} */
  let shownRows = [];
  return (/** @type {Row[]} */ rows, /** @type {boolean} */ isSynchronized) => {
    // On a touch screen, :hover stays set after a tap.
    const selector = matchMedia("(hover: none)").matches ? "tbody :focus-visible" : "tbody:hover, tbody :focus-visible";
    const isPaused = getElement(id).querySelector(selector) !== null;
    if (!isPaused) shownRows = rows;
    updateChildren(
      id,
      createHeading(title, isPaused && createBadge("gray", "Paused")),
      shownRows.length > 0
        ? createTable(shownRows, columns)
        : createNote(isSynchronized ? emptyText : "The console has not read the records yet."),
    );
  };
}

/** The console's server has not answered, so the request may succeed once it does. */
export class UnreachableError extends Error {}

/**
 * Returns the resource at `path`, or throws the server's error message.
 * @param {string} path
 * @param {AbortSignal} signal
 */
export async function fetchJson(path, signal) {
  const response = await fetch(path, { signal }).catch((error) => {
    throw signal.aborted ? error : new UnreachableError("the console is unreachable");
  });
  if (response.ok) return response.json();
  // A reverse proxy's error page is not JSON.
  const body = await response.json().catch(() => null);
  if (body?.error) throw new Error(body.error);
  throw new UnreachableError(`the server answered with HTTP status ${response.status}`);
}
