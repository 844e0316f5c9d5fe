// @ts-check
// The list of queries and the page of one query.
import { fetchJson } from "./api.js";
import { createErrorText, createHeading, createHtml, createProgressBar } from "./elements.js";
import { formatSeconds, formatTime } from "./format.js";
import { createQueryTotals, loadBaseline } from "./query_totals.js";
import { formatFilter } from "./route.js";
import { createStageGraph, createStageTable } from "./stages.js";
import { createFilterableTable, createNumberColumn, createStateColumn } from "./table.js";

/**
 * @typedef {{code: string, message: string}} QueryError
 * @typedef {{query_id: string, name: string, sql: string, state: string, submission_time: string,
 *   elapsed_time: number, error: ?QueryError, principal: string, pool: string, submission_id: ?string,
 *   run_id: ?string, result: ?{row_count: number}, stages: import("./stages.js").Stage[]}} Query
 */

/** @type {(query: Query) => number} */
const computeProgress = ({ state, stages }) =>
  state === "SUCCEEDED"
    ? 1
    : stages.reduce(
        (sum, stage) => sum + stage.completed_task_count / Math.max(1, stage.task_count) / stages.length,
        0,
      );

/** @type {(run: {submission_id: ?string, run_id: ?string}) => Element} */
export const createRunLink = ({ submission_id, run_id }) =>
  createHtml("a", { href: `#runs/${submission_id}` }, `run ${run_id ?? submission_id}`);

/** @type {(query: Query) => string} */
const describeOutcome = ({ error, sql }) => (error ? `${error.code}: ${error.message}` : sql);

/** @type {Record<string, import("./table.js").Column<Query>>} */
const QUERY_COLUMNS = {
  Query: {
    getValue: (query) => `${query.name} ${query.query_id} ${query.run_id ?? ""}`,
    render: (query) =>
      createHtml(
        "div",
        { class: "wrapped" },
        createHtml("a", { href: `#queries/${query.query_id}` }, query.name || query.query_id),
      ),
  },
  User: { getValue: (query) => query.principal },
  State: createStateColumn((query) => query.state),
  Progress: { getValue: computeProgress, render: (query) => createProgressBar(computeProgress(query), 1) },
  Submitted: createNumberColumn((query) => Date.parse(query.submission_time), formatTime),
  Elapsed: createNumberColumn((query) => query.elapsed_time, formatSeconds),
  "SQL or error": {
    getValue: describeOutcome,
    render: (query) => createHtml("div", { class: "wrapped" }, describeOutcome(query).slice(0, 200)),
  },
};

/** @type {(queries: Query[], isSearched: boolean) => Element} */
export const createQueryTable = (queries, isSearched) =>
  createFilterableTable(queries, (query) => query.query_id, QUERY_COLUMNS, isSearched);

/** @type {(queries: Query[]) => Element[]} */
export const renderQueries = (queries) => [
  createHtml(
    "p",
    {},
    "This list has the unfinished and the most recent queries. ",
    createHtml("a", { href: `#history${formatFilter()}` }, "Full history"),
  ),
  createQueryTable(queries, false),
];

/** @type {(statement: Pick<Query, "sql" | "error">) => Element} Numbers the lines, and marks the token at the position of the error. */
export const createSqlListing = ({ sql, error }) => {
  const [, lineNumber, columnNumber] = (error?.message.match(/^line (\d+), column (\d+): /) ?? []).map(Number);
  const lines = sql.split(/\r?\n/).map((line, index) => {
    if (index + 1 !== lineNumber) {
      return createHtml("code", {}, `${line}\n`);
    }
    // Columns count code points.
    const prefix = [...line].slice(0, columnNumber - 1).join("");
    const token = line.slice(prefix.length).match(/^([\p{L}\p{N}_]+|.)/u)?.[0] ?? " ";
    return createHtml(
      "code",
      {},
      prefix,
      createHtml("mark", {}, token),
      `${line.slice(prefix.length + token.length)}\n`,
    );
  });
  return createHtml("pre", {}, ...lines);
};

/** @type {(query: Query, baseline: ?Query) => Element[]} */
const renderQuery = (query, baseline) => [
  createHeading(query.name || query.query_id, query.state, "query", `queries/${query.query_id}/cancel`),
  createHtml(
    "p",
    {},
    `Query ${query.query_id} of ${query.principal} in pool ${query.pool}`,
    ...(query.submission_id ? [", in ", createRunLink(query)] : []),
    ...(baseline
      ? [
          ". Baseline: ",
          createHtml(
            "a",
            { href: `#queries/${baseline.query_id}` },
            `its query in ${baseline.run_id ?? "the previous run"}`,
          ),
        ]
      : []),
  ),
  ...(query.error ? [createErrorText(query.error)] : []),
  createQueryTotals(query, baseline),
  ...(query.stages.length > 0
    ? [
        createHtml(
          "section",
          {},
          createHtml("h2", {}, "Stages"),
          createStageGraph(query.stages),
          createStageTable(query.stages),
        ),
      ]
    : []),
  createHtml("h2", {}, "SQL"),
  createSqlListing(query),
];

/** @type {(queryId: string) => Promise<() => Element[]>} */
export const loadQueryPage = async (queryId) => {
  const query = await fetchJson(`queries/${queryId}`);
  return renderQuery.bind(null, query, await loadBaseline(query));
};
