// @ts-check
// Shows when each statement of a run was executed. Statements that do not overlap share a row.
import { createHtml, createSvg } from "./elements.js";
import { formatCount, formatSeconds } from "./format.js";

/**
 * @typedef {{name: string, query_id: string, state: string, start_offset: number, elapsed_time: number}} Interval
 * @typedef {{offset: number, description: string, lost_output_count: number}} RunEvent
 * @typedef {{elapsed_time: number, intervals: Interval[], critical_path: string[], events: RunEvent[],
 *   recomputed_task_count: number}} Timeline
 */

const MIN_HEIGHT = 180;
const MAX_HEIGHT = 600;
const MIN_ROW_HEIGHT = 2;
const MAX_ROW_HEIGHT = 18;
const AXIS_HEIGHT = 18;
const MARKER_HEIGHT = 8;
const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];
const MAX_LISTED_NAMES = 8;
const MAX_LISTED_EVENTS = 5;

/** @type {(intervals: Interval[]) => number[]} `intervals` are sorted by their start, and rows by their first end. */
const assignRowIndexes = (intervals) => {
  /** @type {number[]} */
  const rowEndMillis = [];
  /** @type {number[]} */
  const firstEndMillis = [];
  const rowIndexes = intervals.map(({ start_offset, elapsed_time }) => {
    const startMillis = Math.round(start_offset * 1000);
    const freeIndex = rowEndMillis.findIndex((millis) => millis <= startMillis);
    const rowIndex = freeIndex < 0 ? rowEndMillis.length : freeIndex;
    rowEndMillis[rowIndex] = startMillis + Math.round(elapsed_time * 1000);
    firstEndMillis[rowIndex] ??= rowEndMillis[rowIndex];
    return rowIndex;
  });
  const order = [...firstEndMillis.keys()].sort((left, right) => firstEndMillis[right] - firstEndMillis[left]);
  const ranks = new Map(order.map((rowIndex, rank) => [rowIndex, rank]));
  return rowIndexes.map((rowIndex) => ranks.get(rowIndex) ?? rowIndex);
};

/** @type {(totalSeconds: number, bottomY: number) => Element[]} */
export const createTicks = (totalSeconds, bottomY) =>
  TICK_FRACTIONS.map((fraction) =>
    createSvg(
      "text",
      {
        x: `${100 * fraction}%`,
        y: bottomY - 4,
        "text-anchor": fraction === 0 ? "start" : fraction === 1 ? "end" : "middle",
      },
      formatSeconds(fraction * totalSeconds),
    ),
  );

/** @type {(timeline: Timeline) => Element} */
export const createTimeline = (timeline) => {
  const { intervals, events, recomputed_task_count: recomputedCount } = timeline;
  if (intervals.length === 0) {
    return createHtml("p", {}, "No statement has been executed.");
  }
  const totalSeconds = Math.max(0.001, timeline.elapsed_time);
  /** @type {(seconds: number) => string} */
  const formatPercentage = (seconds) => `${((100 * seconds) / totalSeconds).toFixed(2)}%`;
  const criticalPath = new Set(timeline.critical_path);
  const rowIndexes = assignRowIndexes(intervals);
  const rowCount = Math.max(...rowIndexes) + 1;
  const barsHeight = Math.min(MAX_HEIGHT, Math.max(MIN_HEIGHT, rowCount * MIN_ROW_HEIGHT));
  const rowHeight = Math.min(MAX_ROW_HEIGHT, barsHeight / rowCount);
  const axisY = barsHeight + MARKER_HEIGHT;
  const bars = intervals.map(({ name, state, query_id, start_offset, elapsed_time }, index) =>
    createSvg(
      "a",
      {
        href: `#queries/${query_id}`,
        "data-key": name,
        tabindex: -1,
        class: `${state}${criticalPath.has(name) ? " critical" : ""}`,
      },
      createSvg("title", {}, `${name}: ${state}, ${formatSeconds(elapsed_time)}`),
      createSvg("rect", {
        x: formatPercentage(start_offset),
        width: formatPercentage(Math.max(elapsed_time, totalSeconds / 400)),
        y: rowIndexes[index] * rowHeight,
        height: rowHeight * 0.85,
      }),
    ),
  );
  const ticks = createTicks(totalSeconds, axisY + AXIS_HEIGHT);
  /** @type {(event: RunEvent) => string} */
  const describeEvent = ({ offset, description, lost_output_count }) =>
    `At ${formatSeconds(offset)}: ${description}` +
    (lost_output_count > 0 ? `, and ${formatCount(lost_output_count)} task outputs were lost` : "");
  // Many markers across the rows would hide the bars.
  const y1 = events.length > MAX_LISTED_EVENTS ? barsHeight : 0;
  const markers = events.map((event) => {
    const x = formatPercentage(event.offset);
    return createSvg("line", { x1: x, x2: x, y1, y2: axisY }, createSvg("title", {}, describeEvent(event)));
  });
  const listedNames = [
    ...(criticalPath.size > MAX_LISTED_NAMES ? ["…"] : []),
    ...[...criticalPath].slice(-MAX_LISTED_NAMES),
  ];
  return createHtml(
    "figure",
    { class: "timeline" },
    createSvg(
      "svg",
      { width: "100%", height: axisY + AXIS_HEIGHT, "aria-label": "Timeline" },
      ...[ticks, bars, markers].flat(),
    ),
    createHtml(
      "figcaption",
      {},
      criticalPath.size > 0 ? `Critical path (outlined): ${listedNames.join(" → ")}` : "Each bar is a query.",
      ...events.slice(0, MAX_LISTED_EVENTS).map((event) => createHtml("div", { class: "error" }, describeEvent(event))),
      events.length > MAX_LISTED_EVENTS
        ? createHtml("a", { href: "#events" }, `${formatCount(events.length - MAX_LISTED_EVENTS)} more events`)
        : "",
      recomputedCount > 0 ? createHtml("div", {}, `This run recomputed ${formatCount(recomputedCount)} tasks.`) : "",
    ),
  );
};
