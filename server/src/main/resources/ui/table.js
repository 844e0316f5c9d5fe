// @ts-check
// A table whose filter, sort order and page are parameters of the URL. A page of the UI has at most one.
import { createHtml, createSelect, createStateLabel } from "./elements.js";
import { formatCount } from "./format.js";
import { getParameter } from "./route.js";

/**
 * `getValue` is the sort key; text values are also searched by the filter. A null value is an empty cell.
 * @template Row
 * @typedef {{getValue: (row: Row) => string | number | null, render?: (row: Row) => Node | string, isNumeric?: boolean}} Column
 */

const PAGE_SIZE = 100;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** @type {<Row>(getValue: (row: Row) => ?number, format: (value: number) => string) => Column<Row>} */
export const createNumberColumn = (getValue, format) => ({
  getValue,
  render: (row) => format(getValue(row) ?? 0),
  isNumeric: true,
});

/** @type {<Row>(getState: (row: Row) => string) => Column<Row>} */
export const createStateColumn = (getState) => ({
  getValue: getState,
  render: (row) => createStateLabel(getState(row)),
});

/** @type {<Row>(rows: Row[], columns: Record<string, Column<Row>>) => Row[]} Null values are last in both directions. */
const sortRows = (rows, columns) => {
  const sign = getParameter("sort").startsWith("-") ? -1 : 1;
  const getValue = columns[getParameter("sort").replace(/^-/, "")]?.getValue;
  if (!getValue) {
    return rows;
  }
  return rows.toSorted((leftRow, rightRow) => {
    const [left, right] = [getValue(leftRow), getValue(rightRow)];
    if (left === null || right === null) {
      return Number(left === null) - Number(right === null);
    }
    return sign * (typeof left === "number" ? left - Number(right) : COLLATOR.compare(left, String(right)));
  });
};

/** @type {(title: string, isNumeric?: boolean) => Element} The first click sorts numbers in descending order. */
const createHeaderCell = (title, isNumeric) => {
  const sort = getParameter("sort");
  const [firstSort, secondSort] = isNumeric ? [`-${title}`, title] : [title, `-${title}`];
  return createHtml(
    "th",
    {
      class: isNumeric ? "number" : "",
      "aria-sort": sort === title ? "ascending" : sort === `-${title}` ? "descending" : "none",
    },
    createHtml(
      "button",
      { name: "sort", value: sort === firstSort ? secondSort : sort === secondSort ? "" : firstSort },
      title,
    ),
  );
};

/** @type {<Row>(rows: Row[], getKey: (row: Row) => string | number, columns: Record<string, Column<Row>>) => Element} */
const renderRows = (rows, getKey, columns) => {
  const header = createHtml(
    "tr",
    {},
    ...Object.entries(columns).map(([title, column]) => createHeaderCell(title, column.isNumeric)),
  );
  const body = rows.map((row) => {
    const cells = Object.values(columns).map(({ getValue, render, isNumeric }) =>
      createHtml(
        "td",
        { class: isNumeric ? "number" : "" },
        getValue(row) === null ? "" : (render?.(row) ?? String(getValue(row))),
      ),
    );
    return createHtml("tr", { "data-key": getKey(row) }, ...cells);
  });
  const table = createHtml("table", {}, createHtml("thead", {}, header), createHtml("tbody", {}, ...body));
  return createHtml("div", { class: "table", "data-key": "table" }, table);
};

/** @type {typeof renderRows} */
export const createSortableTable = (rows, getKey, columns) => renderRows(sortRows(rows, columns), getKey, columns);

/** @type {(pageIndex: number, rowCount: number) => Element} */
const createPagination = (pageIndex, rowCount) => {
  const [startIndex, endIndex] = [pageIndex * PAGE_SIZE, Math.min(rowCount, (pageIndex + 1) * PAGE_SIZE)];
  /** @type {(title: string, value: number, isEnabled: boolean) => Element} */
  const createButton = (title, value, isEnabled) =>
    createHtml("button", { name: "page", value, ...(isEnabled ? {} : { disabled: "" }) }, title);
  return createHtml(
    "span",
    { class: "pagination" },
    rowCount === 0 ? "No rows" : `${formatCount(startIndex + 1)}–${formatCount(endIndex)} of ${formatCount(rowCount)}`,
    createButton("Previous", pageIndex - 1, pageIndex > 0),
    createButton("Next", pageIndex + 1, endIndex < rowCount),
  );
};

/**
 * Adds pagination, a text filter and, for a column named State, a state filter. With `isSearched`, the coordinator has
 * applied the text filter.
 * @type {<Row>(rows: Row[], getKey: (row: Row) => string | number, columns: Record<string, Column<Row>>,
 *   isSearched?: boolean) => Element}
 */
export const createFilterableTable = (rows, getKey, columns, isSearched = false) => {
  const [filter, state] = [getParameter("filter"), getParameter("state")];
  const searchText = isSearched ? "" : filter.trim().toLowerCase();
  const rowsByState = Map.groupBy(rows, (row) => String(columns.State?.getValue(row)));
  const matchingRows = (state ? (rowsByState.get(state) ?? []) : rows).filter((row) =>
    Object.values(columns).some(({ getValue }) => {
      const value = getValue(row);
      return typeof value === "string" && value.toLowerCase().includes(searchText);
    }),
  );
  const lastPageIndex = Math.ceil(matchingRows.length / PAGE_SIZE) - 1;
  const pageIndex = Math.max(0, Math.min(parseInt(getParameter("page")) || 0, lastPageIndex));
  const stateOptions = [...new Set(["", state, ...rowsByState.keys()])]
    .sort()
    .map((name) => [name, name ? `${name} (${formatCount(rowsByState.get(name)?.length ?? 0)})` : "All states"]);
  const toolbar = createHtml(
    "div",
    { class: "toolbar" },
    createHtml("input", {
      type: "search",
      name: "filter",
      value: filter,
      placeholder: "Filter",
      "aria-label": "Filter",
    }),
    columns.State ? createSelect("state", stateOptions) : "",
    createPagination(pageIndex, matchingRows.length),
  );
  const pageRows = sortRows(matchingRows, columns).slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE);
  return createHtml("section", { "data-key": "rows" }, toolbar, renderRows(pageRows, getKey, columns));
};
