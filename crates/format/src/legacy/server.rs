//! The schemas of shard commands, checkpoints, topologies and the write-ahead log.
//!
//! Each has the name of its type in release 0.3.0. `VERSION1_` marks a type that only 0.1.0 wrote.

use super::Schema::{self, *};
use super::common::*;

const TIMESTAMP: Schema = Struct(&[Unsigned, Unsigned]);
const RETENTION_PERIODS: Schema = Struct(&[Unsigned, Unsigned, Unsigned]);
const BLOB_RANGE: Schema = Struct(&[Unsigned, Unsigned]);
const OBJECT_ID: Schema = Struct(&[Unsigned, Unsigned, Unsigned]);
const EXTENT: Schema = Struct(&[OBJECT_ID, Unsigned, Unsigned, Unsigned]);
const LAYER_STATISTICS: Schema = Struct(&[
    Unsigned,
    Unsigned,
    Unsigned,
    Unsigned,
    Unsigned,
    Unsigned,
    Unsigned,
    Unsigned,
    FixedBytes(32),
]);
const LAYER: Schema = Struct(&[
    Unsigned,
    Unsigned,
    Unsigned,
    BLOB_RANGE,
    List(&Tuple(&[Unsigned, EXTENT])),
    LAYER_STATISTICS,
]);
const STAGED_LAYER: Schema = Struct(&[LAYER]);
const TAIL_COMMIT: Schema = Struct(&[
    SNAPSHOT_ID,
    Unsigned,
    Unsigned,
    Unsigned,
    List(&Tuple(&[Unsigned, Bytes])),
    List(&Tuple(&[Unsigned, PAGE_DELTA])),
    Nullable(&STAGED_LAYER),
]);
const TAIL_ENTRY: Schema = Struct(&[OUTCOME_RECORD, Nullable(&TAIL_COMMIT)]);
const WRITE: Schema = Struct(&[
    SNAPSHOT_ID,
    Unsigned,
    RETENTION_PERIODS,
    TAIL_ENTRY,
    ROWID_CHANGES,
    Since3(&Nullable(&Signed)),
]);
const UPLOAD_KEY: Schema = Struct(&[Unsigned, ID]);
const STAGED_CHUNK: Schema = Struct(&[LAYER, Unsigned, Unsigned]);
const STORED_CHUNK: Schema = Struct(&[U128, STAGED_CHUNK]);
const REPLACEMENT: Schema = Struct(&[List(&ID), LAYER]);
const VALUE_PART: Schema = Struct(&[Unsigned, EXTENT]);
const VOLUME_OPERATION: Schema = Enum(&[
    WRITE,
    Struct(&[Unsigned, Text, Unsigned, List(&Unsigned), Nullable(&Unsigned)]),
    List(&Unsigned),
    Struct(&[Text, Nullable(&SNAPSHOT_INFO)]),
    NAMED_SNAPSHOT,
    Nullable(&Signed),
    Struct(&[UPLOAD_KEY, Unsigned, STORED_CHUNK, Unsigned]),
    Struct(&[Unsigned, Unsigned, List(&LAYER)]),
    REPLACEMENT,
    Struct(&[Text, Unsigned]),
    ID,
    ID,
    Struct(&[Text, Unsigned]),
    Struct(&[Text, ID, Unsigned, VALUE_PART, Unsigned]),
    Struct(&[Text, List(&ID), Unsigned]),
]);
const VOLUME_HEAD: Schema = Struct(&[SNAPSHOT_INFO, Unsigned, Nullable(&Signed), Bool]);
const MANIFEST: Schema = Struct(&[List(&LAYER)]);
const FLOOR: Schema = Struct(&[Unsigned, List(&Tuple(&[Unsigned, Unsigned]))]);
const PIN: Schema = Struct(&[ID, Unsigned, Unsigned]);
const LEASE: Schema = Struct(&[Text, Unsigned]);
const HOURLY_SNAPSHOT: Schema = Struct(&[Unsigned, Unsigned, Unsigned]);
const RECORD_PERIOD: Schema = Struct(&[Unsigned, Unsigned]);
const RETENTION: Schema = Struct(&[
    FLOOR,
    FLOOR,
    Map(&Unsigned, &PIN),
    Map(&Tuple(&[Unsigned, Unsigned]), &LEASE),
    Map(&Text, &Unsigned),
    Nullable(&Unsigned),
    Map(&Text, &Tuple(&[Unsigned, Unsigned])),
    List(&HOURLY_SNAPSHOT),
    Unsigned,
    Unsigned,
    Since3(&Nullable(&RECORD_PERIOD)),
]);
const UPLOAD: Schema = Struct(&[Map(&Unsigned, &STORED_CHUNK), Unsigned]);
const DELETION: Schema = Struct(&[Text, TIMESTAMP, Unsigned, Nullable(&ID)]);
const DEVICE_RECORD: Schema = Struct(&[Unsigned, Unsigned]);
const DEVICES: Schema = Struct(&[Map(&Text, &DEVICE_RECORD), Nullable(&Unsigned)]);
const ROWID_SLOTS: Schema =
    Struct(&[Map(&Unsigned, &Tuple(&[Unsigned, Unsigned])), Bytes, Unsigned]);
