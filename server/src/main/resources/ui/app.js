// @ts-check
// Polls the HTTP API, shows the page that the URL fragment names, and handles the events of its controls.
import { ApiError, fetchJson, signOut } from "./api.js";
import { renderAuditLog, renderEvents, renderMetrics, renderSummary, renderWorkers } from "./cluster.js";
import { createHtml } from "./elements.js";
import { loadHistoryPage } from "./history.js";
import { patchChildren } from "./patch.js";
import { loadQueryPage, renderQueries } from "./queries.js";
import { decodeText, formatFilter, getPath, setParameter } from "./route.js";
import { loadRunPage, renderRuns } from "./runs.js";
import { loadStatementPage } from "./statement.js";

/** @typedef {import("./elements.js").Child} Child */

const REFRESH_INTERVAL_MILLIS = 1000;
const STALE_TIMEOUT_MILLIS = 3000;
const TYPING_DELAY_MILLIS = 300;

/** @type {?{path: string, loadTime: Date, render: () => Element[]}} */
let currentPage = null;
let latestRefreshId = 0;
let refreshTimer = 0;
/** @type {string[]} */
let otherCoordinatorUrls = [];
/** @type {Map<string, number>} */
const scrollOffsetsByPath = new Map();

/** @type {(elementId: string, children: Node[]) => void} */
const updateElement = (elementId, children) =>
  patchChildren(/** @type {HTMLElement} */ (document.getElementById(elementId)), children);

/** @type {(url: string) => Element} */
const createCoordinatorLink = (url) => createHtml("a", { href: url + location.hash }, url);

/** @type {() => Child[]} */
const suggestCoordinators = () =>
  otherCoordinatorUrls.flatMap((url, index) => [index === 0 ? " Try " : " Or ", createCoordinatorLink(url), "."]);

/** @type {(leaderUrl?: string) => Child[]} */
const describeStandby = (leaderUrl) => [
  "This coordinator is a standby. The leader is ",
  leaderUrl ? createCoordinatorLink(leaderUrl) : "not elected yet",
  ".",
];

/** @type {(...cause: Child[]) => void} */
const markStale = (...cause) => {
  if (currentPage?.path !== getPath()) {
    currentPage = null;
    updateElement("content", []);
  }
  const age = currentPage ? ` The data below is stale: it is from ${currentPage.loadTime.toLocaleString()}.` : "";
  updateElement("notice", [createHtml("p", {}, ...cause, age)]);
  document.body.classList.add("stale");
};

/** @type {(path: string, status: any, metrics: Record<string, number>) => Promise<() => Element[]>} */
const loadPage = async (path, status, metrics) => {
  const [pageName, id, statementIndex] = path.split("/").map(encodeURIComponent);
  switch (pageName) {
    case "workers":
      return () => renderWorkers(status.workers);
    case "events":
      return renderEvents.bind(null, await fetchJson("events"));
    case "audit":
      return renderAuditLog.bind(null, await fetchJson(id ? `audit?before=${id}` : "audit"));
    case "metrics":
      return () => renderMetrics(metrics);
    case "queries":
      return id ? loadQueryPage(id) : renderQueries.bind(null, await fetchJson("queries?brief=true"));
    case "history":
      return loadHistoryPage(id, currentPage?.path === path);
    case "statements":
      return loadStatementPage(id, Number(statementIndex));
    default:
      // A run id may contain slashes.
      return id
        ? loadRunPage(decodeText(path.slice(path.indexOf("/") + 1)), currentPage?.path === path)
        : renderRuns.bind(null, await fetchJson("runs"));
  }
};

/** @type {(path: string) => Promise<() => void>} Loads the data of `path`, and returns the function that shows it. */
const loadUpdate = async (path) => {
  const [{ status }, metrics] = await Promise.all([fetchJson("cluster"), fetchJson("metrics")]);
  otherCoordinatorUrls = status.other_coordinator_urls;
  if (!status.is_leader) {
    return () => markStale(...describeStandby(status.leader_url));
  }
  const render = await loadPage(path, status, metrics);
  return () => {
    const isNavigation = currentPage?.path !== path;
    // While a mouse button is down, its target must not move.
    if (!isNavigation && document.querySelector("main:active")) {
      return;
    }
    currentPage = currentPage?.render === render ? currentPage : { path, loadTime: new Date(), render };
    document.body.classList.remove("stale");
    updateElement("notice", []);
    updateElement("summary", [renderSummary(metrics)]);
    updateElement("content", render());
    if (isNavigation) {
      scrollTo(0, scrollOffsetsByPath.get(path) ?? 0);
    }
  };
};

/** @type {(error: Error) => Child[]} */
const describeError = (error) => {
  if (!(error instanceof ApiError)) {
    return ["The coordinator is unreachable. Retrying; a standby may have become the leader.", ...suggestCoordinators()];
  }
  // A standby cannot check a token, so only its error names the leader.
  return error.code === "NOT_LEADER" ? describeStandby(error.message.match(/https?:\/\/\S+/)?.[0]) : [`${error.message}.`];
};

/** @type {() => Promise<void>} Supersedes any refresh in progress, and schedules the next. */
const refreshPage = async () => {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(
    () => markStale("The coordinator is not responding. It may be paused or overloaded.", ...suggestCoordinators()),
    STALE_TIMEOUT_MILLIS,
  );
  let isRefused = false;
  const applyUpdate = await loadUpdate(getPath()).catch((error) => {
    isRefused = error.code === "PERMISSION_DENIED";
    return () => markStale(...describeError(error));
  });
  if (refreshId === latestRefreshId) {
    clearTimeout(refreshTimer);
    // Each refusal is a permanent audit event.
    refreshTimer = isRefused ? 0 : setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
    applyUpdate();
  }
};

/** @type {(delayMillis: number) => void} Supersedes any refresh in progress. */
const scheduleRefresh = (delayMillis) => {
  latestRefreshId++;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, delayMillis);
};

/** @type {(control: {name: string, value: string}) => void} */
const applyControl = ({ name, value }) => {
  setParameter(name, value);
  updateElement("content", currentPage?.render() ?? []);
  if (name === "baseline") {
    refreshPage();
  } else if (name === "filter" && getPath().startsWith("history")) {
    history.replaceState(null, "", `#history${formatFilter()}`);
    scheduleRefresh(TYPING_DELAY_MILLIS);
  }
};

document.addEventListener("input", ({ target }) => applyControl(/** @type {HTMLInputElement} */ (target)));
document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) {
    return;
  }
  const { cancelPath, confirmation } = target.dataset;
  if (target.name) {
    applyControl(target);
  } else if (target.id === "sign-out") {
    target.disabled = true;
    signOut();
  } else if (cancelPath && confirm(confirmation)) {
    fetchJson(cancelPath, "POST").then(refreshPage, (error) =>
      alert(`The cancellation was not confirmed: ${error.message}`),
    );
  }
});
history.scrollRestoration = "manual";
window.addEventListener("scroll", () => currentPage?.path === getPath() && scrollOffsetsByPath.set(getPath(), scrollY));
window.addEventListener("hashchange", refreshPage);
refreshPage();
