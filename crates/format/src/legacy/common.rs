//! The schemas of the types of `lazypage-core`.
//!
//! Each has the name of its type in release 0.3.0. `VERSION1_` marks a type that only 0.1.0 wrote.

use super::Schema::{self, *};

pub(super) const ID: Schema = FixedBytes(16);
const VALUE: Schema = Enum(&[Unit, Signed, F64, Text, Bytes, Bytes]);
const TABLE_EFFECTS: Schema = Struct(&[FixedBytes(4), FixedBytes(8), List(&FixedBytes(4))]);
const RUN_EFFECTS: Schema = Struct(&[List(&TABLE_EFFECTS), Signed, Bool, Bool, Bool]);
pub(super) const ROWS: Schema = Struct(&[
    List(&Text),
    List(&List(&VALUE)),
    Signed,
    Bool,
    List(&Tuple(&[Text, Struct(&[Signed; 2])])),
    Since3(&Nullable(&RUN_EFFECTS)),
]);
const RESULT_EXPECTATION: Schema = Struct(&[
    List(&FixedBytes(2)),
    Since3(&List(&FixedBytes(2))),
    Since3(&List(&Nullable(&FixedBytes(2)))),
    FixedBytes(8),
    Nullable(&ROWS),
]);
const TABLE_EXPECTATION: Schema =
    Struct(&[Text, List(&FixedBytes(2)), FixedBytes(8), Nullable(&FixedBytes(8)), Nullable(&ROWS)]);
const PARENT_EXPECTATION: Schema =
    Struct(&[FixedBytes(2), Text, Nullable(&RESULT_EXPECTATION), List(&FixedBytes(4))]);
const PARENTS: Schema = Enum(&[Unit, FixedBytes(8), List(&PARENT_EXPECTATION)]);
const VERSION1_TABLE_DIGEST: Schema =
    Struct(&[Text, List(&FixedBytes(2)), List(&Unsigned), Nullable(&Signed), FixedBytes(8)]);
pub(super) const VERSION1_ROWID_RANGE: Schema = Struct(&[Text, Signed, Signed]);
const VERSION1_TABLE_DIGESTS: Schema =
    Struct(&[List(&VERSION1_TABLE_DIGEST), List(&VERSION1_ROWID_RANGE)]);
pub(super) const LAYOUT: Schema = Enum(&[Unit; 2]);
pub(super) const EXPECTATION: Schema = Struct(&[
    Nullable(&RESULT_EXPECTATION),
    List(&TABLE_EXPECTATION),
    PARENTS,
    Bool,
    Nullable(&Signed),
    Since3(&Nullable(&VERSION1_TABLE_DIGESTS)),
    Since3(&LAYOUT),
]);
const COUNTERS: Schema = Struct(&[Signed, Signed, Signed]);
const ASSIGNED_ROWID: Schema = Struct(&[Unsigned, Signed]);
const STATEMENT_ORIGIN: Schema =
    Struct(&[Signed, Nullable(&COUNTERS), Bool, List(&Tuple(&[Text, ASSIGNED_ROWID]))]);
