//! Runs a short read of resident pages on the event loop, without JSON or a change of threads.
//!
//! Invariant: values convert as they do through `js/encoding.js`. Whatever is not handled here, which
//! includes every error, is left to the call on a thread.

use lazypage_api::MAX_SAFE_INTEGER;
use lazypage_client::{QueryResult, ReadOptions, Value, parse_script};
use napi::bindgen_prelude::{
    BigInt, FromNapiValue, Function, JsValuesTupleIntoVec, Null, ToNapiValue, Uint8ArraySlice,
    Unknown, i64n,
};
use napi::{Env, JsValue, ValueType, sys};
use napi_derive::napi;

use crate::NativeVolume;

/// A whole number from `-INTEGER_LIMIT` to below this is bound as an integer.
const INTEGER_LIMIT: f64 = (1u64 << 63) as f64;

fn parse_parameter(parameter: Unknown) -> Option<Value> {
    Some(match parameter.get_type().ok()? {
        ValueType::Null => Value::Null,
        ValueType::Boolean => bool::from_unknown(parameter).ok()?.into(),
        ValueType::String => String::from_unknown(parameter).ok()?.into(),
        ValueType::Number => match f64::from_unknown(parameter).ok().filter(|it| !it.is_nan())? {
            whole if whole.fract() == 0.0 && (-INTEGER_LIMIT..INTEGER_LIMIT).contains(&whole) => {
                Value::Integer(whole as i64)
            }
            real => Value::Real(real),
        },
        ValueType::BigInt => {
            let (integer, is_exact) = BigInt::from_unknown(parameter).ok()?.get_i64();
            is_exact.then_some(Value::Integer(integer))?
        }
        _ => Value::Blob(Uint8ArraySlice::from_unknown(parameter).ok()?.to_vec()),
    })
}

fn convert_value(env: &Env, value: &Value) -> napi::Result<sys::napi_value> {
    let converted = match value {
        Value::Null => Null.into_unknown(env),
        Value::Integer(integer) if integer.unsigned_abs() > MAX_SAFE_INTEGER => {
            i64n(*integer).into_unknown(env)
        }
        Value::Integer(integer) => integer.into_unknown(env),
        Value::Real(real) => real.into_unknown(env),
        Value::Text(text) => text.as_str().into_unknown(env),
        Value::Blob(bytes) | Value::NonUtf8Text(bytes) => {
            return Ok(Uint8ArraySlice::copy_from(env, bytes)?.raw());
        }
    };
    Ok(converted?.raw())
}

/// The arguments of `createResult`. One call with all values is faster than a call to store each.
pub struct ResultArguments {
    result: QueryResult,
    has_read_token: bool,
}

impl JsValuesTupleIntoVec for ResultArguments {
    fn into_vec(self, env: sys::napi_env) -> napi::Result<Vec<sys::napi_value>> {
        let (env, QueryResult { rows, read_token, view, .. }) = (&Env::from_raw(env), self.result);
        let column_count = rows.columns.len();
        let counts =
            [view.included_write_count, view.missing_write_count, view.assumed_write_count];
        let mut arguments = Vec::with_capacity(6 + column_count * (1 + rows.rows.len()));
        arguments
            .push(self.has_read_token.then(|| read_token.to_string()).into_unknown(env)?.raw());
        arguments.push((view.snapshot.id.lsn as f64).into_unknown(env)?.raw());
        for count in counts.into_iter().chain([column_count]) {
            arguments.push((count as u32).into_unknown(env)?.raw());
        }
        for column in &rows.columns {
            arguments.push(column.as_str().into_unknown(env)?.raw());
        }
        for value in rows.rows.iter().flatten() {
            arguments.push(convert_value(env, value)?);
        }
        Ok(arguments)
    }
}

#[napi]
impl NativeVolume {
    /// Returns the result of `create_result`, or null. `parameters` are positional unless they have `names`.
    #[napi(catch_unwind)]
    #[allow(clippy::too_many_arguments, reason = "an object would take longer to convert")]
    pub fn try_query<'env>(
        &self,
        sql: String,
        parameters: Vec<Unknown>,
        names: Option<Vec<String>>,
        confirmed_only: bool,
        needs_read_token: bool,
        is_isolated: bool,
        create_result: Function<'env, ResultArguments, Unknown<'env>>,
    ) -> napi::Result<Option<Unknown<'env>>> {
        let run_query = || {
            let values: Vec<_> =
                parameters.into_iter().map(parse_parameter).collect::<Option<_>>()?;
            let mut script = parse_script(&sql, if names.is_some() { &[] } else { &values });
            script.parameters = names.into_iter().flatten().zip(values).collect();
            let volume = self.0.get_volume().ok()?;
            let replica = &volume.get_replica().ok()?.handle;
            let mut settings = replica.get_settings().clone();
            settings.set_isolated(is_isolated);
            let result = replica.with_settings(settings).try_query_script(
                &script,
                ReadOptions { confirmed_only },
                needs_read_token,
            )?;
            let is_text_invalid = |value| matches!(value, &Value::NonUtf8Text(_));
            (!result.rows.rows.iter().flatten().any(is_text_invalid)).then_some(result)
        };
        let arguments =
            run_query().map(|result| ResultArguments { result, has_read_token: needs_read_token });
        arguments.map(|arguments| create_result.call(arguments)).transpose()
    }
}