const STORED_VALUE: Schema = Struct(&[Unsigned, List(&VALUE_PART), Bytes, Unsigned, Unsigned]);
const STAGED_VALUES: Schema =
    Struct(&[Map(&Text, &Map(&ID, &STORED_VALUE)), Unsigned, Nullable(&Unsigned)]);
pub const VOLUME: Schema = Struct(&[
    Text,
    VOLUME_HEAD,
    MANIFEST,
    List(&TAIL_ENTRY),
    RETENTION,
    Map(&UPLOAD_KEY, &UPLOAD),
    Nullable(&Unsigned),
    Nullable(&DELETION),
    DEVICES,
    ROWID_SLOTS,
    STAGED_VALUES,
    ROWID_HISTORY,
    Since3(&Nullable(&Unsigned)),
]);
const REBUILT_VOLUME: Schema = Struct(&[Text, ID, ID, Unsigned]);
const REBUILD_FAILURE: Schema = Struct(&[Nullable(&Text), Text, Bool]);
const REBUILD_REPORT: Schema = Struct(&[
    Nullable(&Unsigned),
    List(&REBUILT_VOLUME),
    Unsigned,
    Unsigned,
    List(&REBUILT_VOLUME),
    List(&REBUILD_FAILURE),
]);
const OPERATION: Schema = Enum(&[
    Unit,
    Struct(&[Unsigned, Unsigned]),
    Struct(&[ID, Text, Unsigned, Nullable(&Unsigned), Since3(&Unsigned), Since3(&Bool)]),
    ID,
    Struct(&[ID, VOLUME_OPERATION]),
    List(&Tuple(&[ID, VOLUME_OPERATION])),
    Struct(&[ID, Text]),
    OBJECT_ID,
    Struct(&[Unsigned, VOLUME]),
    Struct(&[Unsigned, REBUILD_REPORT]),
    Struct(&[FixedBytes(16)]),
    Struct(&[ID, ID, VOLUME_OPERATION]),
    List(&Tuple(&[ID, Bytes])),
    Struct(&[ID, VOLUME_OPERATION]),
    OBJECT_ID,
]);
pub const COMMAND: Schema = Struct(&[TIMESTAMP, OPERATION]);
const GENERATION: Schema = Struct(&[Unsigned, Unsigned, Unsigned]);
const RELEASED_LEASES: Schema = Struct(&[List(&Unsigned), List(&Unsigned), Unsigned]);
pub const SHARD_HEADER: Schema = Struct(&[
    TIMESTAMP,
    Nullable(&GENERATION),
    Nullable(&OBJECT_ID),
    Nullable(&REBUILD_REPORT),
    Since3(&Nullable(&OBJECT_ID)),
    List(&Tuple(&[ID, Unit])),
    RELEASED_LEASES,
    List(&Tuple(&[ID, Nullable(&Tuple(&[ERROR_KIND, Text]))])),
    Since3(&List(&ID)),
    Since3(&List(&Tuple(&[ID, Unit]))),
]);
const NODE_ADDRESS: Schema = Struct(&[Unsigned, Text, Text, Text]);
const NODE_STATE: Schema = Enum(&[Unit; 3]);
const NODE: Schema = Struct(&[NODE_ADDRESS, NODE_STATE]);
const ASSIGNMENT: Schema = Struct(&[
    List(&Unsigned),
    List(&Unsigned),
    Nullable(&Unsigned),
    Nullable(&Unsigned),
    Nullable(&Unsigned),
]);
const DIRECTORIES: Schema =
    Struct(&[Map(&Unsigned, &Tuple(&[Unsigned, Bool])), Map(&Text, &Unsigned)]);
const STORAGE_ADDRESS: Schema = Struct(&[Text, List(&Text), Map(&Text, &Text)]);
const STORAGE_ADDRESSES: Schema =
    Struct(&[Map(&Unsigned, &STORAGE_ADDRESS), Map(&Unsigned, &Tuple(&[STORAGE_ADDRESS, Bool]))]);