const STATEMENT: Schema = Struct(&[
    Text,
    List(&VALUE),
    List(&Tuple(&[Text, VALUE])),
    List(&Text),
    Bool,
    Nullable(&EXPECTATION),
    Nullable(&Unsigned),
    Since3(&Nullable(&STATEMENT_ORIGIN)),
]);
const SETTINGS: Schema = Struct(&[Unsigned, Unsigned, COUNTERS]);
const TIME_ZONE: Schema = Enum(&[Unit, Signed, List(&Tuple(&[Unsigned, Signed]))]);
const TOKEN_QUERY: Schema = Struct(&[STATEMENT, Unsigned, Unsigned, SETTINGS, TIME_ZONE]);
pub const READ_TOKEN: Schema = Struct(&[List(&TOKEN_QUERY)]);
const SHOWN_INSERT: Schema = Struct(&[FixedBytes(4), List(&FixedBytes(4)), Unsigned]);
const ROWID_RESERVATION: Schema = Struct(&[
    Nullable(&Unsigned),
    List(&Struct(&[Unsigned; 2])),
    List(&FixedBytes(2)),
    Since3(&Nullable(&List(&SHOWN_INSERT))),
]);
const ROWID_SOURCE: Schema = Enum(&[Unit, ROWID_RESERVATION, Unit]);
const REUSE_CHECK: Schema = Enum(&[Unit, Unit, Unit, Unsigned, Unsigned]);
const ROW_CHANGE_KIND: Schema = Enum(&[Unit; 3]);
const CHANGE_SOURCE: Schema = Enum(&[Unit; 5]);
const ROW_CHANGE: Schema = Struct(&[
    Unsigned,
    Text,
    List(&Tuple(&[Text, VALUE])),
    ROW_CHANGE_KIND,
    List(&Tuple(&[Text, VALUE, VALUE])),
    Since3(&Unsigned),
    Since3(&CHANGE_SOURCE),
    Since3(&Nullable(&ASSIGNED_ROWID)),
    Since3(&Unsigned),
]);
const STATEMENT_RECORD: Schema = Struct(&[Bool, Bool, Nullable(&COUNTERS)]);
const CHANGE_DETAILS: Schema = Struct(&[
    List(&STATEMENT_RECORD),
    List(&ROW_CHANGE),
    Nullable(&Unsigned),
    List(&Unsigned),
    List(&Unsigned),
]);
const WRITE_SET: Schema = Struct(&[
    List(&Unsigned),
    List(&Unsigned),
    List(&ROW_CHANGE),
    Bool,
    Bool,
    Since3(&Nullable(&CHANGE_DETAILS)),
]);
pub const SCRIPT: Schema = Struct(&[
    List(&STATEMENT),
    List(&Tuple(&[Text, VALUE])),
    Unsigned,
    Unsigned,
    SETTINGS,
    TIME_ZONE,
    Nullable(&Signed),
    Nullable(&READ_TOKEN),
    ROWID_SOURCE,
    REUSE_CHECK,
    WRITE_SET,
]);
pub(super) const SNAPSHOT_ID: Schema = Struct(&[Unsigned, ID]);
pub(super) const ERROR_KIND: Schema = Enum(&[Unit; 26]);
const CONFLICT_KIND: Schema = Enum(&[Unit; 8]);
const BOUNDS: Schema = Struct(&[Signed, Signed]);
const REUSED_ROWIDS: Schema = Struct(&[
    Bool,
    List(&Tuple(&[Unsigned, BOUNDS])),
    Since3(&Nullable(&Unsigned)),
    Since3(&Nullable(&Unsigned)),
    Since3(&List(&Tuple(&[Unsigned, Tuple(&[Unsigned, BOUNDS])]))),
    Since3(&Nullable(&List(&Unsigned))),
]);
const CONFLICT: Schema =
    Struct(&[CONFLICT_KIND, Unsigned, Text, Nullable(&Text), ROWS, ROWS, REUSED_ROWIDS]);
pub(super) const ERROR: Schema = Struct(&[
    ERROR_KIND,
    Text,
    Nullable(&Unsigned),
    Nullable(&CONFLICT),
    Nullable(&ID),
    Nullable(&Signed),
    Since3(&Bool),
    Since3(&Bool),
]);
pub(super) const OUTCOME: Schema =
    Enum(&[Struct(&[SNAPSHOT_ID, ROWS]), Struct(&[Unsigned, ROWS]), ERROR]);
pub const OUTCOME_RECORD: Schema = Struct(&[ID, ID, Text, Unsigned, Unsigned, OUTCOME]);
pub(super) const SNAPSHOT_INFO: Schema = Struct(&[ID, SNAPSHOT_ID, Unsigned, Unsigned]);
pub(super) const WRITE_REF: Schema = Struct(&[ID, Nullable(&Unsigned), Bool]);
pub(super) const STAGED_VALUE: Schema = Struct(&[ID, Unsigned]);
pub(super) const PAGE_DELTA: Schema = Struct(&[Bytes, FixedBytes(8)]);
pub(super) const PAGE_CONTENT: Schema = Enum(&[Bytes, Struct(&[Unsigned, PAGE_DELTA])]);
const TABLE_CHANGES: Schema = Struct(&[
    Unsigned,
    Nullable(&BOUNDS),
    Nullable(&BOUNDS),
    Since3(&Nullable(&BOUNDS)),
    Since3(&Nullable(&BOUNDS)),
    Since3(&Bool),
]);
pub(super) const ROWID_CHANGES: Schema = Struct(&[Bool, List(&TABLE_CHANGES), Since3(&Bool)]);
const TABLE_PART: Schema = Enum(&[Unit, Unit, FixedBytes(4), Unit, Unit]);
pub(super) const SCRIPT_ACCESSES: Schema = Enum(&[
    Unit,
    Unit,
    Struct(&[
        List(&Tuple(&[FixedBytes(4), TABLE_PART])),
        List(&Tuple(&[FixedBytes(4), TABLE_PART])),
    ]),
]);
const ROW_NAME: Schema = Enum(&[
    Struct(&[Signed, Signed]),
    Signed,
    Unsigned,
    Unit,
    Unsigned,
    Struct(&[Unsigned, FixedBytes(4)]),
    Struct(&[Unsigned, FixedBytes(4)]),
    FixedBytes(4),
    Struct(&[Signed, Signed]),
]);
pub(super) const SHOWN_ROW: Schema =
    Struct(&[ROW_NAME, FixedBytes(4), Bool, Tuple(&[FixedBytes(4); 2])]);
