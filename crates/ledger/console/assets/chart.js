/** @import { Sample } from "./api.js" */
import { createElement, createHeading, getElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{title: string, tone: string, getValue: (sample: Sample) => number | null}} Curve */

const HEIGHT = 160;
const MARGIN = { top: 8, right: 4, bottom: 22, left: 50 };
const PANEL_INSET = 34;
const MIN_SECONDS = 60;
const GRID_LINE_COUNT = 4;
const MIN_TICK_SPACING = 90;

/**
 * Returns the least round step with which the grid reaches `maximum`.
 * @param {number} maximum
 */
function selectStep(maximum) {
  const minimumStep = Math.max(1, maximum / GRID_LINE_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return [1, 2, 3, 5, 8].map((factor) => factor * magnitude).find((step) => step >= minimumStep) ?? 10 * magnitude;
}

/**
 * Draws `curves` in the panel `id`. The first is filled, and drawn on top.
 * @param {string} id
 * @param {string} title
 * @param {Sample[]} samples
 * @param {Curve[]} curves
 * @param {(value: number) => string} formatValue
 */
export function renderChart(id, title, samples, curves, formatValue) {
  const width = getElement(id).offsetWidth - PANEL_INSET;
  const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
  const lastSecond = samples.at(-1)?.second ?? Math.floor(Date.now() / 1000);
  const spanSeconds = Math.max(MIN_SECONDS, samples.length - 1);
  const step = selectStep(
    Math.max(0, ...curves.flatMap((curve) => samples.map((sample) => curve.getValue(sample) ?? 0))),
  );
  const getX = (/** @type {number} */ second) => right - ((lastSecond - second) / spanSeconds) * (right - MARGIN.left);
  const getY = (/** @type {number} */ value) => bottom - (value / (step * GRID_LINE_COUNT)) * (bottom - MARGIN.top);

  const svg = createElement("svg", {
    class: "chart",
    viewBox: `0 0 ${width} ${HEIGHT}`,
    role: "img",
    "aria-label": title,
  });
  for (let index = 0; index <= GRID_LINE_COUNT; index++) {
    const y = getY(index * step);
    svg.append(createElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }));
    svg.append(
      createElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)),
    );
  }
  const tickSeconds = [15, 30, 60].find((seconds) => right - getX(lastSecond - seconds) >= MIN_TICK_SPACING) ?? 120;
  for (let second = lastSecond - (lastSecond % tickSeconds); getX(second) >= MARGIN.left; second -= tickSeconds) {
    if (right - getX(second) < MIN_TICK_SPACING / 3) continue;
    svg.append(
      createElement("text", { x: getX(second), y: HEIGHT - 4, "text-anchor": "middle" }, formatTime(second * 1000)),
    );
  }
  for (const curve of curves.toReversed()) {
    const points = samples.flatMap((sample) => {
      const value = curve.getValue(sample);
      return value === null ? [] : [{ x: getX(sample.second).toFixed(1), y: getY(value).toFixed(1) }];
    });
    if (points.length === 0) continue;
    const path = `M${points.map(({ x, y }) => `${x},${y}`).join("L")}`;
    if (curve === curves[0]) {
      svg.append(createElement("path", { class: `area ${curve.tone}`, d: `${path}V${bottom}H${points[0]?.x}Z` }));
    }
    svg.append(createElement("path", { class: `curve ${curve.tone}`, d: path }));
  }
  const legends = curves.map((curve) => createElement("span", { class: `legend ${curve.tone}` }, curve.title));
  updateChildren(id, createHeading(title, ...legends), svg);
}
