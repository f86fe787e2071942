//! The SQL and parameters of a call.

use lazypage_client::{Script, UnknownCounters, json, parse_script};
use lazypage_core::{Result, error};
use serde::Deserialize;
use serde_json::Value as Json;

/// SQL with positional or named parameters, or the JSON form of a script.
#[derive(Deserialize)]
pub struct Source {
    sql: Json,
    #[serde(default)]
    parameters: Json,
}

impl Source {
    /// Like [`Self::into_script`], for a whole call. Concurrent calls share a handle, so
    /// `last_insert_rowid()` and `changes()` have no value before the call's own first write.
    pub fn into_call_script(self) -> Result<Script> {
        let script = self.into_script()?;
        let counters = UnknownCounters {
            is_rowid_unknown: true,
            is_change_count_unknown: true,
            is_total_unknown: false,
        };
        counters.check_script(&script).map(|()| script)
    }

    pub fn into_script(self) -> Result<Script> {
        let mut script = match &self.sql {
            Json::String(sql) => {
                let positional = self.parameters.as_array().into_iter().flatten();
                parse_script(sql, &positional.map(json::parse_value).collect::<Result<Vec<_>>>()?)
            }
            _ if self.parameters.as_array().is_some_and(|values| !values.is_empty()) => {
                return Err(error!(InvalidArgument, "a script takes no positional `parameters`"));
            }
            script => json::parse_script(&script.to_string())?,
        };
        for (name, value) in self.parameters.as_object().into_iter().flatten() {
            script.parameters.retain(|(other_name, _)| other_name != name);
            script.parameters.push((name.clone(), json::parse_value(value)?));
        }
        Ok(script)
    }
}