const STORAGE_STATE: Schema = Struct(&[
    Nullable(&Text),
    Map(&Unsigned, &Text),
    List(&Tuple(&[Unsigned, Unit])),
    List(&Text),
    List(&Text),
    DIRECTORIES,
    STORAGE_ADDRESSES,
    Nullable(&FixedBytes(16)),
]);
const REVOCATION_STATE: Schema = Struct(&[Bool, Unsigned, List(&Tuple(&[Text, Unsigned]))]);
pub const TOPOLOGY: Schema = Struct(&[
    Unsigned,
    Map(&Unsigned, &NODE),
    List(&Unsigned),
    Map(&Unsigned, &ASSIGNMENT),
    List(&Text),
    List(&Tuple(&[Unsigned, Unit])),
    Nullable(&FixedBytes(16)),
    Since3(&Map(&Unsigned, &Nullable(&Unsigned))),
    Since3(&List(&Tuple(&[Unsigned, Text]))),
    Since3(&STORAGE_STATE),
    Since3(&REVOCATION_STATE),
]);
const LOG_VOTE: Schema = Struct(&[Unsigned, Nullable(&Unsigned), Bool]);
const LOG_ID: Schema = Struct(&[Unsigned, Unsigned]);
const LOG_CONFIGURATION: Schema = Struct(&[List(&List(&Unsigned)), List(&Unsigned)]);
const LOG_STORED_MEMBERSHIP: Schema = Struct(&[Nullable(&LOG_ID), LOG_CONFIGURATION]);
const LOG_SNAPSHOT: Schema = Struct(&[LOG_ID, LOG_STORED_MEMBERSHIP, Bytes]);
const LOG_BOUND: Schema = Struct(&[LOG_ID, LOG_STORED_MEMBERSHIP]);
const LOG_HARD_STATE: Schema = Struct(&[
    Nullable(&LOG_VOTE),
    Nullable(&LOG_ID),
    Nullable(&LOG_SNAPSHOT),
    Nullable(&LOG_BOUND),
    Bool,
]);
const LOG_PAYLOAD: Schema = Enum(&[List(&Bytes), LOG_SNAPSHOT]);
const LOG_ENTRY_PAYLOAD: Schema = Enum(&[Unit, LOG_PAYLOAD, LOG_CONFIGURATION]);
const LOG_ENTRY: Schema = Struct(&[LOG_ID, LOG_ENTRY_PAYLOAD]);
const LOG_RECORD: Schema = Enum(&[
    LOG_HARD_STATE,
    LOG_VOTE,
    List(&LOG_ENTRY),
    Unsigned,
    LOG_ID,
    LOG_SNAPSHOT,
    Map(&Unsigned, &Unsigned),
]);
pub const LOG_ITEM: Schema =
    Enum(&[Struct(&[Unsigned, Unsigned]), Struct(&[Unsigned, LOG_RECORD]), FixedBytes(16)]);
const VERSION1_TAIL_ENTRY: Schema = Struct(&[VERSION1_OUTCOME_RECORD, Nullable(&TAIL_COMMIT)]);
const VERSION1_WRITE: Schema =
    Struct(&[SNAPSHOT_ID, Unsigned, RETENTION_PERIODS, VERSION1_TAIL_ENTRY]);
const VERSION1_VOLUME_OPERATION: Schema = Enum(&[
    VERSION1_WRITE,
    Struct(&[Unsigned, Text, Unsigned, List(&Unsigned)]),
    List(&Unsigned),
    Struct(&[Text, Nullable(&SNAPSHOT_INFO)]),
    NAMED_SNAPSHOT,
    Nullable(&Signed),
    Struct(&[UPLOAD_KEY, Unsigned, STORED_CHUNK, Unsigned]),
    Struct(&[Unsigned, Unsigned, List(&LAYER)]),
    REPLACEMENT,
]);
pub const VERSION1_VOLUME: Schema = Struct(&[
    Text,
    VOLUME_HEAD,
    MANIFEST,
    List(&VERSION1_TAIL_ENTRY),
    RETENTION,
    Map(&UPLOAD_KEY, &UPLOAD),
    Nullable(&Unsigned),
]);
const VERSION1_REBUILD_REPORT: Schema =
    Struct(&[Nullable(&Unsigned), List(&REBUILT_VOLUME), Unsigned, Unsigned]);
const VERSION1_OPERATION: Schema = Enum(&[
    Unit,
    Struct(&[Unsigned, Unsigned]),
    Struct(&[ID, Text, Unsigned, Nullable(&Unsigned)]),
    ID,
    Struct(&[ID, VERSION1_VOLUME_OPERATION]),
    List(&Tuple(&[ID, VERSION1_VOLUME_OPERATION])),
    Struct(&[ID, Text]),
    OBJECT_ID,
    Struct(&[Unsigned, VERSION1_VOLUME]),
    Struct(&[Unsigned, VERSION1_REBUILD_REPORT]),
    Struct(&[FixedBytes(16)]),
    Struct(&[ID, ID, VERSION1_VOLUME_OPERATION]),
]);
pub const VERSION1_COMMAND: Schema = Struct(&[TIMESTAMP, VERSION1_OPERATION]);
pub const VERSION1_SHARD_HEADER: Schema = Struct(&[
    TIMESTAMP,
    Nullable(&GENERATION),
    Nullable(&OBJECT_ID),
    Nullable(&VERSION1_REBUILD_REPORT),
    List(&Tuple(&[ID, Unit])),
    RELEASED_LEASES,
    List(&Tuple(&[ID, Nullable(&Tuple(&[ERROR_KIND, Text]))])),
]);
