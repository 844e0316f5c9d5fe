// @ts-check
// The page of one run. The baseline is the run with which it is compared.
import {
  createCancelButton,
  createCard,
  createErrorText,
  createHeading,
  createHtml,
  createProgressBar,
  createSelect,
  isTerminal,
} from "./elements.js";
import { formatBytes, formatCount, formatEstimate, formatSeconds, formatSecondsChange, formatTime } from "./format.js";
import { createProfile } from "./profile.js";
import { createFilterableTable, createNumberColumn, createStateColumn } from "./table.js";
import { createTimeline } from "./timeline.js";

/**
 * @typedef {"cpu_seconds" | "scanned_bytes" | "downloaded_bytes" | "cached_bytes" | "shared_bytes"
 *   | "recomputed_task_count"} CostName
 * @typedef {{name: string, dependencies: string[], query_id: ?string, state: string, row_count: ?number,
 *   error: ?import("./queries.js").QueryError, start_time: ?string, is_reused: boolean}
 *   & Record<CostName | "elapsed_time" | "stage_count" | "reused_stage_count", number>} Statement
 * @typedef {{submission_id: string, run_id: ?string, principal: string, state: string, submission_time: string,
 *   elapsed_time: number, remaining_time: ?number}} Run
 * @typedef {Run & Record<"statement_count" | "finished_count" | "succeeded_count" | "running_count", number>} RunInfo
 * @typedef {Run & {statements: Statement[], parameters: Record<string, string>}} RunSummary
 * @typedef {Pick<Run, "submission_id" | "run_id" | "submission_time" | "elapsed_time">} RunHeader
 * @typedef {RunHeader & Record<"cpu_seconds" | "scanned_bytes" | "downloaded_bytes", number>} Totals
 * @typedef {{query_id: ?string, state: string, error_code: ?string, is_reused: boolean, elapsed_time: number}} Outcome
 * @typedef {{name: string, baseline: ?Outcome, change: ?{elapsed_time: number, cpu_seconds: number}}} ComparedStatement
 * @typedef {{run: Totals, baseline: ?Totals, statements: ComparedStatement[]}} Comparison
 */

const STATE_ORDER = ["FAILED", "SKIPPED", "RUNNING", "PLANNING", "CANCELED", "SUCCEEDED", "QUEUED"];

/** @type {(run: RunHeader) => string} */
export const getRunName = (run) => run.run_id ?? run.submission_id;

/** @type {(run: RunHeader) => string} */
const describeRun = (run) => `${getRunName(run)} (${formatTime(Date.parse(run.submission_time))})`;

/** @type {(statement: Statement) => string} */
export const getDisplayState = ({ state, error }) => (error?.code === "DEPENDENCY_FAILED" ? "SKIPPED" : state);

/** @type {(run: Run, finishedCount: number, statementCount: number) => Element} Shows time if it is estimated. */
export const createRunProgress = ({ elapsed_time, remaining_time }, finishedCount, statementCount) =>
  remaining_time === null
    ? createProgressBar(finishedCount, statementCount)
    : createProgressBar(elapsed_time, elapsed_time + remaining_time);

/** @type {(run: Run) => Element} */
const createRemainingCard = ({ submission_time, elapsed_time, remaining_time }) => {
  if (remaining_time === null) {
    return createCard("Remaining", "unknown", "");
  }
  const endTime = new Date(Date.parse(submission_time) + 1000 * (elapsed_time + remaining_time));
  return createCard("Remaining", formatEstimate(remaining_time), `until ${endTime.toLocaleTimeString()}`);
};

/** @type {(run: RunSummary, comparison: Comparison) => Element} */
const createTotals = (run, comparison) => {
  const { statements } = run;
  const finishedCount = statements.filter(({ state }) => isTerminal(state)).length;
  /** @type {(...states: string[]) => string} */
  const countStates = (...states) =>
    formatCount(statements.filter((statement) => states.includes(getDisplayState(statement))).length);
  /** @type {(counter: CostName | "reused_stage_count") => number} */
  const sumCounter = (counter) =>
    statements.reduce((sum, statement) => sum + (statement.is_reused ? 0 : statement[counter]), 0);
  const { baseline } = comparison;
  /** @type {(title: string, formatTotal: (totals: Totals) => string) => Element} */
  const createComparison = (title, formatTotal) =>
    createCard(title, formatTotal(comparison.run), baseline ? `baseline ${formatTotal(baseline)}` : "");
  return createHtml(
    "div",
    { class: "cards", "data-key": "totals" },
    createCard(
      "Finished",
      `${formatCount(finishedCount)} / ${formatCount(statements.length)}`,
      createRunProgress(run, finishedCount, statements.length),
    ),
    createCard("Running", countStates("RUNNING", "PLANNING"), `${countStates("QUEUED")} queued`),
    createCard(
      "Failed",
      countStates("FAILED"),
      `${countStates("SKIPPED")} skipped, ${countStates("CANCELED")} canceled`,
    ),
    createComparison("Elapsed", (totals) => formatSeconds(totals.elapsed_time)),
    createComparison("CPU", (totals) => formatSeconds(totals.cpu_seconds)),
    createComparison("Scanned", (totals) => formatBytes(totals.scanned_bytes)),
    createComparison("Downloaded", (totals) => formatBytes(totals.downloaded_bytes)),
    createCard(
      "Saved by caches",
      formatBytes(sumCounter("cached_bytes")),
      `and ${formatBytes(sumCounter("shared_bytes"))} by shared stages`,
    ),
    isTerminal(run.state)
      ? createCard(
          "Reused stages",
          formatCount(sumCounter("reused_stage_count")),
          `${formatCount(statements.filter(({ is_reused }) => is_reused).length)} reused results`,
        )
      : createRemainingCard(run),
  );
};

