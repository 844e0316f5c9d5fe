// @ts-check
// The URL fragment is PATH?PARAMETERS. The parameters hold the filter, sort order and page of the view.

/** @type {() => string} */
export const getPath = () => location.hash.slice(1).split("?")[0] || "runs";

/** @type {(text: string) => string} A browser leaves a typed percent sign unencoded. */
export const decodeText = (text) => new URLSearchParams(`=${text.replace(/[+&]/g, encodeURIComponent)}`).get("") ?? "";

/** @type {() => URLSearchParams} */
const parseParameters = () => new URLSearchParams(location.hash.split("?")[1]);

/** @type {(name: string) => string} */
export const getParameter = (name) => parseParameters().get(name) ?? "";

/** @type {(name: string, value: string) => void} Any parameter other than `page` also resets the page. */
export const setParameter = (name, value) => {
  const parameters = parseParameters();
  parameters.delete("page");
  parameters.delete(name);
  if (value) {
    parameters.set(name, value);
  }
  history.replaceState(null, "", `#${getPath()}${parameters.size > 0 ? "?" : ""}${parameters}`);
};

/** @type {() => string} The parameters of a link that keeps only the filter. */
export const formatFilter = () =>
  getParameter("filter") ? `?${new URLSearchParams({ filter: getParameter("filter") })}` : "";
