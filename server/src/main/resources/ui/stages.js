// @ts-check
// Shows the stages of a query. Only per-stage counters are used, so the cost is independent of the task count.
import { createHtml, createProgressBar, createSvg, createTable } from "./elements.js";
import { formatBytes, formatCount, formatSeconds } from "./format.js";

/**
 * @typedef {{input_stage_ids: number[]} & Record<"stage_id" | "task_count" | "completed_task_count"
 *   | "running_task_count" | "attempt_count" | "output_partition_count" | "output_row_count" | "output_bytes"
 *   | "spilled_bytes" | "elapsed_millis" | "task_nanos" | "max_task_nanos", number>} Stage
 */

const BOX = { width: 176, height: 68, columnGap: 36, rowGap: 12 };

/** @type {(stage: Stage) => number} */
const countRetries = (stage) => Math.max(0, stage.attempt_count - stage.completed_task_count - stage.running_task_count);

/** @type {(stage: Stage) => string} The slowest task's time relative to the mean. */
const formatSkew = (stage) =>
  stage.task_nanos === 0 ? "" : `${((stage.max_task_nanos * stage.completed_task_count) / stage.task_nanos).toFixed(1)}×`;

/** @type {(stage: Stage) => string} */
const formatTasks = (stage) =>
  stage.task_count === 0 ? "waiting" : `${formatCount(stage.completed_task_count)} / ${formatCount(stage.task_count)} tasks`;

/**
 * Puts each stage in the column after its last input.
 * @param {Stage[]} stages each after its inputs
 * @returns {Map<number, {x: number, y: number}>}
 */
function computePositions(stages) {
  const positions = new Map();
  for (const stage of stages) {
    const x = Math.max(0, ...stage.input_stage_ids.map((id) => (positions.get(id)?.x ?? 0) + BOX.width + BOX.columnGap));
    const rowIndex = [...positions.values()].filter((position) => position.x === x).length;
    positions.set(stage.stage_id, { x, y: rowIndex * (BOX.height + BOX.rowGap) });
  }
  return positions;
}

/** @type {(stage: Stage, x: number, y: number) => Element} */
const createStageBox = (stage, x, y) => {
  const fraction = stage.completed_task_count / Math.max(1, stage.task_count);
  const retryCount = countRetries(stage);
  const lines = [
    `Stage ${stage.stage_id}${retryCount > 0 ? `, ${formatCount(retryCount)} retries` : ""}`,
    formatTasks(stage),
    stage.task_nanos === 0 ? "" : `${formatBytes(stage.output_bytes)}, skew ${formatSkew(stage)}`,
  ];
  return createSvg(
    "g",
    { transform: `translate(${x} ${y})`, class: fraction === 1 ? "SUCCEEDED" : "RUNNING" },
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
    stage.input_stage_ids.map(getPosition).map((source) => {
      const target = getPosition(stage.stage_id);
      const [sourceY, targetY] = [source.y + BOX.height / 2, target.y + BOX.height / 2];
      const bendX = target.x - BOX.columnGap;
      return createSvg("path", {
        d: `M${source.x + BOX.width} ${sourceY} H${bendX} C${target.x} ${sourceY} ${bendX} ${targetY} ${target.x} ${targetY}`,
      });
    }),
  );
  const boxes = stages.map((stage) => createStageBox(stage, getPosition(stage.stage_id).x, getPosition(stage.stage_id).y));
  const width = Math.max(0, ...[...positions.values()].map(({ x }) => x + BOX.width));
  const height = Math.max(0, ...[...positions.values()].map(({ y }) => y + BOX.height));
  return createHtml("div", { class: "graph" }, createSvg("svg", { width, height }, ...edges, ...boxes));
};

/** @type {(stages: Stage[]) => Element} */
export const createStageTable = (stages) =>
  createTable(stages, {
    Stage: (stage) => String(stage.stage_id),
    Progress: (stage) => createProgressBar(stage.completed_task_count, stage.task_count),
    Tasks: formatTasks,
    Retries: (stage) => formatCount(countRetries(stage)),
    Skew: formatSkew,
    Rows: (stage) => formatCount(stage.output_row_count),
    Output: (stage) => formatBytes(stage.output_bytes),
    Partitions: (stage) => formatCount(stage.output_partition_count),
    Spilled: (stage) => formatBytes(stage.spilled_bytes),
    "Task time": (stage) => formatSeconds(stage.task_nanos / 1e9),
    Elapsed: (stage) => formatSeconds(stage.elapsed_millis / 1e3),
  });
