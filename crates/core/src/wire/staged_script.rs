//! A large script, whose bytes are uploaded as content-addressed values before its write.
//!
//! Each large parameter is encoded as one staged value, so a retry with the same parameter uploads
//! nothing. The *skeleton* is the script with NULL in place of those parameters. It is sent with
//! the write, or as the last staged value if it is large too.
//!
//! A parameter is a [`Value`] in postcard. Digests and offsets refer to those bytes, so that encoding
//! never changes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::codec::decode_limited_value;
use crate::{
    CompressedPage, Digest, PageIndex, PageSize, Result, bail, count_message_bytes, error,
    limits::{MAX_CHUNK_BYTES, MAX_SCRIPT_BYTES, check_limit},
    script::{Script, Value},
};

/// A parameter of this size or more is staged.
pub const LARGE_PARAMETER_BYTES: usize = 16 << 10;
/// The unit in which a value is staged. The end of a wake wastes half of one on average.
pub const VALUE_CHUNK_BYTES: usize = 8 << 10;
/// The bytes of one [`ValueChunk`].
pub const MAX_VALUE_REQUEST_BYTES: usize = 1 << 20;
/// Digests in one `ListStagedValues`.
pub const MAX_LISTED_VALUE_COUNT: usize = 256;
/// The staged bytes of one script.
pub const MAX_STAGED_SCRIPT_BYTES: usize = 128 << 20;
/// The staged values of one script.
pub const MAX_STAGED_VALUE_COUNT: usize = MAX_STAGED_SCRIPT_BYTES / LARGE_PARAMETER_BYTES;

/// Consecutive chunks of a value. Chunk `i` starts at byte `i * VALUE_CHUNK_BYTES`, and only the
/// last chunk of the value is shorter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueChunk {
    /// [`Digest::hash_bytes`] of the whole value.
    pub digest: Digest,
    /// The length of the whole value.
    pub value_bytes: u32,
    pub first_index: u32,
    pub bytes: Bytes,
}

/// Names a staged value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedValue {
    pub digest: Digest,
    pub value_bytes: u32,
}

/// The body of a `checked` or `script` write whose bytes are staged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StagedScript {
    /// The position of each large parameter among all parameters of the script, ascending.
    pub parameter_positions: Vec<u32>,
    /// One value for each of `parameter_positions`, and then the skeleton unless it is inline.
    pub values: Vec<StagedValue>,
    /// The encoded skeleton, or no bytes.
    pub inline_skeleton: Bytes,
}

/// The bytes of a spliced page that precede its slice.
pub const OVERFLOW_HEADER_BYTES: usize = 4;

/// Pages of a `strict` write that each consist of a header and a slice of one staged value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SplicedPages {
    pub value: StagedValue,
    /// The index, the header and the slice's offset of each page, in ascending order of index.
    pub pages: Vec<(PageIndex, [u8; OVERFLOW_HEADER_BYTES], u32)>,
}

impl SplicedPages {
    /// Returns the pages. `content` is the verified bytes of [`Self::value`].
    pub fn build_pages(
        &self,
        content: &[u8],
        page_size: PageSize,
    ) -> Result<Vec<(PageIndex, CompressedPage)>> {
        let byte_count = self.pages.len().saturating_mul(page_size.as_usize());
        check_limit("the size of the spliced pages in bytes", byte_count, MAX_CHUNK_BYTES)?;
        let slice_bytes = page_size.as_usize() - OVERFLOW_HEADER_BYTES;
        let build_page =
            |&(index, header, offset): &(PageIndex, [u8; OVERFLOW_HEADER_BYTES], u32)| {
                let Some(slice) =
                    content.get(offset as usize..).and_then(|it| it.get(..slice_bytes))
                else {
                    bail!(
                        InvalidArgument,
                        "the slice of page {index} at offset {offset} is past its value"
                    );
                };
                Ok((index, CompressedPage::compress(&[&header, slice].concat())))
            };
        self.pages.iter().map(build_page).collect()
    }
}

fn iterate_parameters(script: &mut Script) -> impl Iterator<Item = &mut Value> {
    let of_statements = script.statements.iter_mut().flat_map(|statement| {
        let named = statement.named_parameters.iter_mut().map(|(_, value)| value);
        statement.parameters.iter_mut().chain(named)
    });
    of_statements.chain(script.parameters.iter_mut().map(|(_, value)| value))
}

/// Replaces each parameter of at least [`LARGE_PARAMETER_BYTES`] by NULL, and returns it with its
/// position.
pub fn detach_large_parameters(script: &mut Script) -> Vec<(u32, Value)> {
    (0..)
        .zip(iterate_parameters(script))
        .filter(|(_, value)| count_message_bytes(value) >= LARGE_PARAMETER_BYTES)
        .map(|(position, value)| (position, std::mem::replace(value, Value::Null)))
        .collect()
}

