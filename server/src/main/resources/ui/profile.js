// @ts-check
// Shows where the time of a run goes. The number of elements depends on the states and workers, not on the intervals.
import { createHtml, createSvg } from "./elements.js";
import { formatCount, formatSeconds, formatShare, sumValues } from "./format.js";
import { createTicks } from "./timeline.js";

/**
 * @typedef {{kind: string, slot_seconds: number, description: string}} Cause
 * @typedef {{worker_id: number, address: string, slowdown: number, is_slow: boolean, loss_seconds: ?number,
 *   slot_seconds: Record<string, number>, cpu_percents: number[], assigned_percents: number[]}} Worker
 * @typedef {{state: string, elapsed_time: number, slot_count: number, limit_seconds: number, main_cause: ?Cause,
 *   causes: Cause[], workers: Worker[], timeline: {interval_seconds: number, slot_counts: Record<string, number[]>}}
 *   & Record<"slot_seconds" | "work_seconds", Record<string, number>>} Profile
 */

const CHART_HEIGHT = 140;
const AXIS_HEIGHT = 18;
const MAX_ROW_HEIGHT = 16;
const MAX_HEAT_MAP_HEIGHT = 500;
const MAX_LABELED_COUNT = 8;
const SHADE_COUNT = 5;
const MAX_CAUSE_COUNT = 4;
const MIN_LISTED_SHARE = 0.01;

/** @type {(name: string) => string} */
const formatName = (name) => name.toLowerCase().replaceAll("_", " ");

/** @type {(state: string, text: string) => Element} */
const createLegendItem = (state, text) =>
  createHtml("span", {}, createHtml("span", { class: `slot-${state}` }, "■"), ` ${text}`);

/** @type {(seconds: Record<string, number>) => [string, string][]} The significant states with their shares. */
const listShares = (seconds) =>
  Object.entries(seconds)
    .filter(([, value]) => value > 0 && value >= MIN_LISTED_SHARE * sumValues(seconds))
    .map(([state, value]) => [state, `${formatName(state)} ${formatShare(value, sumValues(seconds))}`]);

/** @type {(seconds: Record<string, number>) => string} */
export const describeStates = (seconds) =>
  listShares(seconds)
    .map(([, text]) => text)
    .join(", ");

/** @type {(seconds: Record<string, number>) => Element} */
export const createStateLegend = (seconds) =>
  createHtml("div", { class: "legend" }, ...listShares(seconds).map(([state, text]) => createLegendItem(state, text)));

/** @type {(seconds: Record<string, number>, width: number | string) => Element} */
export const createStateBar = (seconds, width) => {
  let offset = 0;
  return createSvg(
    "svg",
    { class: "states", width, height: 10, viewBox: `0 0 ${sumValues(seconds) || 1} 1`, preserveAspectRatio: "none" },
    createSvg("title", {}, describeStates(seconds)),
    ...Object.entries(seconds).map(([state, value]) =>
      createSvg("rect", { class: `slot-${state}`, x: (offset += value) - value, width: value, height: 1 }),
    ),
  );
};

/**
 * Stretches `shapes`, whose x counts intervals and whose y counts `rowCount` rows, over the time of the run.
 * @type {(profile: Profile, y: number, height: number, rowCount: number, shapes: Element[]) => Element}
 */
const createPlot = ({ elapsed_time, timeline }, y, height, rowCount, shapes) =>
  createSvg(
    "svg",
    {
      class: "plot",
      y,
      width: "100%",
      height,
      viewBox: `0 0 ${elapsed_time / timeline.interval_seconds} ${rowCount}`,
      preserveAspectRatio: "none",
    },
    ...shapes,
  );

/** @type {(profile: Profile) => Element} */
const createSlotChart = (profile) => {
  /** @type {number[]} */
  const stackedCounts = [];
  const areas = Object.entries(profile.timeline.slot_counts).map(([state, counts]) => {
    const columns = counts.map((count, index) => {
      stackedCounts[index] = (stackedCounts[index] ?? 0) + count;
      return `M${index} ${(profile.slot_count - stackedCounts[index]).toFixed(3)}h1v${count}h-1z`;
    });
    return createSvg(
      "path",
      { class: `slot-${state}`, "data-key": state, d: columns.join("") },
      createSvg("title", {}, `${formatName(state)}: ${formatSeconds(profile.slot_seconds[state])} of slot time`),
    );
  });
  const { useful, discarded, other_runs } = profile.work_seconds;
  return createHtml(
    "figure",
    { class: "chart", "data-key": "slots" },
    createSvg(
      "svg",
      { width: "100%", height: CHART_HEIGHT + AXIS_HEIGHT, "aria-label": "Slot states over time" },
      createPlot(profile, 0, CHART_HEIGHT, profile.slot_count, areas),
      ...createTicks(profile.elapsed_time, CHART_HEIGHT + AXIS_HEIGHT),
    ),
    createHtml(
      "figcaption",
      {},
      createStateLegend(profile.slot_seconds),
      `The states of ${formatCount(profile.slot_count)} task threads; pale ones have no running task. `,
      `Tasks took ${formatSeconds(useful)} of useful and ${formatSeconds(discarded)} of discarded slot time`,
      other_runs > MIN_LISTED_SHARE * useful ? `, and those of other runs ${formatSeconds(other_runs)}.` : ".",
    ),
  );
};

