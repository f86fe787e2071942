/** A TEXT value whose bytes are not UTF-8. It can be passed back as a parameter. */
export class NonUtf8Text {
  constructor(bytes: Uint8Array);
  bytes: Uint8Array;
}

/** An SQLite value. An integer beyond 2^53 is a `bigint`. A whole `number` is bound as an integer. */
export type Value = null | number | bigint | string | Uint8Array | NonUtf8Text;
/** By position, or by name without the prefix. */
export type Parameters = readonly (Value | boolean)[] | Readonly<Record<string, Value | boolean>>;
export type WriteMode = "strict" | "checked" | "script";

export interface Statement {
  sql: string;
  parameters?: readonly Value[];
  /** For this statement only. */
  named_parameters?: Readonly<Record<string, Value>>;
  /** Names for the leading columns of the first row, which later statements use as parameters. */
  bind?: readonly string[];
  /** Allows an empty `bind`, or an UPDATE or DELETE of no row. */
  optional?: boolean;
}

/** Statements that run as one transaction, in the JSON form of the command line. */
export interface Script {
  statements: readonly (string | Statement)[];
  parameters?: Readonly<Record<string, Value>>;
  foreign_keys?: boolean;
  triggers?: boolean;
  recursive_triggers?: boolean;
  case_sensitive_like?: boolean;
  legacy_alter_table?: boolean;
  ignore_check_constraints?: boolean;
  reverse_unordered_selects?: boolean;
  user_version?: number | null;
}

export interface Rows {
  columns: string[];
  rows: Value[][];
  /** Set if the statements inserted a row. */
  lastInsertRowid?: number | bigint;
  /** Set if the server has left out rows of a write's result. */
  isTruncated?: boolean;
}

export interface Statistics {
  pagesFetched: number;
  bytesDown: number;
  bytesUp: number;
  roundTrips: number;
}

export interface QueryResult extends Rows, Statistics {
  /** Pass it as `basedOn` of an edit of these rows. It can be stored. */
  readToken: string;
  lsn: number;
  /** Queued writes that the rows reflect. */
  includedWriteCount: number;
  /** Queued writes that they do not, for example for lack of pages. */
  missingWriteCount: number;
  /** The included writes that have left a constraint check or a trigger to the server. */
  assumedWriteCount: number;
}

export interface QueueOptions {
  /** By default `checked` for a write that is queued or has a `submit` token, and otherwise `strict`. */
  mode?: WriteMode;
  /** The write gets `Conflict` if the results behind these tokens have changed. An explicit `undefined` is refused. */
  basedOn?: string | readonly string[];
  /** A UUID. A repetition returns the first outcome. */
  transactionId?: string;
  /** Later writes that do not depend on this one, such as a photo, may commit before it. */
  background?: boolean;
}

export interface WriteOptions extends QueueOptions {
  /** Runs a stale or conflicting write again until it commits. `basedOn` still applies. */
  retry?: boolean;
}

export interface WriteResult extends Rows, Statistics {
  status: "read" | "committed" | "queued";
  /** The rows that the last INSERT, UPDATE or DELETE has changed. Null if the write is queued without a run on the device. */
  changedRowCount: number | null;
  /** Whether this is a retry that another copy of the replica had applied by force. */
  isForced: boolean;
  lsn: number;
  transactionId: string;
}

export interface StatementResult extends Rows {
  /** The rows that the last statement has inserted, updated or deleted. */
  changedRowCount: number;
}

/** One attempt of `Replica.transaction`. Its statements run in the order of the calls. */
export interface Transaction {
  /** The `transactionId` of its write, for example in `listOutbox` after an offline commit. */
  id: string;
  /** Set once this attempt has committed or is queued. A transaction that only reads has none. */
  result?: WriteResult;
  query(sql: string, parameters?: Parameters): Promise<StatementResult>;
  execute(sql: string, parameters?: Parameters): Promise<StatementResult>;
}

export interface TransactionOptions extends Pick<QueueOptions, "basedOn"> {
  /** By default as for `execute`. */
  mode?: "strict" | "checked";
}