/// Reverses [`detach_large_parameters`]. `parameters` are in ascending order of position.
pub fn attach_parameters(script: &mut Script, parameters: Vec<(u32, Value)>) -> Result<()> {
    let mut parameters = parameters.into_iter().peekable();
    for (position, parameter) in (0..).zip(iterate_parameters(script)) {
        if let Some((_, value)) = parameters.next_if(|(expected, _)| *expected == position) {
            *parameter = value;
        }
    }
    if let Some((position, _)) = parameters.next() {
        bail!(InvalidArgument, "a staged script has no parameter at position {position}");
    }
    Ok(())
}

impl StagedScript {
    /// Returns the bytes of all values, or `LimitExceeded`. Call it before reading them.
    pub fn count_staged_bytes(&self) -> Result<usize> {
        check_limit("the number of staged values", self.values.len(), MAX_STAGED_VALUE_COUNT)?;
        let byte_count: u64 = self.values.iter().map(|value| u64::from(value.value_bytes)).sum();
        let limit = MAX_STAGED_SCRIPT_BYTES as u64;
        check_limit("the size of the script's large parameters in bytes", byte_count, limit)?;
        Ok(byte_count as usize)
    }

    /// Returns the whole script. `contents` are the verified bytes of [`Self::values`].
    ///
    /// The skeleton is limited to [`MAX_SCRIPT_BYTES`].
    pub fn assemble_script(&self, mut contents: Vec<Vec<u8>>) -> Result<Script> {
        let describe = |cause: postcard::Error| {
            error!(InvalidArgument, "cannot decode a staged value: {cause}")
        };
        let staged_skeleton = contents.pop_if(|_| self.inline_skeleton.is_empty());
        let skeleton = staged_skeleton.as_deref().unwrap_or(&self.inline_skeleton);
        let (value_count, position_count) = (contents.len(), self.parameter_positions.len());
        if value_count != position_count {
            bail!(InvalidArgument, "{value_count} staged values have {position_count} positions");
        }
        let mut script = decode_limited_value("a staged script", skeleton)?;
        check_limit("the script size in bytes", count_message_bytes(&script), MAX_SCRIPT_BYTES)?;
        let parameters = (self.parameter_positions.iter().zip(contents))
            .map(|(position, content)| Ok((*position, postcard::from_bytes(&content)?)));
        attach_parameters(&mut script, parameters.collect::<Result<_, _>>().map_err(describe)?)?;
        Ok(script)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::script::Statement;

    fn create_script() -> Script {
        let large_value = |byte| Value::from(vec![byte; LARGE_PARAMETER_BYTES]);
        let parameters = vec![7.into(), large_value(1), Value::Null];
        Script {
            statements: vec![Statement { parameters, ..Statement::new("SELECT ?, ?, ?, :photo") }],
            parameters: vec![("photo".into(), large_value(2))],
            ..Script::default()
        }
    }

    fn stage_script(mut script: Script, is_skeleton_inline: bool) -> (StagedScript, Vec<Vec<u8>>) {
        let (parameter_positions, values): (_, Vec<_>) =
            detach_large_parameters(&mut script).into_iter().unzip();
        let mut contents: Vec<_> =
            values.iter().map(|value| postcard::to_stdvec(value).unwrap()).collect();
        let mut skeleton = crate::format::encode_value(&script);
        if !is_skeleton_inline {
            contents.push(std::mem::take(&mut skeleton));
        }
        let inline_skeleton = skeleton.into();
        (StagedScript { parameter_positions, values: Vec::new(), inline_skeleton }, contents)
    }

    #[test]
    fn position_without_a_parameter_is_refused() {
        let (mut staged, content) = stage_script(create_script(), true);
        assert_eq!(staged.parameter_positions, [1, 3]);
        staged.parameter_positions[1] = 4;
        assert!(staged.assemble_script(content).unwrap_err().message.contains("position 4"));
    }

    proptest! {
        #[test]
        fn script_round_trips_and_truncated_content_is_refused(
            is_skeleton_inline: bool,
            value_index: prop::sample::Index,
            length: prop::sample::Index,
        ) {
            let (staged, mut contents) = stage_script(create_script(), is_skeleton_inline);
            prop_assert_eq!(staged.assemble_script(contents.clone())?, create_script());
            let content = value_index.get_mut(&mut contents);
            content.truncate(length.index(content.len()));
            prop_assert!(staged.assemble_script(contents).is_err());
        }
    }
}