/** @type {(worker: Worker) => string} */
const describeWorker = ({ worker_id, address, is_slow, slowdown, loss_seconds }) =>
  `Worker ${worker_id} (${address})` +
  (is_slow && loss_seconds === null ? `, ${slowdown.toFixed(1)}× slower` : "") +
  (loss_seconds === null ? "" : `, lost at ${formatSeconds(loss_seconds)}`);

/** @type {(profile: Profile, workers: Worker[], y: number, rowHeight: number) => Element} One path per shade. */
const createHeatRows = (profile, workers, y, rowHeight) => {
  const cells = workers.flatMap(({ cpu_percents, assigned_percents, loss_seconds }, rowIndex) =>
    cpu_percents.map((cpuPercent, index) => {
      const waitingPercent = assigned_percents[index] - cpuPercent;
      const isLost = loss_seconds !== null && index * profile.timeline.interval_seconds >= loss_seconds;
      const state = isLost ? "lost" : waitingPercent > cpuPercent ? "network" : "cpu";
      const shade = isLost ? 1 : Math.round((Math.max(cpuPercent, waitingPercent) * SHADE_COUNT) / 100) / SHADE_COUNT;
      return { key: `${state} ${shade}`, state, shade, outline: `M${index} ${rowIndex}h1v1h-1z` };
    }),
  );
  const shades = [...Map.groupBy(cells, ({ key }) => key)].map(([key, members]) =>
    createSvg("path", {
      "data-key": key,
      class: `slot-${members[0].state}`,
      "fill-opacity": members[0].shade,
      d: members.map(({ outline }) => outline).join(""),
    }),
  );
  const tooltips = workers.map((worker, rowIndex) =>
    createSvg(
      "rect",
      { class: "row", y: rowIndex, width: "100%", height: 1 },
      createSvg("title", {}, `${describeWorker(worker)}: ${describeStates(worker.slot_seconds)}`),
    ),
  );
  return createPlot(profile, y, workers.length * rowHeight, workers.length, [...shades, ...tooltips]);
};

/** @type {(profile: Profile) => Element} Slow and lost workers come first, in rows that have room for a label. */
const createHeatMap = (profile) => {
  /** @type {(worker: Worker) => boolean} */
  const isNotable = (worker) => worker.is_slow || worker.loss_seconds !== null;
  const sorted = profile.workers.toSorted(
    (left, right) => Number(isNotable(right)) - Number(isNotable(left)) || right.slowdown - left.slowdown,
  );
  const labeled = sorted.length <= MAX_LABELED_COUNT ? sorted : sorted.slice(0, MAX_LABELED_COUNT).filter(isNotable);
  // Thin rows are only visible as groups: the lost workers by time, and then the others by speed.
  const others = sorted
    .filter((worker) => !labeled.includes(worker))
    .toSorted((left, right) => (left.loss_seconds ?? Number.MAX_VALUE) - (right.loss_seconds ?? Number.MAX_VALUE));
  const rowHeight = Math.min(MAX_ROW_HEIGHT / 2, MAX_HEAT_MAP_HEIGHT / others.length);
  const labeledHeight = labeled.length * MAX_ROW_HEIGHT;
  const height = labeledHeight + others.length * rowHeight + AXIS_HEIGHT;
  return createHtml(
    "figure",
    { class: "chart", "data-key": "workers" },
    createSvg(
      "svg",
      { width: "100%", height, "aria-label": "Workers over time" },
      createHeatRows(profile, labeled, 0, MAX_ROW_HEIGHT),
      createHeatRows(profile, others, labeledHeight, rowHeight),
      ...labeled.map((worker, index) =>
        createSvg("text", { class: "label", x: 4, y: (index + 1) * MAX_ROW_HEIGHT - 4 }, describeWorker(worker)),
      ),
      ...createTicks(profile.elapsed_time, height),
    ),
    createHtml(
      "figcaption",
      {},
      createHtml(
        "div",
        { class: "legend" },
        createLegendItem("cpu", "mostly computing"),
        createLegendItem("network", "mostly waiting with a task"),
        createLegendItem("lost", "lost"),
      ),
      `One row for each of ${formatCount(sorted.length)} workers, with slow and lost ones first. Blank is idle.`,
    ),
  );
};

/** @type {(profile: Profile, mainCause: Cause) => Element} */
const createCauses = ({ causes, slot_seconds, limit_seconds }, mainCause) => {
  const totalSeconds = sumValues(slot_seconds);
  /** @type {(cause: Cause) => string} */
  const describeCause = (cause) =>
    `${formatName(cause.kind)}, ${formatShare(cause.slot_seconds, totalSeconds)}. ${cause.description}.`;
  return createHtml(
    "div",
    { class: "causes" },
    createHtml("strong", {}, `Main cause: ${describeCause(mainCause)}`),
    ...causes
      .filter((cause) => cause.kind !== mainCause.kind && cause.slot_seconds >= MIN_LISTED_SHARE * totalSeconds)
      .slice(0, MAX_CAUSE_COUNT - 1)
      .map((cause) => createHtml("div", {}, `Also ${describeCause(cause)}`)),
    createHtml("div", {}, `Without any waiting, the useful tasks would take ${formatSeconds(limit_seconds)}.`),
  );
};

/** @type {(profile: Profile) => Element} */
export const createProfile = (profile) =>
  createHtml(
    "section",
    { "data-key": "profile" },
    ...(profile.main_cause
      ? [createCauses(profile, profile.main_cause), createSlotChart(profile), createHeatMap(profile)]
      : []),
  );
