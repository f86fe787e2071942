//! Forward error correction below QUIC: a systematic Cauchy Reed-Solomon code over datagrams.
//!
//! QUIC datagrams travel unchanged. After a flight, the sender adds `r` parity datagrams, from
//! which the receiver rebuilds any `r` lost ones. QUIC authenticates what is rebuilt, so a forged
//! parity datagram has no more effect than any other forged datagram.
//!
//! A parity datagram is: [`PARITY_TAG`], row index, source count, the last three bytes of each
//! source datagram (part of its authentication tag), and the symbol. A source's symbol is its
//! length as a little-endian `u16` and its bytes, padded with zeros.

use std::collections::VecDeque;

use bytes::Bytes;

use super::galois::{add_scaled, divide, solve_in_place};

/// The size of a full QUIC datagram.
pub(super) const DATAGRAM_BYTES: usize = 1200;

/// Neither a QUIC first byte, nor one that RFC 9443 assigns to another protocol.
const PARITY_TAG: u8 = 0x0F;
const MAX_BLOCK_SOURCES: usize = 32;
const MAX_ROWS: usize = 8;
/// The most datagrams that `encode_parity` should be given.
pub(super) const MAX_FLIGHT_DATAGRAMS: usize = 2 * MAX_BLOCK_SOURCES;
const MAX_HISTORY_DATAGRAMS: usize = 3 * MAX_BLOCK_SOURCES;
const MAX_DATAGRAM_BYTES: usize = 1500;
const LENGTH_BYTES: usize = 2;

type SourceId = [u8; 3];

fn get_source_id(datagram: &[u8]) -> SourceId {
    datagram.last_chunk().copied().unwrap_or_default()
}

/// A Cauchy matrix, with its columns scaled so that row 0 is a plain XOR.
fn get_coefficient(row_index: u8, source_index: usize) -> u8 {
    let column = 0x80 | source_index as u8;
    divide(column, column ^ row_index)
}

fn add_source(symbol: &mut [u8], source: &[u8], coefficient: u8) {
    let (length, content) = symbol.split_at_mut(LENGTH_BYTES);
    add_scaled(length, &(source.len() as u16).to_le_bytes(), coefficient);
    add_scaled(content, source, coefficient);
}

/// The fewest rows with which about 0.1% of blocks, or fewer, are unrecoverable at 2% loss.
fn get_row_count(source_count: usize) -> u8 {
    match source_count {
        0..=2 => 1,
        3..=8 => 2,
        9..=19 => 3,
        _ => 4,
    }
}

/// Returns an upper bound of the bytes of parity for a flight of up to 32 full datagrams.
pub(super) fn bound_parity_bytes(source_count: usize) -> usize {
    let row_bytes = 3 + source_count * size_of::<SourceId>() + LENGTH_BYTES + DATAGRAM_BYTES;
    usize::from(get_row_count(source_count)) * row_bytes
}

pub(super) fn is_parity(datagram: &[u8]) -> bool {
    datagram.first() == Some(&PARITY_TAG)
}

/// Returns the datagrams that protect `flight`. A single datagram is repeated, which also works
/// before the receiver has any state for the connection.
pub(super) fn encode_parity(flight: &[Bytes]) -> Vec<Bytes> {
    if flight.len() <= 1 {
        return flight.to_vec();
    }
    let blocks = flight.chunks(flight.len().div_ceil(flight.len().div_ceil(MAX_BLOCK_SOURCES)));
    blocks
        .flat_map(|block| (0..get_row_count(block.len())).map(|row| encode_row(block, row)))
        .collect()
}

