import type { DrizzleConfig } from "drizzle-orm";
import type { BaseSQLiteDatabase } from "drizzle-orm/sqlite-core";
import type { SqliteRemoteDatabase } from "drizzle-orm/sqlite-proxy";
import type { Edit, OrmOptions, Replica, StatementResult } from "../index.js";

/** A statement without `returning` resolves to a `StatementResult`, which has `changedRowCount`. */
export type LazypageDatabase<Schema extends Record<string, unknown> = Record<string, never>> =
  BaseSQLiteDatabase<"async", StatementResult, Schema> & Pick<SqliteRemoteDatabase<Schema>, "batch">;

/**
 * Returns a Drizzle database on a replica, or on an edit, whose writes conflict if its reads have changed.
 * The callback of `transaction` runs again if another commit has come first. A `batch` is one transaction.
 */
export function drizzle<Schema extends Record<string, unknown> = Record<string, never>>(
  source: Replica | Edit,
  config?: DrizzleConfig<Schema> & OrmOptions,
): LazypageDatabase<Schema>;
