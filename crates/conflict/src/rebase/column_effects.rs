//! Finds the columns whose values no trigger, cascade or REPLACE can depend on.
//!
//! Invariant: a column counts as having effects unless the schema rules that out.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Result,
    script::{Script, Value, tokens::tokenize},
};
use lazypage_replica::WriteMode;

use crate::{Layer, database::Scratch};

/// The triggers, the unique indexes, and the views that a trigger may read.
const DEFINITIONS_SQL: &str = "WITH RECURSIVE used(type, tbl_name, sql) AS (
        SELECT type, tbl_name, sql FROM sqlite_schema
        WHERE type = 'trigger' OR (type = 'index' AND instr(upper(sql), 'UNIQUE'))
        UNION SELECT item.type, item.tbl_name, item.sql FROM used, sqlite_schema AS item
        WHERE item.type = 'view' AND (instr(upper(used.sql), upper(item.name)) OR item.name GLOB '*[\"`'']*'))
    SELECT type = 'trigger', lower(tbl_name), sql FROM used";

/// The columns outside all keys of the table `?1`. It has none if a generated column may use them.
const PLAIN_COLUMNS_SQL: &str = "SELECT lower(name) FROM pragma_table_xinfo(?1)
    WHERE NOT pk AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1) WHERE hidden)
    EXCEPT SELECT lower(`from`) FROM pragma_foreign_key_list(?1)
    EXCEPT SELECT lower(info.name) FROM pragma_index_list(?1) AS list, pragma_index_info(list.name) AS info
    WHERE list.`unique`";

const QUOTES: [char; 5] = ['"', '\'', '`', '[', ']'];

/// Returns the unquoted `words` of a definition, apart from the columns that an INSERT lists, and from a
/// column within its own assignment, as in `SET total = total + 1`.
fn list_read_names(words: &[String]) -> Vec<&str> {
    let (mut names, mut depth, mut assigned_name, mut is_in_column_list) =
        (Vec::new(), 0, None, false);
    for (index, word) in words.iter().enumerate() {
        let get_word = |offset| {
            index.checked_add_signed(offset).and_then(|index| words.get(index)).map(String::as_str)
        };
        let name = word.trim_matches(QUOTES);
        depth += i32::from(word == "(") - i32::from(word == ")");
        match word.as_str() {
            "(" | ")" => is_in_column_list = word == "(" && get_word(-2) == Some("into"),
            ";" | "select" | "where" | "from" => assigned_name = None,
            _ if get_word(-1) == Some("set") => assigned_name = Some(name),
            _ if depth == 0 && get_word(-1) == Some(",") => {
                assigned_name = assigned_name.and(Some(name))
            }
            _ => {}
        }
        names.extend((assigned_name != Some(name) && !is_in_column_list).then_some(name));
    }
    names
}

/// Its names, and those that its methods take, are in lowercase.
#[derive(Default)]
pub(super) struct SchemaEffects {
    /// Each token of [`DEFINITIONS_SQL`].
    used_names: BTreeSet<String>,
    /// Those whose values another column or a condition may depend on.
    read_names: BTreeSet<String>,
    tables_with_update_triggers: BTreeSet<String>,
    /// The tables with an UPDATE trigger that has no list of columns.
    tables_with_row_triggers: BTreeSet<String>,
    /// The rows of [`PLAIN_COLUMNS_SQL`], by table.
    plain_columns: BTreeMap<String, Vec<Value>>,
}

impl SchemaEffects {
    /// Returns `None` if any column may have effects: `script` was recorded on another schema, or a
    /// trigger may be temporary, or read columns that it does not name.
    pub fn load(scratch: &mut Scratch, script: &Script) -> Result<Option<Self>> {
        let current = scratch.database.record_write(Script::default(), WriteMode::Checked)?;
        let [cookie, recorded_cookie] =
            [&current, script].map(|it| it.write_set.details.schema_cookie);
        if cookie.is_none()
            || cookie != recorded_cookie
            || script.derivation.as_ref().is_some_and(|derivation| derivation.has_unknown_triggers)
        {
            return Ok(None);
        }
        let mut effects = Self::default();
        for row in scratch.query_rows(DEFINITIONS_SQL.to_owned(), Vec::new(), Layer::Rebased)? {
            let [Value::Integer(is_trigger), Value::Text(table), Value::Text(sql)] = &row[..]
            else {
                return Ok(None);
            };
            let words = Vec::from_iter(tokenize(sql).map(|token| token.text.to_ascii_lowercase()));
            for [word, next] in words.array_windows() {
                if word == "natural"
                    || (next == "*" && ["select", "distinct", "all", ",", "."].contains(&&**word))
                    || (word == "in" && next != "(")
                {
                    return Ok(None);
                }
                if *is_trigger == 1 && word == "update" && (next == "on" || next == "of") {
                    effects.tables_with_update_triggers.insert(table.clone());
                    effects.tables_with_row_triggers.extend((next == "on").then(|| table.clone()));
                }
            }
            effects.read_names.extend(list_read_names(&words).into_iter().map(str::to_owned));
            effects
                .used_names
                .extend(words.iter().map(|word| word.trim_matches(QUOTES).to_owned()));
        }
        Ok(Some(effects))
    }

    /// Returns whether other rows may depend on the assignments of `columns` of `table`.
    /// `has_same_updates` says that the row is updated as often without those assignments.
    pub fn may_have_effects(
        &mut self,
        scratch: &mut Scratch,
        table: &str,
        columns: &[String],
        has_same_updates: bool,
    ) -> Result<bool> {
        Ok((!has_same_updates && self.tables_with_row_triggers.contains(table))
            || columns.iter().any(|name| name.contains(QUOTES) || self.used_names.contains(name))
            || self.may_change_key(scratch, table, columns)?)
    }

    /// Returns whether a further UPDATE of `columns` of `table` may change other rows, or whether a
    /// trigger may have copied their values.
    pub fn may_update_have_effects(
        &mut self,
        scratch: &mut Scratch,
        table: &str,
        columns: &[String],
    ) -> Result<bool> {
        Ok(self.tables_with_update_triggers.contains(table)
            || columns.iter().any(|name| name.contains(QUOTES) || self.read_names.contains(name))
            || self.may_change_key(scratch, table, columns)?)
    }

    fn may_change_key(
        &mut self,
        scratch: &mut Scratch,
        table: &str,
        columns: &[String],
    ) -> Result<bool> {
        if !self.plain_columns.contains_key(table) {
            let rows = scratch.query_rows(
                PLAIN_COLUMNS_SQL.to_owned(),
                vec![table.into()],
                Layer::Rebased,
            )?;
            self.plain_columns.insert(table.to_owned(), rows.concat());
        }
        Ok(columns.iter().any(|name| !self.plain_columns[table].contains(&name.as_str().into())))
    }
}
