// @ts-check
// Polls the HTTP API and shows the page that the URL fragment names.
import { renderMetrics, renderQueries, renderQuery, renderSummary, renderWorkers } from "./pages.js";

const REFRESH_INTERVAL_MILLIS = 1000;

/** @type {(path: string) => Promise<any>} */
const fetchJson = async (path) => {
  // The base omits any credentials of the page's URL, which fetch refuses.
  const response = await fetch(new URL(`v1/${path}`, location.origin + location.pathname));
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
};

/**
 * Replaces only the children that changed, which keeps selections and scroll positions in the others.
 * @type {(elementId: string, children: Node[]) => void}
 */
const updateChildren = (elementId, children) => {
  const parent = /** @type {HTMLElement} */ (document.getElementById(elementId));
  if (parent.childNodes.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  [...parent.childNodes].forEach((node, index) => node.isEqualNode(children[index]) || node.replaceWith(children[index]));
};

/** @type {() => Promise<void>} */
const renderPage = async () => {
  const fragment = location.hash;
  const [pageName, queryId] = fragment.slice(1).split("/");
  const [{ status }, metrics] = await Promise.all([fetchJson("cluster"), fetchJson("metrics")]);
  if (!status.is_leader) {
    throw new Error(`This coordinator is a standby. The leader is ${status.leader_url ?? "not elected yet"}.`);
  }
  updateChildren("summary", renderSummary(metrics));
  let content;
  if (pageName === "workers") {
    content = renderWorkers(status.workers);
  } else if (pageName === "metrics") {
    content = renderMetrics(metrics);
  } else if (queryId) {
    content = renderQuery(await fetchJson(`queries/${encodeURIComponent(queryId)}`));
  } else {
    content = renderQueries(await fetchJson("queries"));
  }
  if (fragment === location.hash) {
    updateChildren("content", content);
  }
};

/** @type {() => Promise<void>} */
const refreshPage = async () => {
  const notice = await renderPage().then(() => "", (error) => error.message);
  updateChildren("notice", [new Text(notice)]);
};

/** @type {() => Promise<void>} */
const refreshPeriodically = async () => {
  await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
};

window.addEventListener("hashchange", refreshPage);
refreshPeriodically();