/** A handle whose writes get `Conflict` if the result of any of its earlier reads has changed. */
export interface Edit extends Pick<Replica, "query" | "execute" | "queue" | "transaction"> {
  /** The tokens of its reads. `beginEdit({ basedOn })` continues the edit, also on another replica. */
  readonly readTokens: string[];
}

export interface OrmOptions {
  /** The mode of writes. The default is `checked`. Use `strict` for migrations of large tables. */
  mode?: "strict" | "checked";
  /**
   * With `true`, a single write runs on the latest data, and so overwrites what other devices have written. With `false`, none runs
   * again. By default, only a write that overwrites no value does, such as an insert or an increment.
   */
  retry?: boolean;
}

export interface Conflict {
  kind: string;
  statementIndex: number;
  sql: string;
  table: string | null;
  /** Whether the statement changes or references a row that may have replaced the one that this device has. */
  isReplaced: boolean;
  expected: Rows;
  found: Rows;
}

export type ErrorKind =
  | "StaleSnapshot" | "SnapshotExpired" | "VolumeRecreated" | "Conflict" | "Unavailable" | "Overloaded"
  | "NotResident" | "PermissionDenied" | "TokenExpired" | "OutcomeUnknown" | "SqlError" | "VolumeNotFound"
  | "TransactionIdReused" | "Blocked" | "SchemaOutdated" | "LimitExceeded" | "InvalidArgument"
  | "UnsupportedVersion" | "Corrupt" | "Io" | "Internal" | "StorageNotPersistent" | "ResultUnknown" | "ReplicaLocked"
  | "Unsupported";

export class LazypageError extends Error {
  kind: ErrorKind;
  /** The write that the error concerns. */
  transactionId?: string;
  /** Set if the write has been applied or may still be, whatever the kind. Repeat it only with `transactionId`. */
  mayBeApplied?: true;
  /** Set if the write is still queued, whatever the kind. */
  isQueued?: true;
  conflict?: Conflict;
}

export interface RowKey {
  table: string;
  /** The primary key, or the rowid, by column name. */
  key: Record<string, Value>;
}

export interface RowConflict extends RowKey {
  isDeletedByMe: boolean;
  isDeletedByThem: boolean;
  isInsertedByThem: boolean;
  /** The row was deleted, and another has its key. `mine` applies the write to that row. */
  isReplaced: boolean;
  cause: "assigned" | "side_effect" | "read" | "failed" | "discardable";
  /** `base` is what this device saw, `mine` its latest edit, and `theirs` the current value. */
  columns: { name: string; base: Value; mine: Value; theirs: Value }[];
}

/** An object gives values by column name. A column that it omits keeps this device's value. */
export type Resolution = "mine" | "theirs" | Readonly<Record<string, Value>>;

/** A queued write that another device's commit has overtaken. */
export interface WriteConflict {
  /** Identifies the conflict, with the values that it shows. */
  token: string;
  transactionId: string;
  message: string;
  rows: RowConflict[];
  /** The later writes that wait for the resolution. */
  blockedIds: string[];
}

export interface UploadProgress {
  sentBytes: number;
  totalBytes: number;
}

export interface OutboxWrite {
  transactionId: string;
  state: "queued" | "refused" | "blocked" | "unknown";
  mode: WriteMode;
  statements: string[];
  /** Null if `hasOmittedParameters`. A write that is not queued always has its script. */
  script: Script | null;
  /** Whether the write is queued and has a parameter of 16 KiB or more. */
  hasOmittedParameters: boolean;
  changedRows: RowKey[];
  progress: UploadProgress;
  error: ErrorKind | null;
  message?: string;
  conflict?: Conflict;
}

export interface SyncResult extends Statistics {
  lsn: number;
  committed: { transactionId: string; lsn: number }[];
  /** The retried writes that another copy of the replica had committed by force. */
  forced: { transactionId: string; lsn: number }[];
  /** Every write in the outbox that is not `queued`. */
  conflicts: OutboxWrite[];
  failedPins: { name: string; message: string }[];
  wasReset: boolean;
}

