// @ts-check
// The finished queries. Its filter searches the whole history.
import { fetchJson } from "./api.js";
import { createHtml } from "./elements.js";
import { createQueryTable } from "./queries.js";
import { formatFilter, getParameter } from "./route.js";

/** @typedef {{key: string, queries: import("./queries.js").Query[], before: ?string, render: () => Element[]}} Search */

const PAGE_SIZE = 100;

/** @type {?Search} */
let latestSearch = null;

/** @type {(search: Pick<Search, "queries" | "before">) => boolean} */
const isComplete = ({ queries, before }) => before === null || queries.length >= PAGE_SIZE;

/** @type {(search: Pick<Search, "queries" | "before">, filter: string) => Element[]} */
const renderHistory = (search, filter) => [
  createHtml(
    "p",
    {},
    filter ? `The finished queries that contain “${filter}”, newest first. ` : "The finished queries, newest first. ",
    !isComplete(search)
      ? "Searching older queries…"
      : search.before === null
        ? "This is the last page."
        : createHtml("a", { href: `#history/${search.before}${formatFilter()}` }, "Older queries"),
  ),
  createQueryTable(search.queries, true),
];

/**
 * Each request reads a bounded part of the archive, so refreshes continue the search until the page is full.
 * @type {(before: string | undefined, isRefresh: boolean) => Promise<() => Element[]>}
 */
export const loadHistoryPage = async (before, isRefresh) => {
  const filter = getParameter("filter").trim();
  const key = JSON.stringify([before, filter]);
  const previous = isRefresh && latestSearch?.key === key ? latestSearch : null;
  if (previous && isComplete(previous)) {
    return previous.render;
  }
  const cursor = previous?.before ?? before;
  const parameters = new URLSearchParams({ search: filter, ...(cursor && { before: cursor }) });
  const { queries, next_before } = await fetchJson(`query-history?${parameters}`);
  const result = { queries: [...(previous?.queries ?? []), ...queries], before: next_before?.toString() ?? null };
  latestSearch = { key, ...result, render: () => renderHistory(result, filter) };
  return latestSearch.render;
};