/** @type {(run: RunSummary, statement: Statement) => Element} */
export const createStatementLink = (run, statement) => {
  const href = statement.query_id
    ? `#queries/${statement.query_id}`
    : `#statements/${run.submission_id}/${run.statements.indexOf(statement)}`;
  return createHtml("a", { href }, statement.name);
};

/** @type {(statement: Statement, link: Element) => Element} */
const createStatementCell = ({ name, query_id, state, error }, link) =>
  createHtml(
    "div",
    { class: "statement" },
    link,
    query_id && !isTerminal(state) ? createCancelButton("Cancel", `query ${name}`, `queries/${query_id}/cancel`) : "",
    error && error.code !== "CANCELED" ? createErrorText(error) : "",
  );

/** @type {(outcome: Outcome | null | undefined) => string} */
const describeOutcome = (outcome) => {
  if (!outcome) {
    return "absent";
  }
  if (outcome.state !== "SUCCEEDED") {
    return outcome.error_code === "DEPENDENCY_FAILED" ? "skipped" : outcome.state.toLowerCase();
  }
  return outcome.is_reused ? "reused" : formatSeconds(outcome.elapsed_time);
};

/** @type {(comparison: Comparison) => Record<string, import("./table.js").Column<Statement>>} */
const createBaselineColumns = ({ statements }) => {
  const statementsByName = new Map(statements.map((statement) => [statement.name, statement]));
  /** @type {(counter: "elapsed_time" | "cpu_seconds") => import("./table.js").Column<Statement>} */
  const createChangeColumn = (counter) =>
    createNumberColumn(({ name }) => statementsByName.get(name)?.change?.[counter] ?? null, formatSecondsChange);
  return {
    Baseline: {
      getValue: ({ name }) => statementsByName.get(name)?.baseline?.elapsed_time ?? -1,
      render: ({ name }) => describeOutcome(statementsByName.get(name)?.baseline),
      isNumeric: true,
    },
    "Δ elapsed": createChangeColumn("elapsed_time"),
    "Δ CPU": createChangeColumn("cpu_seconds"),
  };
};

/** @type {(run: RunSummary, comparison: Comparison) => Element} */
const createStatementTable = (run, comparison) => {
  /** @type {(statement: Statement) => number} */
  const getRank = (statement) => STATE_ORDER.indexOf(getDisplayState(statement));
  /** @type {(costName: CostName) => (statement: Statement) => ?number} */
  const selectCost = (costName) => (statement) => (statement.query_id ? statement[costName] : null);
  return createFilterableTable(
    run.statements.toSorted((left, right) => getRank(left) - getRank(right)),
    ({ name }) => name,
    {
      Statement: {
        getValue: ({ name, error }) => (error ? `${name} ${error.code}: ${error.message}` : name),
        render: (statement) => createStatementCell(statement, createStatementLink(run, statement)),
      },
      State: createStateColumn(getDisplayState),
      Rows: createNumberColumn((statement) => statement.row_count, formatCount),
      CPU: createNumberColumn(selectCost("cpu_seconds"), formatSeconds),
      Scanned: createNumberColumn(selectCost("scanned_bytes"), formatBytes),
      Downloaded: createNumberColumn(selectCost("downloaded_bytes"), formatBytes),
      Cached: createNumberColumn(selectCost("cached_bytes"), formatBytes),
      ...(run.statements.some((statement) => statement.recomputed_task_count > 0) && {
        Recomputed: createNumberColumn(selectCost("recomputed_task_count"), formatCount),
      }),
      Reused: {
        getValue: (statement) =>
          statement.is_reused ? 1 : statement.reused_stage_count / statement.stage_count || null,
        render: (statement) =>
          statement.is_reused ? "result" : `${statement.reused_stage_count} / ${statement.stage_count} stages`,
        isNumeric: true,
      },
      Elapsed: createNumberColumn((statement) => (statement.start_time ? statement.elapsed_time : null), formatSeconds),
      ...(comparison.baseline && createBaselineColumns(comparison)),
    },
  );
};

/**
 * @type {(run: RunSummary, timeline: import("./timeline.js").Timeline, comparison: Comparison,
 *   profile: import("./profile.js").Profile, finishedRuns: RunInfo[]) => Element[]}
 */
export const renderRun = (run, timeline, comparison, profile, finishedRuns) => [
  createHeading(getRunName(run), run.state, "run", `runs/${run.submission_id}/cancel`),
  createHtml(
    "p",
    { class: "toolbar" },
    `Submission ${run.submission_id} of ${run.principal}, ${formatTime(Date.parse(run.submission_time))}. `,
    ...Object.entries(run.parameters).map(([name, value]) => `:${name} = ${value}. `),
    `Baseline: ${comparison.baseline ? describeRun(comparison.baseline) : "none"}`,
    createSelect("baseline", [
      ["", "Previous run"],
      ...finishedRuns.map((other) => [other.submission_id, describeRun(other)]),
    ]),
  ),
  createTotals(run, comparison),
  createProfile(profile),
  createTimeline(timeline),
  createStatementTable(run, comparison),
];
