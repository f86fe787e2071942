import type { LazypageError, Parameters, Replica, Script, Value } from "../index.js";

export interface QueryState<Row> {
  /** The latest rows. They stay during a later error. */
  rows: Row[] | undefined;
  columns: string[] | undefined;
  /** Pass it as `basedOn` of an edit of these rows. */
  readToken: string | undefined;
  /** Set until the query succeeds again. */
  error: LazypageError | undefined;
  /** True until the current `sql` and `parameters` have their first rows or error. */
  isLoading: boolean;
}

/** Watches `sql` while the component is mounted, and renders it again when the rows change. Parameters are compared by value. */
export function useQuery<Row extends Value[] = Value[]>(
  replica: Replica,
  sql: string | Script,
  parameters?: Parameters,
  options?: { confirmedOnly?: boolean },
): QueryState<Row>;
