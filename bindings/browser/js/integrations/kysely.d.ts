import type { DatabaseIntrospector, Dialect, DialectAdapter, Driver, Kysely, KyselyConfig, QueryCompiler } from "kysely";
import type { Edit, OrmOptions, Replica } from "../index.js";

/**
 * Returns a Kysely instance on a replica, or on an edit, whose writes conflict if its reads have changed.
 * The callback of its `transaction().execute`, and a migration, runs again if another commit has come first.
 */
export function kysely<Database>(source: Replica | Edit, config?: Omit<KyselyConfig, "dialect"> & OrmOptions): Kysely<Database>;

/** For tools that create their own instance. A transaction runs once, and fails with `Conflict` if another commit has come first. */
export class LazypageDialect implements Dialect {
  constructor(source: Replica | Edit, options?: OrmOptions);
  createDriver(): Driver;
  createQueryCompiler(): QueryCompiler;
  createAdapter(): DialectAdapter;
  createIntrospector(database: Kysely<any>): DatabaseIntrospector;
}
