// Builds elements and formats values. Strings always become text nodes, never markup.

/** @typedef {Node | string | number} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children.map((child) => (child instanceof Node ? child : String(child))));
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const createElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const createSvgElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(headings: string[], rows: Child[][]) => HTMLElement} */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}

/** @type {(text: string) => HTMLElement} */
export const createHint = (text) => createElement("p", { class: "hint" }, text);

/** @type {(severity: string, text: string) => HTMLElement} */
export const createLabel = (severity, text) => createElement("span", { class: severity }, text);

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(count: number) => string} */
export const formatCount = (count) => count.toLocaleString("en-US");

/** @type {(durationMs: number) => string} */
export function formatDuration(durationMs) {
  const minutes = Math.floor(durationMs / 60_000);
  const clock = `${Math.floor(minutes / 60) % 24}h ${String(minutes % 60).padStart(2, "0")}m`;
  return minutes >= 1440 ? `${Math.floor(minutes / 1440)}d ${clock}` : clock;
}

/** @type {(timeMs: number) => string} */
export const formatTime = (timeMs) => `T+${formatDuration(timeMs)}`;
