//! The values of a script's named parameters and `bind` names.

use std::collections::HashMap;

use lazypage_core::limits::check_limit;
use lazypage_core::script::{Statement, Value};
use lazypage_core::{Result, bail, error};

use crate::sqlite::{CompiledStatement, ValueRef};

pub struct Variables {
    parameters: HashMap<String, Value>,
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
        let parameters =
            parameters.iter().map(|(name, value)| (strip_prefix(name).to_owned(), value.clone()));
        Self {
            parameters: parameters.collect(),
            bindings: HashMap::new(),
            bound_byte_count: 0,
            max_bound_byte_count,
        }
    }

    /// Finds a value for each parameter: by position, then in `named`, the bindings and the script.
    pub fn resolve_arguments<'a>(
        &'a self,
        compiled: &CompiledStatement,
        statement: &'a Statement,
        named: &'a [(String, Value)],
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
        for (index, name) in compiled.parameter_names.iter().enumerate() {
            let name = name.as_deref();
            let find_named = || named.iter().find(|(other, _)| name == Some(strip_prefix(other)));
            let supplied = statement.parameters.get(index).or_else(|| Some(&find_named()?.1));
            let bound =
                name.filter(|_| supplied.is_none()).and_then(|name| self.bindings.get(name));
            let Some(value) = supplied.or(bound).or_else(|| self.parameters.get(name?)) else {
                bail!(SqlError, "parameter {} ({}) has no value", index + 1, name.unwrap_or("?"));
            };
            arguments.values.push(value);
            arguments.is_bound.push(bound.is_some());
        }
        Ok(arguments)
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

/// Copies the leading values of `row` for the `bind` names.
pub fn copy_bound_values(names: &[String], row: &[ValueRef<'_>]) -> Result<Vec<Value>> {
    let copy_value = |(name, value): (&String, &ValueRef<'_>)| match value {
        ValueRef::Text(text) if str::from_utf8(text).is_err() => {
            Err(error!(SqlError, "the text for the bind name {name} is not valid UTF-8"))
        }
        _ => Ok(value.to_value()),
    };
    names.iter().zip(row).map(copy_value).collect()
}
