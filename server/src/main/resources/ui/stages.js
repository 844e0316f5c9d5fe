// @ts-check
// Shows the stages of a query. Only per-stage counters are used, so the cost is independent of the task count.
import { createHtml, createProgressBar, createSvg } from "./elements.js";
import { formatBytes, formatCount, formatSeconds, sumValues } from "./format.js";
import { createStateBar, describeStates } from "./profile.js";
import { createNumberColumn, createSortableTable } from "./table.js";

/**
 * @typedef {{name: string, row_count: ?number, nanos: ?number}} Operator
 * @typedef {{task_index: number, worker_id: number, elapsed_seconds: number, cause: string,
 *   thread_seconds: Record<string, number>}} Task
 * @typedef {{input_stage_ids: number[], is_reused: boolean, tables: string[], operators: Operator[], phase: ?string,
 *   slot_seconds: Record<string, number>, tasks: ?{slot_count: number, median_seconds: number, tasks: Task[]}}
 *   & Record<"skew" | "cached_bytes" | "stage_id" | "task_count" | "completed_task_count"
 *   | "failed_attempt_count" | "cpu_nanos" | "scanned_bytes" | "output_partition_count" | "output_row_count" | "output_bytes"
 *   | "spilled_bytes" | "elapsed_millis" | "task_nanos" | "max_task_nanos" | "recomputed_task_count", number>} Stage
 */

const BOX = { width: 200, height: 85, columnGap: 36, rowGap: 12 };
const MAX_LINE_LENGTH = 26;
const MINOR_OPERATORS = new Set(["Scan", "ShuffleRead", "Project", "Filter", "RuntimeFilter"]);

/** Below this duration of the slowest task, a ratio of task times is noise. */
const MIN_SKEWED_TASK_NANOS = 1e9;

/** @type {(stage: Stage) => ?number} The time of the slowest running or finished task, relative to the others. */
const computeSkew = (stage) =>
  stage.max_task_nanos < MIN_SKEWED_TASK_NANOS || stage.is_reused ? null : stage.skew || null;

/** @type {(stage: Stage) => string} The tables and the main operators, in the order of the data flow. */
const describeWork = ({ tables, operators }) =>
  [
    ...new Set([
      ...tables,
      ...operators
        .map(({ name }) => name)
        .filter((name) => !MINOR_OPERATORS.has(name))
        .reverse(),
    ]),
  ].join(", ");

/** @type {(operator: Operator) => string} */
const describeOperator = ({ name, row_count, nanos }) =>
  nanos === null ? name : `${name}: ${formatCount(row_count ?? 0)} rows, ${formatSeconds(nanos / 1e9)}`;

/** @type {(skew: number) => string} */
const formatSkew = (skew) => `${skew.toFixed(1)}×`;

/** @type {(seconds: Record<string, number>) => number} Omits the waits that other work causes. */
const sumOwnSeconds = (seconds) =>
  ["cpu", "cpu_wait", "disk", "store"].reduce((sum, state) => sum + (seconds[state] ?? 0), 0);

/** @type {(stage: Stage) => number} The part of the elapsed time that the stage would need without other work. */
const computeWorkingSeconds = ({ slot_seconds, tasks, max_task_nanos, elapsed_millis }) =>
  Math.min(
    elapsed_millis / 1e3,
    tasks
      ? Math.max(
          sumOwnSeconds(slot_seconds) / (tasks.slot_count || Infinity),
          ...tasks.tasks.map((task) => sumOwnSeconds(task.thread_seconds)),
        )
      : max_task_nanos / 1e9,
  );

/** @type {(stages: Stage[]) => Stage | undefined} The stage with the longest working time, if there are several. */
const findBottleneck = (stages) =>
  stages
    .filter((stage) => stages.length > 1 && computeWorkingSeconds(stage) > 0)
    .sort((left, right) => computeWorkingSeconds(right) - computeWorkingSeconds(left))[0];

/** @type {(stage: Stage) => string[]} */
const describeLongestTask = ({ tasks }) =>
  (tasks?.tasks ?? [])
    .slice(0, 1)
    .map(
      (task) =>
        `Longest task: ${formatSeconds(task.elapsed_seconds)} on worker ${task.worker_id} ` +
        `(${describeStates(task.thread_seconds)}); median ${formatSeconds(tasks?.median_seconds ?? 0)}`,
    );

/** @type {(stage: Stage, bottleneck: Stage | undefined) => string[]} */
const listMarks = (stage, bottleneck) => [
  ...(stage.is_reused ? ["reused"] : []),
  ...(stage === bottleneck ? ["bottleneck"] : []),
];

/** @type {(stage: Stage) => string} */
const formatTasks = (stage) =>
  stage.task_count === 0
    ? "waiting"
    : `${formatCount(stage.completed_task_count)} / ${formatCount(stage.task_count)} tasks`;

/**
 * Puts each stage in the column after its last input. An edge runs along the row of its source, so only the
 * rightmost consumer of a stage may continue that row, and no edge passes behind a box.
 * @param {Stage[]} stages each after its inputs
 * @returns {Map<number, {x: number, y: number}>}
 */
function computePositions(stages) {
  const positions = new Map();
  for (const stage of stages) {
    const x = Math.max(
      0,
      ...stage.input_stage_ids.map((id) => (positions.get(id)?.x ?? 0) + BOX.width + BOX.columnGap),
    );
    positions.set(stage.stage_id, { x, y: 0 });
  }
  const rightmostConsumers = new Map(
    stages
      .toSorted((left, right) => positions.get(left.stage_id).x - positions.get(right.stage_id).x)
      .flatMap((stage) => stage.input_stage_ids.map((id) => [id, stage])),
  );
  let rowCount = 0;
  for (const stage of stages) {
    const inputId = stage.input_stage_ids.find((id) => positions.has(id) && rightmostConsumers.get(id) === stage);
    positions.get(stage.stage_id).y = positions.get(inputId)?.y ?? rowCount++ * (BOX.height + BOX.rowGap);
  }
  return positions;
}

