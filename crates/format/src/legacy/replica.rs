//! The schemas of a replica's journals.
//!
//! Each has the name of its type in release 0.3.0. `VERSION1_` marks a type that only 0.1.0 wrote.

use super::Schema::{self, *};
use super::common::*;

const VOLUME_IDENTITY: Schema = Struct(&[ID, Unsigned, Unsigned]);
const WRITE_MODE: Schema = Enum(&[Unit; 3]);
const STORED_PAGE: Schema = Enum(&[Bytes, Bytes, Struct(&[Unsigned, Unsigned])]);
const SPLICE: Schema = Struct(&[STAGED_VALUE, List(&Unsigned)]);
const PAGE_WRITE: Schema = Struct(&[
    SNAPSHOT_ID,
    Unsigned,
    Unsigned,
    U128,
    List(&Tuple(&[Unsigned, STORED_PAGE])),
    List(&SPLICE),
    Nullable(&List(&Tuple(&[Unsigned, PAGE_CONTENT]))),
    ROWID_CHANGES,
    Nullable(&Signed),
]);
const ENTRY_STATE: Schema = Enum(&[
    Unit,
    Struct(&[SNAPSHOT_ID]),
    Struct(&[ERROR, Bool]),
    ERROR,
    ERROR,
    Unit,
    Struct(&[Unsigned]),
]);
const VOID_ROWID: Schema = Enum(&[Unit; 2]);
const WRITE_ORIGIN: Schema =
    Struct(&[Nullable(&Unsigned), Nullable(&Unsigned), Nullable(&ID), Nullable(&ID)]);
const FOOTPRINT: Schema =
    Struct(&[List(&Tuple(&[Unsigned, Bool])), Bool, Bool, Bool, Since3(&Bool)]);
const SCRIPT_EXTENT: Schema =
    Struct(&[Unsigned, List(&Unsigned), List(&STAGED_VALUE), Unsigned, Unsigned, Since3(&LAYOUT)]);
const STORED_SCRIPT: Schema = Enum(&[Struct(&[Bytes, Since3(&LAYOUT)]), SCRIPT_EXTENT]);
const OUTBOX_ENTRY: Schema = Struct(&[
    WRITE_REF,
    Unsigned,
    ID,
    WRITE_MODE,
    Nullable(&PAGE_WRITE),
    Bool,
    Bool,
    Bool,
    Bool,
    List(&Unsigned),
    Bool,
    ENTRY_STATE,
    Bool,
    Unsigned,
    Bool,
    Nullable(&VOID_ROWID),
    Bool,
    Bool,
    Bool,
    Bool,
    Unsigned,
    Since3(&SCRIPT_ACCESSES),
    Since3(&Nullable(&ROWS)),
    Since3(&List(&SHOWN_ROW)),
    Since3(&List(&Unsigned)),
    Since3(&List(&Unsigned)),
    Since3(&Bool),
    Since3(&Bool),
    Since3(&Bool),
    Since3(&Bool),
    Since3(&WRITE_ORIGIN),
    FOOTPRINT,
    Nullable(&STORED_SCRIPT),
]);
const ENTRIES: Schema = Struct(&[Map(&Unsigned, &OUTBOX_ENTRY), Unsigned, Unsigned]);
const ROWID_SLOT: Schema = Struct(&[
    Nullable(&Unsigned),
    Nullable(&Tuple(&[Unsigned, Unsigned])),
    Tuple(&[Nullable(&Unsigned), Unsigned]),
]);
const SUCCESSOR: Schema = Struct(&[ID, ID, EXPECTATION, Since3(&Nullable(&ID))]);
const RECENT_OUTCOMES: Schema = Struct(&[List(&Tuple(&[ID, ID, OUTCOME])), Unsigned]);
pub const LEDGER_CONTENT: Schema = Struct(&[
    Text,
    Nullable(&VOLUME_IDENTITY),
    Unsigned,
    Bool,
    Nullable(&SNAPSHOT_INFO),
    Nullable(&Unsigned),
    List(&Tuple(&[Unsigned, Nullable(&Unsigned)])),
    ENTRIES,
    Map(&Text, &SCRIPT),
    ROWID_SLOT,
    List(&SUCCESSOR),
    Since3(&Nullable(&SNAPSHOT_ID)),
    Since3(&Nullable(&Unsigned)),
    Since3(&RECENT_OUTCOMES),
    Since3(&List(&Tuple(&[ID, SHOWN_ROW]))),
]);
pub const LEDGER_CHANGE: Schema = Enum(&[
    VOLUME_IDENTITY,
    Unit,
    Unit,
    Unsigned,
    List(&Unsigned),
    Struct(&[SNAPSHOT_INFO, Unsigned]),
    OUTBOX_ENTRY,
    ID,
    Struct(&[ID, ENTRY_STATE]),
    ID,
    Struct(&[Text, Nullable(&SCRIPT)]),
    ID,
    Struct(&[ID, Unsigned]),
    Struct(&[ID, STORED_SCRIPT]),
    Nullable(&Unsigned),
    Struct(&[Unsigned, Unsigned]),
    Tuple(&[Nullable(&Unsigned), Unsigned]),
    SUCCESSOR,
    List(&Unsigned),
    Struct(&[ID, ENTRY_STATE, ROWS]),
    SNAPSHOT_ID,
    Struct(&[ID, List(&SHOWN_ROW)]),
    List(&Tuple(&[ID, SHOWN_ROW])),
]);
const CACHE_VALIDITY: Schema = Enum(&[Unsigned, Unit, Unsigned]);
const CACHE_ENTRY: Schema = Struct(&[CACHE_VALIDITY, Unsigned, FixedBytes(8), Unsigned]);
const CACHE_INDEX: Schema =
    Struct(&[List(&Tuple(&[Tuple(&[Unsigned, Unsigned]), CACHE_ENTRY])), Unsigned, Unsigned]);
