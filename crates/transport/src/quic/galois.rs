//! Arithmetic in GF(2^8) with the polynomial 0x11D. Addition is XOR.

use std::sync::LazyLock;

/// `PRODUCTS[a][b]` is `a * b`.
static PRODUCTS: LazyLock<Vec<[u8; 256]>> = LazyLock::new(|| {
    let build_row = |factor: u8| {
        let mut row = [0u8; 256];
        for value in 1..256 {
            let half = row[value / 2];
            let doubled = (half << 1) ^ if half & 0x80 == 0 { 0 } else { 0x1D };
            row[value] = doubled ^ if value % 2 == 0 { 0 } else { factor };
        }
        row
    };
    (0..=255).map(build_row).collect()
});

/// Returns `dividend / divisor`, or 0 if `divisor` is 0.
pub(super) fn divide(dividend: u8, divisor: u8) -> u8 {
    let products = &PRODUCTS[usize::from(divisor)];
    products.iter().position(|&product| product == dividend).unwrap_or(0) as u8
}

/// Adds `factor * source` to `target`, over the length of the shorter slice.
pub(super) fn add_scaled(target: &mut [u8], source: &[u8], factor: u8) {
    let pairs = target.iter_mut().zip(source);
    if factor == 1 {
        pairs.for_each(|(target, source)| *target ^= source);
    } else {
        let products = &PRODUCTS[usize::from(factor)];
        pairs.for_each(|(target, source)| *target ^= products[usize::from(*source)]);
    }
}

/// Gauss-Jordan elimination on `n` rows, each `n` coefficients followed by a right-hand side.
/// Every leading principal minor must be nonzero, as in a Cauchy matrix.
pub(super) fn solve_in_place(rows: &mut [Vec<u8>]) {
    for pivot_index in 0..rows.len() {
        let mut pivot_row = vec![0; rows[pivot_index].len()];
        add_scaled(&mut pivot_row, &rows[pivot_index], divide(1, rows[pivot_index][pivot_index]));
        for row in rows.iter_mut() {
            let factor = row[pivot_index];
            add_scaled(row, &pivot_row, factor);
        }
        rows[pivot_index] = pivot_row;
    }
}