/** The statistics count from when the current owner opened the replica. */
export interface Status extends Statistics {
  lsn: number | null;
  pageCount: number | null;
  residentPageCount: number;
  queuedWriteCount: number;
  refusedWriteCount: number;
  /** Of the whole outbox. */
  uploadProgress: UploadProgress;
  isOffline: boolean;
  /** Why the last request failed, until a server answers again. */
  connectionError: string | null;
  /** Changes whenever a query may return other rows than before. */
  dataVersion: string;
}

export interface SubscribeOptions {
  /** Called after the subscription's syncs. */
  onSync?: (result: SyncResult) => void;
  /** Called for a failure other than an outage, such as `PermissionDenied`. The subscription goes on. */
  onError?: (error: LazypageError) => void;
}

export interface WatchOptions {
  confirmedOnly?: boolean;
  /**
   * Called in place of the callback if the query fails, for example offline without its pages. The watch goes on, and
   * reports its rows once it has recovered. By default the error is logged.
   */
  onError?: (error: LazypageError) => void;
}

export interface CommonOpenOptions {
  volume: string;
  /** Called when the token has expired. The call is then repeated. */
  refreshToken?: () => string | Promise<string>;
  offline?: boolean;
  /** The `user_version` that the application was written for. A volume can require a minimum. */
  userVersion?: number;
  /** Connection settings of this handle's calls, such as `{ foreign_keys: false }`. */
  pragmas?: Readonly<Record<string, boolean | number | string>>;
  /** The size of the page cache on the device. The default is 256 MiB. */
  cacheBytes?: number;
  /** The timeout of network calls. The default is 30,000. */
  timeoutMs?: number;
  /**
   * How long a call waits for a tab that owns the replica and does not respond, or in Node.js for the calls before it.
   * The default is four times `timeoutMs`.
   */
  callTimeoutMs?: number;
}

/** The options in a browser. */
export interface OpenOptions extends CommonOpenOptions {
  /** `host:port` of nodes, or base URLs of proxies in front of them. */
  endpoints: readonly string[];
  token: string;
  /** Tabs of one origin with the same `volume` and `name` share a replica. Use one name per user, since a replica serves one device name with one set of rights at a time. */
  name?: string;
  /** Queues offline writes even if the browser has not granted persistent storage, and may delete them. */
  allowEvictableOutbox?: boolean;
}

/** The options in Node.js. */
export interface NodeOpenOptions extends CommonOpenOptions {
  /** Holds the replica's files. It is created if it is missing. One replica at a time can have it open. */
  directory: string;
  /** The path of a `client.toml`. The default is the variable `LAZYPAGE_CONFIG`. */
  configFile?: string;
  /** `host:port` of nodes. With `ca`, it replaces `configFile`. */
  endpoints?: readonly string[];
  /** The cluster's root certificates, as PEM text. */
  ca?: string;
  /** Replaces the token of `configFile`. */
  token?: string;
}