const LEARNED_SCRIPT: Schema = Struct(&[SCRIPT, Unsigned]);
const RECENT_PAGES: Schema = Struct(&[Bytes, Bytes]);
const WORKING_SET: Schema = Struct(&[
    List(&LEARNED_SCRIPT),
    RECENT_PAGES,
    RECENT_PAGES,
    Bytes,
    Since3(&Tuple(&[Bytes; 2])),
]);
pub const CACHE_CHECKPOINT: Schema =
    Struct(&[Nullable(&VOLUME_IDENTITY), CACHE_INDEX, WORKING_SET, Bytes, Unsigned]);
pub const CACHE_RECORD: Schema = Enum(&[
    List(&Tuple(&[Tuple(&[Unsigned, Unsigned]), CACHE_ENTRY])),
    Struct(&[List(&HELD_PAGES), Bytes, Unsigned]),
    Struct(&[Unsigned, Unsigned, Bytes]),
    WORKING_SET,
    Struct(&[Bytes]),
    Struct(&[Unsigned]),
]);
const PAGE_WRITE_VERSION1: Schema = Struct(&[
    SNAPSHOT_ID,
    Unsigned,
    Unsigned,
    U128,
    List(&Tuple(&[Unsigned, STORED_PAGE])),
    Nullable(&List(&Tuple(&[Unsigned, PAGE_CONTENT]))),
]);
const VERSION1_STATE: Schema = Enum(&[
    Unit,
    Struct(&[SNAPSHOT_ID, List(&VERSION1_ROWID_RANGE)]),
    Struct(&[VERSION1_ERROR, Bool]),
    VERSION1_ERROR,
    VERSION1_ERROR,
    Unit,
]);
const VERSION1_ENTRY: Schema = Struct(&[
    WRITE_REF,
    ID,
    WRITE_MODE,
    Nullable(&VERSION1_SCRIPT),
    Nullable(&PAGE_WRITE_VERSION1),
    Bool,
    List(&WRITE_REF),
    Bool,
    VERSION1_STATE,
    Bool,
    Unsigned,
]);
pub const VERSION1_LEDGER_CONTENT: Schema = Struct(&[
    Text,
    Nullable(&VOLUME_IDENTITY),
    Unsigned,
    Bool,
    Nullable(&SNAPSHOT_INFO),
    Nullable(&Unsigned),
    List(&Tuple(&[Unsigned, Nullable(&Unsigned)])),
    List(&VERSION1_ENTRY),
    Map(&Text, &VERSION1_SCRIPT),
    List(&Tuple(&[ID, VERSION1_ROWID_RANGE])),
]);
pub const VERSION1_LEDGER_CHANGE: Schema = Enum(&[
    VOLUME_IDENTITY,
    Unit,
    Unit,
    Unsigned,
    List(&Unsigned),
    Struct(&[SNAPSHOT_INFO, Unsigned]),
    VERSION1_ENTRY,
    ID,
    Struct(&[ID, VERSION1_STATE]),
    ID,
    Struct(&[Text, Nullable(&VERSION1_SCRIPT)]),
    ID,
    Tuple(&[ID, VERSION1_ROWID_RANGE]),
    Unit,
]);
const VERSION1_LEARNED_SCRIPT: Schema = Struct(&[VERSION1_SCRIPT, Unsigned]);
const VERSION1_WORKING_SET: Schema = Struct(&[
    List(&VERSION1_LEARNED_SCRIPT),
    RECENT_PAGES,
    RECENT_PAGES,
    Bytes,
    Since3(&Tuple(&[Bytes; 2])),
]);
pub const VERSION1_CACHE_RECORD: Schema = Enum(&[
    List(&Tuple(&[Tuple(&[Unsigned, Unsigned]), CACHE_ENTRY])),
    Struct(&[List(&HELD_PAGES), Bytes, Unsigned]),
    Struct(&[Unsigned, Unsigned, Bytes]),
    VERSION1_WORKING_SET,
    Struct(&[Bytes]),
    Struct(&[Unsigned]),
]);
pub const VERSION1_CACHE_CHECKPOINT: Schema =
    Tuple(&[Nullable(&VOLUME_IDENTITY), CACHE_INDEX, VERSION1_WORKING_SET]);
