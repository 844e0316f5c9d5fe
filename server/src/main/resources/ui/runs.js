// @ts-check
// The list of runs, and the data of a run's page.
import { ApiError, fetchJson } from "./api.js";
import { createHtml, isTerminal } from "./elements.js";
import { formatCount, formatEstimate, formatSeconds, formatTime } from "./format.js";
import { getParameter } from "./route.js";
import { createRunProgress, getRunName, renderRun } from "./run.js";
import { createFilterableTable, createNumberColumn, createStateColumn } from "./table.js";

/** @typedef {import("./run.js").RunInfo} RunInfo */

const MAX_LISTED_RUNS = 200;

/** A profile is large, so one in this many refreshes loads it. */
const REFRESHES_PER_PROFILE = 3;

/** @type {?{submissionId: string, useCount: number, profile: import("./profile.js").Profile}} */
let latestProfile = null;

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

/** @type {(run: import("./run.js").RunSummary) => Promise<import("./profile.js").Profile>} */
const loadProfile = async ({ submission_id, state }) => {
  if (
    latestProfile?.submissionId !== submission_id ||
    latestProfile.profile.state !== state ||
    (!isTerminal(state) && ++latestProfile.useCount >= REFRESHES_PER_PROFILE)
  ) {
    const profile = await fetchJson(`runs/${submission_id}/profile`);
    latestProfile = { submissionId: submission_id, useCount: 0, profile };
  }
  return latestProfile.profile;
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
  const profile = await loadProfile(run);
  return () => renderRun(run, timeline, comparison, profile, finishedRuns);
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
      render: (run) =>
        createHtml(
          "span",
          {},
          createRunProgress(run, run.finished_count, run.statement_count),
          ` ${formatCount(run.finished_count)} / ${formatCount(run.statement_count)}`,
        ),
    },
    Running: createNumberColumn((run) => run.running_count, formatCount),
    "Failed or canceled": createNumberColumn((run) => run.finished_count - run.succeeded_count, formatCount),
    Submitted: createNumberColumn((run) => Date.parse(run.submission_time), formatTime),
    Elapsed: createNumberColumn((run) => run.elapsed_time, formatSeconds),
    Remaining: createNumberColumn((run) => run.remaining_time, formatEstimate),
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
