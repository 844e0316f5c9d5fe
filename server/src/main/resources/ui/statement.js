// @ts-check
// The page of a statement of a run. It becomes the page of the statement's query when that starts.
import { fetchJson } from "./api.js";
import { createErrorText, createHtml, createStateLabel } from "./elements.js";
import { createRunLink, createSqlListing, loadQueryPage } from "./queries.js";
import { createStatementLink, getDisplayState } from "./run.js";

/** @typedef {import("./run.js").Statement} Statement */

/**
 * Returns the direct and indirect dependencies that have not succeeded, although their own dependencies have.
 * @type {(statement: Statement, statements: Statement[]) => Statement[]}
 */
const findCauses = (statement, statements) => {
  const unsuccessful = new Map(
    statements.filter(({ state }) => state !== "SUCCEEDED").map((other) => [other.name, other]),
  );
  /** @type {(dependent: Statement) => Statement[]} */
  const listBlockers = ({ dependencies }) => dependencies.flatMap((name) => unsuccessful.get(name) ?? []);
  const blockers = new Set(listBlockers(statement));
  blockers.forEach((blocker) => listBlockers(blocker).forEach((other) => blockers.add(other)));
  return [...blockers].filter((blocker) => listBlockers(blocker).length === 0);
};

/** @type {(submissionId: string, index: number) => Promise<() => Element[]>} */
export const loadStatementPage = async (submissionId, index) => {
  /** @type {import("./run.js").RunSummary} */
  const run = await fetchJson(`runs/${submissionId}/summary`);
  const statement = run.statements[index];
  if (statement?.query_id) {
    return loadQueryPage(statement.query_id);
  }
  const { sql } = await fetchJson(`runs/${submissionId}/statements/${index}`);
  return () => [
    createHtml("h2", {}, `${statement.name} `, createStateLabel(getDisplayState(statement))),
    createHtml("p", {}, "Statement of ", createRunLink(run)),
    ...(statement.error ? [createErrorText(statement.error)] : []),
    ...findCauses(statement, run.statements).map((cause) =>
      createHtml(
        "p",
        {},
        statement.error ? "Cause: " : "Waiting for ",
        createStatementLink(run, cause),
        " ",
        createStateLabel(cause.state),
      ),
    ),
    createHtml("h2", {}, "SQL"),
    createSqlListing({ sql, error: null }),
  ];
};
