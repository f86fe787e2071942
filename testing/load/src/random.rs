//! Seeded random streams and the value generators of the workload format.

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// A repeatable random stream.
pub type RandomStream = SmallRng;

/// Returns the stream for one `purpose` of member `index` of the group `group_name`.
pub fn create_stream(seed: u64, purpose: &str, group_name: &str, index: u64) -> RandomStream {
    let key = format!("{seed}\0{purpose}\0{group_name}\0{index}");
    SmallRng::from_seed(blake3::hash(key.as_bytes()).into())
}

/// The format's `zipf(n, e, u)`: an index below `count`, for `quantile` in [0, 1).
pub fn compute_zipf(count: u64, exponent: f64, quantile: f64) -> u64 {
    let upper = count as f64 + 1.0;
    let value = if exponent == 1.0 {
        upper.powf(quantile)
    } else {
        (1.0 + quantile * (upper.powf(1.0 - exponent) - 1.0)).powf(1.0 / (1.0 - exponent))
    };
    (value as u64).min(count).saturating_sub(1)
}

/// Returns the seconds until the next arrival of a Poisson process.
pub fn draw_interarrival_s(random: &mut RandomStream, rate_per_s: f64) -> f64 {
    -(1.0 - random.random::<f64>()).ln() / rate_per_s
}

/// Returns a version 4 UUID of 36 characters.
pub fn generate_uuid(random: &mut RandomStream) -> String {
    let uuid = uuid::Builder::from_random_bytes(random.random()).into_uuid();
    uuid.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()).to_owned()
}

/// Returns `length` random bytes.
pub fn generate_blob(random: &mut RandomStream, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Returns `length` characters of `phrases`, which must be ASCII and not empty.
pub fn generate_text(random: &mut RandomStream, phrases: &[String], length: usize) -> String {
    let mut text = String::with_capacity(length + 64);
    while text.len() < length {
        let phrase = &phrases[compute_zipf(phrases.len() as u64, 1.0, random.random()) as usize];
        for (index, part) in phrase.split('#').enumerate() {
            if index > 0 {
                text.push(random.random_range(b'0'..=b'9').into());
            }
            text.push_str(part);
        }
        text.push(' ');
    }
    text.truncate(length);
    text
}
