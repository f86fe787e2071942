//! Predicts the reads that are likely to follow one that misses, from the list that preceded it.
//!
//! Applications show a list, and then open its rows one after another with the same SQL. The read
//! of a row names it by a key from the list, or by its position. So if a parameter of a read has such
//! a value, the same read with the values of the other rows is predicted. No schema is consulted.
//!
//! After a prediction, a miss is mostly of a page that only its own row needs. So equal reads are
//! predicted at every second miss (journal/decisions/work-per-wake.md).

use std::collections::VecDeque;

use lazypage_core::{
    Digest,
    script::{Rows, Script, Value},
};

/// A longer list is not opened row by row. Its first rows are those on the screen.
const MAX_ROW_COUNT: usize = 12;
/// A longer value is not a key.
const MAX_KEY_BYTES: usize = 64;
/// The screen of one row may consist of several reads.
const MAX_RECENT_PREDICTION_COUNT: usize = 8;

/// A parameter's value, and its name unless it is positional.
type Parameter = (Option<String>, Value);

fn visit_parameters(script: &mut Script, mut visit: impl FnMut(Option<&String>, &mut Value)) {
    script.parameters.iter_mut().for_each(|(name, value)| visit(Some(name), value));
    for statement in &mut script.statements {
        statement.parameters.iter_mut().for_each(|value| visit(None, value));
        statement.named_parameters.iter_mut().for_each(|(name, value)| visit(Some(name), value));
    }
}

fn list_parameters(script: &Script) -> Vec<Parameter> {
    let mut parameters = Vec::new();
    visit_parameters(&mut script.clone(), |name, value| {
        parameters.push((name.cloned(), value.clone()));
    });
    parameters
}

fn is_key(value: &Value) -> bool {
    match value {
        Value::Integer(_) => true,
        Value::Text(text) => text.len() <= MAX_KEY_BYTES,
        Value::Blob(bytes) => bytes.len() <= MAX_KEY_BYTES,
        _ => false,
    }
}

/// The last list that the application has read.
#[derive(Debug, Default)]
pub struct ReadPredictor {
    /// The SQL of its first statement.
    sql: String,
    parameters: Vec<Parameter>,
    /// Each column whose values are distinct keys, and then the positions of the rows.
    key_columns: Vec<Vec<Value>>,
    /// The digest of the first row's read, and the keys of all rows. Oldest first.
    recent_predictions: VecDeque<(Digest, Vec<Value>)>,
}

impl ReadPredictor {
    /// Notes that the read `script` has returned `results`, one for each statement.
    pub fn record_read<'a>(&mut self, script: &Script, results: impl Iterator<Item = &'a Rows>) {
        let Some(Rows { rows, columns, .. }) = results.max_by_key(|it| it.rows.len()) else {
            return;
        };
        // The read of one row may itself return a list, such as that row's history.
        if rows.len() < 2 || self.find_key(script).is_some() {
            return;
        }
        let rows = &rows[..rows.len().min(MAX_ROW_COUNT)];
        let collect_keys = |column_index| {
            rows.iter().try_fold(Vec::new(), |mut keys, row: &Vec<Value>| {
                let key = row.get(column_index).filter(|it| is_key(it) && !keys.contains(*it))?;
                keys.push(key.clone());
                Some(keys)
            })
        };
        let positions = (0..rows.len() as i64).map(Value::Integer).collect();
        *self = Self {
            sql: script.statements.first().map_or(String::new(), |it| it.sql.clone()),
            parameters: list_parameters(script),
            key_columns: (0..columns.len()).filter_map(collect_keys).chain([positions]).collect(),
            recent_predictions: std::mem::take(&mut self.recent_predictions),
        };
    }

    /// Returns the parameter by which `script` names a row of the list, and that value for all rows.
    fn find_key(&self, script: &Script) -> Option<(Parameter, &[Value])> {
        script.statements.first().filter(|first| first.sql != self.sql)?;
        let mut parameters = list_parameters(script);
        parameters.retain(|parameter| !self.parameters.contains(parameter));
        self.key_columns.iter().find_map(|keys| {
            Some((parameters.iter().find(|(_, value)| keys.contains(value))?.clone(), &keys[..]))
        })
    }

    /// Returns `script` for each other row of the list, first rows first. Returns none if the previous
    /// call for a row of that list has returned them.
    pub fn predict_reads(&mut self, script: &Script) -> Vec<Script> {
        let Some(((key_name, key), keys)) = self.find_key(script) else { return Vec::new() };
        let replace_key = |other_key: &Value| {
            let mut predicted = script.clone();
            visit_parameters(&mut predicted, |name, value| {
                if name == key_name.as_ref() && *value == key {
                    value.clone_from(other_key);
                }
            });
            predicted
        };
        let prediction = (replace_key(&keys[0]).compute_digest(), keys.to_vec());
        if let Some(index) = self.recent_predictions.iter().position(|it| *it == prediction) {
            self.recent_predictions.remove(index);
            return Vec::new();
        }
        let scripts = keys.iter().filter(|other_key| **other_key != key).map(replace_key).collect();
        if self.recent_predictions.len() == MAX_RECENT_PREDICTION_COUNT {
            self.recent_predictions.pop_front();
        }
        self.recent_predictions.push_back(prediction);
        scripts
    }
}
