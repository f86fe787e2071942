// The keys of methods and options that only this package's own modules use.
// They are registered symbols, because an application's bundle may hold a second copy of this module beside that of its replica.

/** A method of a replica. It syncs, but leaves the report of refusals and resets to the application's own calls. */
export const SYNC_WITHOUT_REPORT = Symbol.for("lazypage.SYNC_WITHOUT_REPORT");
/** A method of a replica. It resolves to one read token, with the results that the writes on the given ones have left. */
export const REBASE_READ_TOKENS = Symbol.for("lazypage.REBASE_READ_TOKENS");
/** An option of `execute`. Neither a refusal nor `retry` counts as a sync, so later writes are still checked against the last read. */
export const HIDE_RETRY = Symbol.for("lazypage.HIDE_RETRY");
/** An option of `query`. The read leaves out a write whose outcome a call awaits. */
export const ISOLATE = Symbol.for("lazypage.ISOLATE");
/** An option of `execute` and `queue`. The result of a script that writes has the read token of its last query. */
export const RETURN_READ_TOKEN = Symbol.for("lazypage.RETURN_READ_TOKEN");
/** An option of `transaction`. This function receives the read tokens of the transaction's queries when it ends. */
export const ON_READ_TOKENS = Symbol.for("lazypage.ON_READ_TOKENS");
/** An option of `transaction`. It syncs under a reservation, which delays the volume's other writers until the commit. */
export const RESERVE = Symbol.for("lazypage.RESERVE");