export interface Replica extends EventTarget {
  /** Uploads the outbox and moves to the latest snapshot, with the pages of `prefetch`. */
  sync(options?: { prefetch?: readonly { sql: string | Script; parameters?: Parameters }[] }): Promise<SyncResult>;
  /** Syncs now, whenever another device commits and whenever a write is queued, until it is closed. */
  subscribe(options?: SubscribeOptions): { close(): void };
  /**
   * Calls `callback` with the result of the read-only `sql`, and again whenever its rows have changed, until it is closed.
   * Meanwhile the query is pinned, queued writes are uploaded, and the replica syncs when a commit may affect the rows.
   */
  watch(sql: string | Script, parameters: Parameters, callback: (result: QueryResult) => void, options?: WatchOptions): { close(): void };
  /** Reads the snapshot plus the queued writes. It uses the network only for missing pages, in one round trip. */
  query(sql: string | Script, parameters?: Parameters, options?: { confirmedOnly?: boolean; readToken?: true }): Promise<QueryResult>;
  /** Without a read token, a short read in Node.js takes less time. */
  query(sql: string | Script, parameters: Parameters, options: { confirmedOnly?: boolean; readToken: false }): Promise<Omit<QueryResult, "readToken">>;
  /** Runs the statements as one transaction, and commits it, or queues it while offline. */
  execute(sql: string | Script, parameters?: Parameters, options?: WriteOptions): Promise<WriteResult>;
  /** Like `execute`, but resolves once the write is durable on the device. A refusal stays in the outbox. */
  queue(sql: string | Script, parameters?: Parameters, options?: QueueOptions): Promise<WriteResult>;
  /**
   * Runs `callback` in a transaction and commits it, or rolls it back if `callback` throws. If another commit has come
   * first, `callback` runs again on a newer snapshot, so it should have no other effects. A conflict of `basedOn` is
   * thrown. Offline, the write is queued, and a later conflict stays in the outbox.
   */
  transaction<Result>(callback: (transaction: Transaction) => Result | Promise<Result>, options?: TransactionOptions): Promise<Result>;
  /** Begins the edit of a form: load it and save it through the returned handle. It holds no lock, and needs no closing. */
  beginEdit(options?: Pick<QueueOptions, "basedOn">): Edit;
  /** Keeps the pages of `sql` current and available offline. A handle's pins and unpins of one `name` run in call order. */
  pinQuery(name: string, sql: string | Script, parameters?: Parameters): Promise<void>;
  unpinQuery(name: string): Promise<void>;
  listOutbox(): Promise<OutboxWrite[]>;
  listConflicts(): Promise<WriteConflict[]>;
  /**
   * Queues the write again, with the writes that it blocked. An array has a resolution for each row.
   * It fails with `Conflict` if `theirs` is no longer what the conflict showed.
   */
  resolveConflict(token: string, resolution: Resolution | readonly Resolution[]): Promise<void>;
  /** Queues a refused write again, and returns its new id. `force` drops its checks, and so overwrites. */
  retryWrite(transactionId: string, options?: { force?: boolean }): Promise<string>;
  discardWrite(transactionId: string): Promise<void>;
  getStatus(): Promise<Status>;
  /** Applies to all tabs. In a browser, the replica is also offline while `navigator.onLine` is false. */
  setOffline(isOffline: boolean): Promise<void>;
  /** In a browser, it throws `InvalidArgument` if `token` names another device than the earlier tokens of this handle. */
  setToken(token: string): void;
  /** Closes this handle, and fails its unanswered calls with `Unavailable`. Another tab takes over if this one owned the replica. */
  close(): Promise<void>;
  /**
   * Closes the replica in all tabs, releases its leases unless it is offline, and deletes its files. While the outbox has a write, it
   * fails with `InvalidArgument` and the replica stays open, unless `discardWrites` is set. After any other error, this handle is closed.
   */
  delete(options?: { discardWrites?: boolean }): Promise<void>;
  /** Fires in every tab when the status has changed. */
  addEventListener(type: "change", listener: (event: CustomEvent<Status>) => void): void;
  addEventListener(type: string, listener: EventListenerOrEventListenerObject | null): void;
}

/** Opens or creates a replica, without using the network. A browser keeps it in OPFS, and is asked for persistent storage. */
export function openReplica(options: OpenOptions | NodeOpenOptions): Promise<Replica>;

/** SQL that runs on the servers, without a replica or a lease. */
export interface Remote {
  /** Reads a snapshot that has every commit which was acknowledged before the call. */
  query(sql: string | Script, parameters?: Parameters): Promise<QueryResult>;
  /**
   * Runs the statements as one transaction, on the latest snapshot. Nothing is queued: after `Unavailable` or `Overloaded`, repeat
   * the call with the error's `transactionId`. With the mode `script`, an UPDATE or DELETE of no row is a conflict.
   */
  execute(sql: string | Script, parameters?: Parameters, options?: Pick<QueueOptions, "basedOn" | "transactionId"> & { mode?: "script" }): Promise<WriteResult>;
  setToken(token: string): void;
  /** Waits for the running calls. */
  close(): Promise<void>;
}

/** Only in Node.js. It does not use the network before the first call. */
export function connectRemote(
  options: Pick<NodeOpenOptions, "volume" | "configFile" | "endpoints" | "ca" | "token" | "refreshToken" | "timeoutMs">,
): Promise<Remote>;
