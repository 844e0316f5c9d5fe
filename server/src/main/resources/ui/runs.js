// @ts-check
// The list of runs, and the data of a run's page.
import { ApiError, fetchJson } from "./api.js";
import { createHtml, createProgressBar, isTerminal } from "./elements.js";
import { formatCount, formatSeconds, formatTime } from "./format.js";
import { getParameter } from "./route.js";
import { getRunName, renderRun } from "./run.js";
import { createFilterableTable, createNumberColumn, createStateColumn } from "./table.js";

/** @typedef {import("./run.js").RunInfo} RunInfo */

const MAX_LISTED_RUNS = 200;

/** @type {Map<string, RunInfo>} The submission that the page of each run id shows. */
const shownRunsById = new Map();

/** @type {(runId: string) => Promise<RunInfo[]>} */
const fetchSubmissions = async (runId) => (runId ? fetchJson(`runs?run_id=${encodeURIComponent(runId)}`) : []);

/** @type {(id: string, submission?: RunInfo) => string} */
const getSubmissionId = (id, submission) => {
  if (!submission && !/^[0-9a-f]{24}$/.test(id)) {
    throw new ApiError({ code: "RUN_NOT_FOUND", message: `Run ${id} does not exist` });
  }
  return submission?.submission_id ?? id;
};

/**
 * Users have separate run ids, so a page follows only the submissions of the user whose run it first showed.
 * @type {(id: string, isRefresh: boolean) => Promise<() => Element[]>} `id` is a run id or a submission id.
 */
export const loadRunPage = async (id, isRefresh) => {
  const baselineText = getParameter("baseline");
  /** @type {RunInfo[][]} */
  const [runs, submissions, baselines] = await Promise.all([
    fetchJson("runs"),
    fetchSubmissions(id),
    fetchSubmissions(baselineText),
  ]);
  if (!isRefresh) {
    shownRunsById.delete(id);
  }
  const previous = shownRunsById.get(id);
  if (!previous && submissions.some((other) => other.principal !== submissions[0].principal)) {
    return () => [createHtml("p", {}, `Several users have the run id ${id}.`), createRunTable(submissions)];
  }
  const submission = submissions.find((other) => !previous || other.principal === previous.principal) ?? previous;
  if (submission) {
    shownRunsById.set(id, submission);
  }
  const submissionId = getSubmissionId(id, submission);
  const baseline = baselines.find((other) => other.principal === submission?.principal) ?? baselines[0];
  const baselineId = baselineText && getSubmissionId(baselineText, baseline);
  const [run, timeline, comparison] = await Promise.all(
    ["summary", "timeline", baselineId ? `comparison?baseline=${baselineId}` : "comparison"].map((resource) =>
      fetchJson(`runs/${submissionId}/${resource}`),
    ),
  );
  const finishedRuns = runs.filter((other) => isTerminal(other.state) && other.submission_id !== submissionId);
  return () => renderRun(run, timeline, comparison, finishedRuns);
};

/** @type {(runs: RunInfo[]) => Element} */
const createRunTable = (runs) =>
  createFilterableTable(runs, (run) => run.submission_id, {
    Run: {
      getValue: (run) => `${getRunName(run)} ${run.submission_id}`,
      render: (run) => createHtml("a", { href: `#runs/${run.submission_id}` }, getRunName(run)),
    },
    User: { getValue: (run) => run.principal },
    State: createStateColumn((run) => run.state),
    Finished: {
      getValue: (run) => run.finished_count / run.statement_count,
      render: ({ finished_count, statement_count }) =>
        createHtml(
          "span",
          {},
          createProgressBar(finished_count, statement_count),
          ` ${formatCount(finished_count)} / ${formatCount(statement_count)}`,
        ),
    },
    Running: createNumberColumn((run) => run.running_count, formatCount),
    "Failed or canceled": createNumberColumn((run) => run.finished_count - run.succeeded_count, formatCount),
    Submitted: createNumberColumn((run) => Date.parse(run.submission_time), formatTime),
    Elapsed: createNumberColumn((run) => run.elapsed_time, formatSeconds),
  });

/** @type {(runs: RunInfo[]) => Element[]} */
export const renderRuns = (runs) => [
  createRunTable(runs),
  createHtml(
    "p",
    {},
    `All users share a list of the last ${MAX_LISTED_RUNS} finished runs. Open an older one as #runs/RUN_ID.`,
  ),
];
