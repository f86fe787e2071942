//! The values of a script's named parameters and `bind` names.

use std::collections::HashMap;

use lazypage_core::limits::check_limit;
use lazypage_core::script::{Statement, Value};
use lazypage_core::{Result, bail};
use lazypage_patched_sqlite::{CompiledStatement, ValueRef};

/// Up to this length, a list of named parameters is searched without an index.
const MAX_UNINDEXED_COUNT: usize = 16;

type NamedValues = [(String, Value)];

/// Finds a name in a list of named values. If a name is repeated, its last value counts.
struct NameIndex(Option<HashMap<String, usize>>);

impl NameIndex {
    fn new(values: &NamedValues) -> Self {
        let names = values.iter().map(|(name, _)| strip_prefix(name).to_owned());
        Self((values.len() > MAX_UNINDEXED_COUNT).then(|| names.zip(0..).collect()))
    }

    fn find_value<'a>(&self, values: &'a NamedValues, name: &str) -> Option<&'a Value> {
        let (_, value) = match &self.0 {
            Some(indexes) => values.get(*indexes.get(name)?)?,
            None => values.iter().rfind(|(other, _)| strip_prefix(other) == name)?,
        };
        Some(value)
    }
}

pub struct Variables {
    /// Of the script's parameters.
    index: NameIndex,
    bindings: HashMap<String, Value>,
    bound_byte_count: usize,
    max_bound_byte_count: usize,
}

/// The values of one statement's parameters, by position.
pub struct Arguments<'a> {
    pub values: Vec<&'a Value>,
    /// Whether each value came from a `bind` name, and not from the application.
    pub is_bound: Vec<bool>,
}

impl Arguments<'_> {
    pub fn iterate_supplied_values(&self) -> impl Iterator<Item = &Value> {
        self.values
            .iter()
            .zip(&self.is_bound)
            .filter(|(_, is_bound)| !**is_bound)
            .map(|(value, _)| *value)
    }

    pub fn to_values(&self) -> Vec<Value> {
        self.values.iter().map(|&value| value.clone()).collect()
    }
}

fn strip_prefix(name: &str) -> &str {
    name.strip_prefix([':', '@', '$']).unwrap_or(name)
}

impl Variables {
    pub fn new(parameters: &[(String, Value)], max_bound_byte_count: usize) -> Self {
        Self {
            index: NameIndex::new(parameters),
            bindings: HashMap::new(),
            bound_byte_count: 0,
            max_bound_byte_count,
        }
    }

    /// Finds a value for each parameter: by position, then by name in the statement, the bindings
    /// and the script's `parameters`.
    pub fn resolve_arguments<'a>(
        &'a self,
        compiled: &CompiledStatement,
        statement: &'a Statement,
        parameters: &'a NamedValues,
    ) -> Result<Arguments<'a>> {
        let (given_count, count) = (statement.parameters.len(), compiled.parameter_names.len());
        if given_count > count {
            bail!(
                SqlError,
                "the statement has {count} parameters, but {given_count} values are given"
            );
        }
        let mut arguments =
            Arguments { values: Vec::with_capacity(count), is_bound: Vec::with_capacity(count) };
        let named_index = NameIndex::new(&statement.named_parameters);
        for (index, name) in compiled.parameter_names.iter().enumerate() {
            let name = name.as_deref();
            let supplied = (statement.parameters.get(index))
                .or_else(|| named_index.find_value(&statement.named_parameters, name?));
            let bound =
                name.filter(|_| supplied.is_none()).and_then(|name| self.bindings.get(name));
            let Some(value) =
                supplied.or(bound).or_else(|| self.index.find_value(parameters, name?))
            else {
                bail!(SqlError, "parameter {} ({}) has no value", index + 1, name.unwrap_or("?"));
            };
            arguments.values.push(value);
            arguments.is_bound.push(bound.is_some());
        }
        Ok(arguments)
    }

    /// Returns how many more bytes of values may be bound.
    pub fn get_remaining_bytes(&self) -> usize {
        self.max_bound_byte_count.saturating_sub(self.bound_byte_count)
    }

    /// Assigns `values` to `names`.
    pub fn bind_values(&mut self, names: &[String], values: Vec<Value>) -> Result<()> {
        for (name, value) in names.iter().zip(values) {
            self.bound_byte_count += ValueRef::from(&value).get_byte_count();
            self.bindings.insert(strip_prefix(name).to_owned(), value);
        }
        check_limit(
            "the size of the bound values",
            self.bound_byte_count,
            self.max_bound_byte_count,
        )
    }
}
