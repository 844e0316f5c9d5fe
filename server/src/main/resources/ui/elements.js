// @ts-check
// Builds DOM nodes. Strings always become text nodes, so markup in user text is never interpreted.

/** @typedef {Node | string} Child */

/** @type {(element: Element, attributes: Record<string, string | number>, children: Child[]) => Element} */
const fillElement = (element, attributes, children) => {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
};

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => Element} */
export const createHtml = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

/** @type {typeof createHtml} */
export const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(state: string) => Element} */
export const createStateLabel = (state) => createHtml("span", { class: state }, state);

/** @type {(value: number, total: number) => Element} */
export const createProgressBar = (value, total) => createHtml("progress", { value, max: Math.max(1, total) });

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Child>} columns the cell of each row, by column title
 * @returns {Element}
 */
export function createTable(rows, columns) {
  const header = createHtml("tr", {}, ...Object.keys(columns).map((title) => createHtml("th", {}, title)));
  const body = rows.map((row) =>
    createHtml("tr", {}, ...Object.values(columns).map((createCell) => createHtml("td", {}, createCell(row)))),
  );
  return createHtml("table", {}, header, ...body);
}
