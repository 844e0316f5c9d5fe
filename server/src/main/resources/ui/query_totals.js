// @ts-check
// The totals of a query, beside those of the statement with its name in the baseline of its run.
import { ApiError, fetchJson } from "./api.js";
import { createCard, createHtml } from "./elements.js";
import { formatBytes, formatCount, formatSeconds, sumValues } from "./format.js";
import { createStateBar, createStateLegend } from "./profile.js";

/** @typedef {import("./queries.js").Query} Query */
/** @typedef {import("./stages.js").Stage} Stage */

/** @type {?{queryId: string, baseline: ?Query}} A finished query does not change, so it is loaded once. */
let latestLookup = null;

/** @type {(query: Query) => Promise<?Query>} */
const fetchBaseline = async ({ submission_id, name }) => {
  /** @type {import("./run.js").Comparison} */
  const { statements } = await fetchJson(`runs/${submission_id}/comparison`);
  const queryId = statements.find((statement) => statement.name === name)?.baseline?.query_id;
  return queryId ? fetchJson(`queries/${queryId}`) : null;
};

/** @type {(query: Query) => Promise<?Query>} */
export const loadBaseline = async (query) => {
  if (query.submission_id && latestLookup?.queryId !== query.query_id) {
    const baseline = await fetchBaseline(query).catch((error) => {
      if (error instanceof ApiError && error.code.endsWith("_NOT_FOUND")) {
        return null;
      }
      throw error;
    });
    latestLookup = { queryId: query.query_id, baseline };
  }
  return latestLookup?.queryId === query.query_id ? latestLookup.baseline : null;
};

/** @type {(getValue: (stage: Stage) => number) => (query: Query) => number} Filling buckets serves other queries too. */
const sumOwnStages = (getValue) => (query) =>
  query.stages.filter(({ phase }) => phase !== "FILL").reduce((sum, stage) => sum + getValue(stage), 0);

/** @type {[string, (query: Query) => number, (value: number) => string][]} */
const TOTALS = [
  ["Elapsed", (query) => query.elapsed_time, formatSeconds],
  ["CPU", sumOwnStages((stage) => stage.cpu_nanos / 1e9), formatSeconds],
  ["Scanned", sumOwnStages((stage) => stage.scanned_bytes), formatBytes],
  ["Shuffled rows", sumOwnStages((stage) => (stage.output_partition_count ? stage.output_row_count : 0)), formatCount],
  ["Shuffled", sumOwnStages((stage) => (stage.output_partition_count ? stage.output_bytes : 0)), formatBytes],
  ["Result rows", (query) => query.result?.row_count ?? 0, formatCount],
];

/** @type {(value: number, baselineValue: number) => string} */
const formatChange = (value, baselineValue) =>
  baselineValue === 0
    ? ""
    : `, ${value < baselineValue ? "−" : "+"}${Math.abs(100 * (value / baselineValue - 1)).toFixed(0)}%`;

/** @type {(query: Query, baseline: ?Query) => Element} */
export const createQueryTotals = (query, baseline) => {
  /** @type {Record<string, number>} */
  const slotSeconds = {};
  query.stages
    .flatMap((stage) => Object.entries(stage.slot_seconds))
    .forEach(([state, seconds]) => (slotSeconds[state] = (slotSeconds[state] ?? 0) + seconds));
  const recomputedCount = query.stages.reduce((sum, stage) => sum + stage.recomputed_task_count, 0);
  const cards = TOTALS.map(([title, getTotal, format]) =>
    createCard(
      title,
      format(getTotal(query)),
      baseline
        ? `baseline ${format(getTotal(baseline))}` +
            (query.state === "SUCCEEDED" ? formatChange(getTotal(query), getTotal(baseline)) : "")
        : "",
    ),
  );
  return createHtml(
    "section",
    { "data-key": "totals" },
    createHtml("div", { class: "cards" }, ...cards),
    sumValues(slotSeconds) > 0
      ? createHtml(
          "figure",
          { class: "chart" },
          createStateBar(slotSeconds, "100%"),
          createHtml(
            "figcaption",
            {},
            createStateLegend(slotSeconds),
            `Its tasks took ${formatSeconds(sumValues(slotSeconds))} of slot time.`,
          ),
        )
      : "",
    recomputedCount > 0
      ? createHtml("p", { class: "error" }, `Recomputed tasks, whose outputs were lost: ${formatCount(recomputedCount)}`)
      : "",
  );
};
