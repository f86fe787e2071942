//! Draws transactions from a schema's steps, as scripts for the client library.
//!
//! A statement with `assert` binds its first column, and is followed by a guard statement that
//! has no row unless that value is 1. So an assertion holds wherever the script runs, and both a
//! skip and a false assertion arrive as a `Conflict` that names the statement.

use anyhow::{Context, Result, bail, ensure};
use lazypage_core::script::{ConflictKind, Script, Statement, Value};
use rand::Rng;

use crate::database::{MAX_VALUE_BYTES, Variables};
use crate::random::{RandomStream, compute_zipf, generate_blob, generate_text, generate_uuid};
use crate::workload::{Bound, Parameter, Schema, TransactionKind};

/// `:now_ms` at the start of the load.
const EPOCH_MS: i64 = 1_800_000_000_000;

/// What it means when a statement of a script has no row to bind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EmptyResult {
    /// The statement binds nothing.
    Irrelevant,
    Skip,
    FalseAssertion,
}

/// A transaction whose parameters are drawn. It is the same for every retry.
#[derive(Clone, Debug)]
pub struct DrawnTransaction {
    pub name: String,
    pub kind: TransactionKind,
    pub script: Script,
    /// For each statement of `script`, the wait before it.
    pub delays_ms: Vec<u64>,
    /// For each statement of `script`, the meaning of an empty result.
    pub empty_results: Vec<EmptyResult>,
}

/// Draws the transactions of one device on one database.
pub struct TransactionSource<'a> {
    pub schema: &'a Schema,
    pub constants: &'a Variables,
    pub device_index: u64,
}

/// Returns whether `sql` contains `:name`. A match in a literal only adds an unused parameter.
pub fn mentions_variable(sql: &str, name: &str) -> bool {
    sql.split(':').skip(1).filter_map(|rest| rest.strip_prefix(name)).any(|rest| {
        !rest.starts_with(|character: char| character.is_alphanumeric() || character == '_')
    })
}