pub(super) const HELD_PAGES: Schema = Struct(&[Unsigned, Bytes]);
pub(super) const NAMED_SNAPSHOT: Schema = Struct(&[Text, Unsigned, Unsigned, Bool]);
const TABLE_HISTORY: Schema = Struct(&[
    BOUNDS,
    List(&Tuple(&[Unsigned, BOUNDS])),
    Since3(&List(&Tuple(&[Unsigned, BOUNDS]))),
]);
pub(super) const ROWID_HISTORY: Schema = Struct(&[
    Unsigned,
    Map(&Unsigned, &TABLE_HISTORY),
    Since3(&Map(&Unsigned, &Signed)),
    Since3(&Bool),
    Since3(&Nullable(&Unsigned)),
    Since3(&Map(&Unsigned, &Unsigned)),
]);
const VERSION1_VALUE: Schema = Enum(&[Unit, Signed, F64, Text, Bytes]);
const VERSION1_ROWS: Schema =
    Struct(&[List(&Text), List(&List(&VERSION1_VALUE)), List(&VERSION1_ROWID_RANGE)]);
const VERSION1_RESULT_EXPECTATION: Schema =
    Struct(&[List(&FixedBytes(2)), FixedBytes(8), Nullable(&VERSION1_ROWS)]);
const VERSION1_TABLE_EXPECTATION: Schema = Struct(&[
    Text,
    List(&FixedBytes(2)),
    List(&Unsigned),
    Nullable(&Signed),
    FixedBytes(8),
    Nullable(&VERSION1_ROWS),
]);
const VERSION1_EXPECTATION: Schema = Struct(&[
    Nullable(&VERSION1_RESULT_EXPECTATION),
    List(&VERSION1_TABLE_EXPECTATION),
    Nullable(&Signed),
]);
const VERSION1_ROWID_GUARD: Schema = Struct(&[Text, Signed, VERSION1_RESULT_EXPECTATION]);
const VERSION1_STATEMENT: Schema = Struct(&[
    Text,
    List(&VERSION1_VALUE),
    List(&Text),
    Bool,
    Nullable(&VERSION1_EXPECTATION),
    List(&VERSION1_ROWID_GUARD),
]);
pub const VERSION1_READ_TOKEN: Schema =
    Struct(&[List(&Tuple(&[VERSION1_STATEMENT, Unsigned, Unsigned]))]);
const VERSION1_CONFLICT_KIND: Schema = Enum(&[Unit; 8]);
const VERSION1_CONFLICT: Schema = Struct(&[
    VERSION1_CONFLICT_KIND,
    Unsigned,
    Text,
    Nullable(&Text),
    VERSION1_ROWS,
    VERSION1_ROWS,
]);
pub(super) const VERSION1_ERROR: Schema =
    Struct(&[ERROR_KIND, Text, Nullable(&Unsigned), Nullable(&VERSION1_CONFLICT), Nullable(&ID)]);
const VERSION1_OUTCOME: Schema = Enum(&[
    Struct(&[SNAPSHOT_ID, VERSION1_ROWS]),
    Struct(&[Unsigned, VERSION1_ROWS]),
    VERSION1_ERROR,
]);
pub const VERSION1_OUTCOME_RECORD: Schema =
    Struct(&[ID, ID, Text, Unsigned, Unsigned, VERSION1_OUTCOME]);
const VERSION1_ROWID_USAGE: Schema = Struct(&[
    List(&VERSION1_ROWID_RANGE),
    List(&VERSION1_ROWID_RANGE),
    List(&Tuple(&[Text, Text, Text, Bool])),
    List(&Text),
]);
const VERSION1_WRITE_SET: Schema = Struct(&[List(&Unsigned), Bool]);
pub(super) const VERSION1_SCRIPT: Schema = Struct(&[
    List(&VERSION1_STATEMENT),
    List(&Tuple(&[Text, VERSION1_VALUE])),
    Unsigned,
    Unsigned,
    Bool,
    Nullable(&Signed),
    Nullable(&VERSION1_READ_TOKEN),
    VERSION1_ROWID_USAGE,
    VERSION1_WRITE_SET,
]);
