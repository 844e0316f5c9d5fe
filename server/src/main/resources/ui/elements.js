// @ts-check
// Builds DOM nodes. Strings always become text nodes, so markup in user text is never interpreted.
import { getParameter } from "./route.js";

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

/** @type {(title: string, value: string, detail: Child) => Element} */
export const createCard = (title, value, detail) =>
  createHtml("div", { class: "card" }, title, createHtml("strong", {}, value), createHtml("small", {}, detail));

/** @type {(error: {code: string, message: string}) => Element} */
export const createErrorText = ({ code, message }) => createHtml("div", { class: "error" }, `${code}: ${message}`);

/** @type {(name: string, options: string[][]) => Element} Edits the URL parameter `name`. An option is [value, title]. */
export const createSelect = (name, options) =>
  createHtml(
    "select",
    { name, value: getParameter(name), "aria-label": name },
    ...options.map(([value, title]) =>
      createHtml("option", { value, "data-key": value, ...(value === getParameter(name) && { selected: "" }) }, title),
    ),
  );

/** @type {(state: string) => boolean} */
export const isTerminal = (state) => ["SUCCEEDED", "FAILED", "CANCELED"].includes(state);

/** @type {(title: string, targetName: string, cancelPath: string) => Element} */
export const createCancelButton = (title, targetName, cancelPath) =>
  createHtml("button", { "data-cancel-path": cancelPath, "data-confirmation": `Cancel ${targetName}?` }, title);

/** @type {(name: string, state: string, kind: "run" | "query", cancelPath: string) => Element} */
export const createHeading = (name, state, kind, cancelPath) =>
  createHtml(
    "div",
    { class: "toolbar heading" },
    createHtml("h2", {}, `${name} `, createStateLabel(state)),
    isTerminal(state) ? "" : createCancelButton(`Cancel ${kind}`, `${kind} ${name}`, cancelPath),
  );