impl TransactionSource<'_> {
    /// Draws a transaction of `step`, which is a transaction or a mix, issued at `issue_time_s`.
    pub fn draw_transaction(
        &self,
        step: &str,
        issue_time_s: f64,
        random: &mut RandomStream,
    ) -> Result<DrawnTransaction> {
        let name = self.draw_name(step, random);
        let transaction = &self.schema.transactions[name];
        let is_used =
            |name: &str| transaction.statements.iter().any(|s| mentions_variable(&s.sql, name));
        let mut variables = Variables::from([
            ("device_index".into(), Value::Integer(self.device_index as i64)),
            ("now_ms".into(), Value::Integer(EPOCH_MS + (issue_time_s * 1000.0) as i64)),
        ]);
        variables.extend(self.constants.clone());
        variables.retain(|name, _| is_used(name));
        for (name, parameter) in self.schema.parameters.iter().filter(|(name, _)| is_used(name)) {
            let value = self.draw_value(parameter, random);
            variables.insert(name.clone(), value.with_context(|| format!("parameter {name}"))?);
        }
        let parameters = variables.into_iter().collect();
        let mut drawn = DrawnTransaction {
            name: name.to_owned(),
            kind: transaction.kind,
            script: Script { parameters, ..Script::default() },
            delays_ms: Vec::new(),
            empty_results: Vec::new(),
        };
        for (index, statement) in transaction.statements.iter().enumerate() {
            let (sql, delay_ms) = (statement.sql.clone(), statement.delay_ms);
            let (bind, empty_result) = match (statement.bind.is_empty(), statement.assert) {
                (false, _) => (statement.bind.clone(), EmptyResult::Skip),
                (true, true) => (vec![format!("asserted_{index}")], EmptyResult::FalseAssertion),
                (true, false) => (Vec::new(), EmptyResult::Irrelevant),
            };
            let guard = statement.assert.then(|| format!("SELECT 1 WHERE :{} = 1", bind[0]));
            drawn.push_statement(sql, bind, delay_ms, empty_result);
            if let Some(sql) = guard {
                let bind = vec![format!("guard_{index}")];
                drawn.push_statement(sql, bind, 0, EmptyResult::FalseAssertion);
            }
        }
        Ok(drawn)
    }

    fn draw_name<'a>(&'a self, step: &'a str, random: &mut RandomStream) -> &'a str {
        let Some(mix) = self.schema.mixes.get(step) else { return step };
        let mut remaining_weight = random.random::<f64>() * mix.values().sum::<f64>();
        let mut drawn_name = step;
        for (name, weight) in mix.iter().filter(|(_, weight)| **weight > 0.0) {
            drawn_name = name;
            remaining_weight -= weight;
            if remaining_weight < 0.0 {
                break;
            }
        }
        drawn_name
    }

    fn resolve_bound(&self, bound: &Bound) -> Result<i64> {
        match bound {
            Bound::Integer(value) => Ok(*value),
            Bound::Constant(name) => match self.constants.get(name) {
                Some(Value::Integer(value)) => Ok(*value),
                value => bail!("constant {name} is {value:?}, expected an integer"),
            },
        }
    }

    /// Returns `min` and the number of values up to `max`.
    fn resolve_range(&self, min: &Bound, max: &Bound) -> Result<(i64, u64)> {
        let (min, max) = (self.resolve_bound(min)?, self.resolve_bound(max)?);
        ensure!(min <= max, "min {min} is above max {max}");
        Ok((min, max.abs_diff(min).saturating_add(1)))
    }

    fn draw_length(&self, min: &Bound, max: &Bound, random: &mut RandomStream) -> Result<usize> {
        let (min, count) = self.resolve_range(min, max)?;
        let length = min.saturating_add_unsigned(random.random_range(0..count));
        ensure!((0..=MAX_VALUE_BYTES).contains(&length), "length {length} is out of range");
        Ok(length as usize)
    }

    fn draw_value(&self, parameter: &Parameter, random: &mut RandomStream) -> Result<Value> {
        let draw_integer = |min, max, draw_offset: &mut dyn FnMut(u64) -> u64| {
            let (min, count) = self.resolve_range(min, max)?;
            Ok(Value::Integer(min.saturating_add_unsigned(draw_offset(count))))
        };
        match parameter {
            Parameter::Uniform { min, max } => {
                draw_integer(min, max, &mut |count| random.random_range(0..count))
            }
            Parameter::Zipfian { min, max, exponent } => {
                draw_integer(min, max, &mut |count| compute_zipf(count, *exponent, random.random()))
            }
            Parameter::PerDevice { min, max } => {
                draw_integer(min, max, &mut |count| self.device_index % count)
            }
            Parameter::Uuid {} => Ok(Value::Text(generate_uuid(random))),
            Parameter::Text { min, max } => {
                let length = self.draw_length(min, max, random)?;
                Ok(Value::Text(generate_text(random, &self.schema.phrases, length)))
            }
            Parameter::Blob { min, max } => {
                let length = self.draw_length(min, max, random)?;
                Ok(Value::Blob(generate_blob(random, length)))
            }
        }
    }
}

impl DrawnTransaction {
    fn push_statement(
        &mut self,
        sql: String,
        bind: Vec<String>,
        delay_ms: u64,
        on_empty: EmptyResult,
    ) {
        // The format accepts an UPDATE or DELETE of no row.
        let optional = bind.is_empty();
        self.script.statements.push(Statement { sql, bind, optional, ..Statement::default() });
        self.delays_ms.push(delay_ms);
        self.empty_results.push(on_empty);
    }

    /// Returns whether any statement has a delay.
    pub fn has_delays(&self) -> bool {
        self.delays_ms.iter().any(|delay_ms| *delay_ms > 0)
    }

    /// Returns the meaning of `error`, if it reports a statement without a row to bind.
    pub fn classify_conflict(&self, error: &lazypage_core::Error) -> EmptyResult {
        let conflict =
            error.conflict.as_ref().filter(|conflict| conflict.kind == ConflictKind::EmptyBind);
        let meaning = conflict.and_then(|c| self.empty_results.get(c.statement_index as usize));
        meaning.copied().unwrap_or(EmptyResult::Irrelevant)
    }
}
