//! Row identity: whether a rowid still means the row that a device saw.
//!
//! Pages do not show whether a row was updated, or deleted and inserted again. So each commit has a
//! [`KeyList`]. A volume's [`KeyCatalog`] gives its tables ids, and dates their last deletes. A
//! [`KeySource`] indexes the lists. Together they give the [`RowFate`] of each row of a
//! [`RowBasis`]. See `journal/decisions/key-lists.md`.

mod basis;
mod catalog;
mod fates;
mod history;
mod index;
mod lineage;
mod list;
mod rowid_set;

pub use basis::{MAX_ROW_ORIGIN_COUNT, RowBasis, RowOrigin, RowSource, ViewLsn};
pub use catalog::{CatalogChange, KeyCatalog};
pub use fates::{FateMap, ReplacedRows, RowFate, RowFates};
pub use history::KeyHistory;
pub use index::{KeyEntry, KeyEvent, KeyIndex, KeyQuery, KeySource};
pub use lineage::TableLineage;
pub(crate) use lineage::UnlistedCommits;
pub use list::{
    KeyCoverage, KeyList, KeyPrecision, KeySet, MAX_KEY_RANGE_COUNT, StoredKeyList, TableChange,
    TableId, TableKeys,
};
pub use rowid_set::{RowidSet, TableRowids};
