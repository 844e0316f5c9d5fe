// @ts-check
import { createHtml, createProgressBar, createStateLabel, createTable } from "./elements.js";
import { formatBytes, formatCount, formatSeconds } from "./format.js";
import { createStageGraph, createStageTable } from "./stages.js";

/**
 * @typedef {{query_id: string, name: string, sql: string, state: string, submission_time: string,
 *   elapsed_time: number, error: ?{code: string, message: string}, stages: import("./stages.js").Stage[]}} Query
 * @typedef {{incarnation: string, host: string, status: string} & Record<"worker_id" | "shuffle_port" | "slot_count"
 *   | "assigned_task_count" | "memory_bytes" | "reserved_memory_bytes" | "disk_bytes", number>} Worker
 */

/** @type {(metrics: Record<string, number>) => Element[]} */
export const renderSummary = (metrics) =>
  Object.entries({
    Workers: formatCount(metrics.WORKERS),
    "Running queries": formatCount(metrics.RUNNING_QUERIES),
    "Queued queries": formatCount(metrics.QUEUED_QUERIES),
    "Shuffle data": formatBytes(metrics.LIVE_SHUFFLE_BYTES),
    "Shuffle locations": formatCount(metrics.SHUFFLE_LOCATIONS),
    "Location metadata": formatBytes(metrics.SHUFFLE_METADATA_BYTES),
  }).map(([title, value]) => createHtml("div", { class: "card" }, createHtml("strong", {}, value), title));

/** @type {(query: Query) => Element} */
const createQueryProgress = ({ stages }) =>
  createProgressBar(
    stages.reduce((sum, stage) => sum + stage.completed_task_count / Math.max(1, stage.task_count), 0),
    stages.length,
  );

/** @type {(queries: Query[]) => Element[]} */
export const renderQueries = (queries) => [
  createTable(queries, {
    Query: (query) => createHtml("a", { href: `#queries/${query.query_id}` }, query.name || query.query_id),
    State: (query) => createStateLabel(query.state),
    Progress: createQueryProgress,
    Submitted: (query) => new Date(query.submission_time).toLocaleString(),
    Elapsed: (query) => formatSeconds(query.elapsed_time),
    "SQL or error": (query) => (query.error?.message ?? query.sql).slice(0, 200),
  }),
];

/** @type {(query: Query) => Element[]} */
export const renderQuery = (query) => [
  createHtml("h2", {}, `${query.name} `, createStateLabel(query.state)),
  createHtml("p", {}, `Query ${query.query_id}, ${formatSeconds(query.elapsed_time)}`),
  ...(query.error ? [createHtml("pre", { class: "FAILED" }, `${query.error.code}: ${query.error.message}`)] : []),
  createStageGraph(query.stages),
  createHtml("h2", {}, "Stages"),
  createStageTable(query.stages),
  createHtml("h2", {}, "SQL"),
  createHtml("pre", {}, query.sql),
];

/** @type {(workers: Worker[]) => Element[]} */
export const renderWorkers = (workers) => [
  createTable(workers, {
    Worker: (worker) => String(worker.worker_id),
    Status: (worker) => createStateLabel(worker.status),
    Address: (worker) => `${worker.host}:${worker.shuffle_port}`,
    Incarnation: (worker) => worker.incarnation,
    Threads: (worker) => formatCount(worker.slot_count),
    "Assigned tasks": (worker) => formatCount(worker.assigned_task_count),
    "Operator memory": (worker) => `${formatBytes(worker.reserved_memory_bytes)} / ${formatBytes(worker.memory_bytes)}`,
    Disk: (worker) => formatBytes(worker.disk_bytes),
  }),
];

/** @type {(metrics: Record<string, number>) => Element[]} */
export const renderMetrics = (metrics) => [
  createTable(Object.entries(metrics), {
    Metric: ([name]) => name.toLowerCase(),
    Value: ([name, value]) => (name.endsWith("_BYTES") ? formatBytes(value) : formatCount(value)),
  }),
];