pub(super) fn encode_row(block: &[Bytes], row_index: u8) -> Bytes {
    let mut datagram = vec![PARITY_TAG, row_index, block.len() as u8];
    datagram.extend(block.iter().flat_map(|source| get_source_id(source)));
    let header_length = datagram.len();
    let longest_length = block.iter().map(Bytes::len).max().unwrap_or(0);
    datagram.resize(header_length + LENGTH_BYTES + longest_length, 0);
    for (source_index, source) in block.iter().enumerate() {
        add_source(
            &mut datagram[header_length..],
            source,
            get_coefficient(row_index, source_index),
        );
    }
    datagram.into()
}

/// Keeps recent datagrams, and the parity rows of the latest block.
#[derive(Default)]
pub(super) struct ParityDecoder {
    history: VecDeque<(SourceId, Bytes)>,
    block_ids: Vec<SourceId>,
    rows: Vec<(u8, Vec<u8>)>,
}

impl ParityDecoder {
    pub fn add_datagram(&mut self, datagram: &[u8]) {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return;
        }
        if self.history.len() == MAX_HISTORY_DATAGRAMS {
            self.history.pop_front();
        }
        self.history.push_back((get_source_id(datagram), Bytes::copy_from_slice(datagram)));
    }

    /// Returns the datagrams that `parity` allows to be rebuilt, in their original order.
    pub fn recover_datagrams(&mut self, parity: &[u8]) -> Vec<Bytes> {
        if self.store_row(parity).is_none() {
            return Vec::new();
        }
        let find_source =
            |id| self.history.iter().rfind(|entry| entry.0 == id).map(|entry| &entry.1);
        let sources: Vec<_> = self.block_ids.iter().copied().map(find_source).collect();
        let missing_indexes: Vec<_> =
            (0..sources.len()).filter(|&index| sources[index].is_none()).collect();
        let missing_count = missing_indexes.len();
        let Some(rows) = self.rows.get(..missing_count) else { return Vec::new() };

        let build_equation = |(row_index, symbol): &(u8, Vec<u8>)| {
            let coefficients =
                missing_indexes.iter().map(|&index| get_coefficient(*row_index, index));
            let mut equation: Vec<u8> = coefficients.chain(symbol.iter().copied()).collect();
            for (index, source) in sources.iter().enumerate() {
                if let Some(source) = source {
                    let coefficient = get_coefficient(*row_index, index);
                    add_source(&mut equation[missing_count..], source, coefficient);
                }
            }
            equation
        };
        let mut equations: Vec<_> = rows.iter().map(build_equation).collect();
        solve_in_place(&mut equations);

        let extract_datagram = |(equation, &index): (&Vec<u8>, &usize)| {
            let (length, content) = equation[missing_count..].split_first_chunk()?;
            let datagram = content.get(..usize::from(u16::from_le_bytes(*length)))?;
            (get_source_id(datagram) == self.block_ids[index])
                .then(|| Bytes::copy_from_slice(datagram))
        };
        let recovered: Vec<_> =
            equations.iter().zip(&missing_indexes).filter_map(extract_datagram).collect();
        recovered.iter().for_each(|datagram| self.add_datagram(datagram));
        recovered
    }

    /// Returns `None` for a malformed or repeated row.
    fn store_row(&mut self, parity: &[u8]) -> Option<()> {
        let (&[_, row_index, source_count], rest) = parity.split_first_chunk()?;
        let (ids, symbol) =
            rest.split_at_checked(usize::from(source_count) * size_of::<SourceId>())?;
        let ids: &[SourceId] = ids.as_chunks().0;
        if usize::from(row_index) >= MAX_ROWS
            || ids.len() > MAX_BLOCK_SOURCES
            || !(LENGTH_BYTES..=MAX_DATAGRAM_BYTES).contains(&symbol.len())
        {
            return None;
        }
        if self.block_ids != ids {
            self.block_ids = ids.to_vec();
            self.rows.clear();
        }
        let is_repeated = self.rows.iter().any(|row| row.0 == row_index);
        (!is_repeated).then(|| self.rows.push((row_index, symbol.to_vec())))
    }
}

#[cfg(test)]
#[path = "parity_tests.rs"]
mod tests;