/** @type {(stage: Stage, position: {x: number, y: number}, marks: string[]) => Element} */
const createStageBox = (stage, { x, y }, marks) => {
  const fraction = stage.completed_task_count / Math.max(1, stage.task_count);
  const skew = computeSkew(stage);
  const work = describeWork(stage);
  const lines = [
    [`Stage ${stage.stage_id}`, ...marks].join(", "),
    formatTasks(stage) + (stage.failed_attempt_count > 0 ? `, ${formatCount(stage.failed_attempt_count)} failed` : ""),
    stage.task_count === 0
      ? ""
      : formatBytes(stage.output_bytes) +
        (skew ? `, skew ${formatSkew(skew)}` : "") +
        (stage.recomputed_task_count > 0 ? `, ${formatCount(stage.recomputed_task_count)} recomputed` : ""),
    work.length > MAX_LINE_LENGTH ? `${work.slice(0, MAX_LINE_LENGTH - 1)}…` : work,
  ];
  return createSvg(
    "g",
    { transform: `translate(${x} ${y})`, class: [fraction === 1 ? "SUCCEEDED" : "RUNNING", ...marks].join(" ") },
    createSvg(
      "title",
      {},
      [
        ...stage.tables,
        ...stage.operators.map(describeOperator).reverse(),
        `Output partitions: ${stage.output_partition_count}`,
        ...describeLongestTask(stage),
      ].join("\n"),
    ),
    createSvg("rect", { class: "box", width: BOX.width, height: BOX.height, rx: 4 }),
    createSvg("rect", { class: "bar", y: BOX.height - 5, width: BOX.width * fraction, height: 5 }),
    ...lines.map((line, index) => createSvg("text", { x: 10, y: 19 + 17 * index }, line)),
  );
};

/** @type {(stages: Stage[]) => Element} */
export const createStageGraph = (stages) => {
  const positions = computePositions(stages);
  /** @type {(stageId: number) => {x: number, y: number}} */
  const getPosition = (stageId) => positions.get(stageId) ?? { x: 0, y: 0 };
  const edges = stages.flatMap((stage) =>
    stage.input_stage_ids
      .flatMap((id) => positions.get(id) ?? [])
      .map((source) => {
        const target = getPosition(stage.stage_id);
        const [sourceY, targetY] = [source.y + BOX.height / 2, target.y + BOX.height / 2];
        const bendX = target.x - BOX.columnGap;
        return createSvg("path", {
          d: `M${source.x + BOX.width} ${sourceY} H${bendX} C${target.x} ${sourceY} ${bendX} ${targetY} ${target.x} ${targetY}`,
        });
      }),
  );
  const bottleneck = findBottleneck(stages);
  const boxes = stages.map((stage) => createStageBox(stage, getPosition(stage.stage_id), listMarks(stage, bottleneck)));
  const width = Math.max(0, ...[...positions.values()].map(({ x }) => x + BOX.width));
  const height = Math.max(0, ...[...positions.values()].map(({ y }) => y + BOX.height));
  return createHtml("div", { class: "graph" }, createSvg("svg", { width, height }, ...edges, ...boxes));
};

/** @type {(stages: Stage[]) => Element} */
export const createStageTable = (stages) => {
  const bottleneck = findBottleneck(stages);
  /**
   * @type {(title: string, counter: "failed_attempt_count" | "recomputed_task_count" | "spilled_bytes",
   *   format: typeof formatCount) => {}}
   */
  const createOptionalColumn = (title, counter, format) =>
    stages.some((stage) => stage[counter] > 0) ? { [title]: createNumberColumn((stage) => stage[counter], format) } : {};
  return createSortableTable(stages, (stage) => stage.stage_id, {
    Stage: { getValue: (stage) => [stage.stage_id, ...listMarks(stage, bottleneck)].join(", ") },
    Work: { getValue: describeWork, render: (stage) => createHtml("div", { class: "wrapped" }, describeWork(stage)) },
    Tasks: {
      getValue: (stage) => stage.task_count,
      render: (stage) =>
        createHtml(
          "span",
          {},
          createProgressBar(stage.completed_task_count, stage.task_count),
          ` ${formatTasks(stage)}`,
        ),
    },
    ...createOptionalColumn("Failures", "failed_attempt_count", formatCount),
    ...createOptionalColumn("Recomputed", "recomputed_task_count", formatCount),
    Skew: createNumberColumn(computeSkew, formatSkew),
    Rows: createNumberColumn((stage) => stage.output_row_count, formatCount),
    Scanned: createNumberColumn((stage) => stage.scanned_bytes, formatBytes),
    Cached: createNumberColumn((stage) => stage.cached_bytes, formatBytes),
    Output: createNumberColumn((stage) => stage.output_bytes, formatBytes),
    ...createOptionalColumn("Spilled", "spilled_bytes", formatBytes),
    CPU: createNumberColumn((stage) => stage.cpu_nanos / 1e9, formatSeconds),
    "Slot time": {
      getValue: (stage) => sumValues(stage.slot_seconds),
      render: ({ slot_seconds }) =>
        createHtml("span", {}, `${formatSeconds(sumValues(slot_seconds))} `, createStateBar(slot_seconds, 40)),
      isNumeric: true,
    },
    Working: createNumberColumn(computeWorkingSeconds, formatSeconds),
    Waiting: createNumberColumn((stage) => stage.elapsed_millis / 1e3 - computeWorkingSeconds(stage), formatSeconds),
  });
};
