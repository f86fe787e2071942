//! SQLite's inexact math functions, with the same results in every build.
//!
//! The C library's results differ in the last bit between platforms, and in glibc between processors.
//! An index on such a function then misses rows. The functions of `pxfm` are correctly rounded. Those
//! of `libm` use only the basic operations of IEEE 754, whose results are defined exactly.

use std::f64::consts::LOG10_E;

/// The implementation of the math functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MathLibrary {
    Portable,
    /// The C library, which plain SQLite and the releases up to 0.3.0 use.
    Platform,
}

/// A function of one argument ignores the second. SQLite converts a NaN to NULL.
type Implementation = fn(f64, f64) -> f64;

/// One of SQLite's built-in functions.
pub struct MathFunction {
    pub name: &'static str,
    pub argument_count: usize,
    pub compute_portably: Implementation,
    #[cfg(not(target_family = "wasm"))]
    pub compute_on_platform: Implementation,
}

macro_rules! list_functions {
    (@second) => { _ };
    (@second $second:ident) => { $second };
    ($($name:ident($first:ident $(, $second:ident)?) = $portable:expr, $platform:expr;)*) => {
        &[$(MathFunction {
            name: stringify!($name),
            argument_count: [stringify!($first) $(, stringify!($second))?].len(),
            compute_portably: |$first, list_functions!(@second $($second)?)| $portable,
            #[cfg(not(target_family = "wasm"))]
            compute_on_platform: |$first, list_functions!(@second $($second)?)| $platform,
        }),*]
    };
}

/// The other math functions of SQLite, such as `sqrt` and `mod`, are exact everywhere.
pub static MATH_FUNCTIONS: &[MathFunction] = list_functions! {
    acos(x) = pxfm::f_acos(x), x.acos();
    acosh(x) = libm::acosh(x), platform::acosh(x);
    asin(x) = pxfm::f_asin(x), x.asin();
    asinh(x) = libm::asinh(x), platform::asinh(x);
    atan(x) = pxfm::f_atan(x), x.atan();
    atan2(y, x) = pxfm::f_atan2(y, x), y.atan2(x);
    atanh(x) = libm::atanh(x), platform::atanh(x);
    cos(x) = pxfm::f_cos(x), x.cos();
    cosh(x) = libm::cosh(x), x.cosh();
    exp(x) = pxfm::f_exp(x), x.exp();
    ln(x) = compute_logarithm(pxfm::f_log, x), compute_logarithm(f64::ln, x);
    log(x) = compute_logarithm(compute_log10, x), compute_logarithm(f64::log10, x);
    log(base, x) = divide_logarithms(pxfm::f_log, x, base), divide_logarithms(f64::ln, x, base);
    log10(x) = compute_logarithm(compute_log10, x), compute_logarithm(f64::log10, x);
    log2(x) = compute_logarithm(pxfm::f_log2, x), compute_logarithm(f64::log2, x);
    pow(x, y) = pxfm::f_pow(x, y), x.powf(y);
    power(x, y) = pxfm::f_pow(x, y), x.powf(y);
    sin(x) = pxfm::f_sin(x), x.sin();
    sinh(x) = libm::sinh(x), x.sinh();
    tan(x) = pxfm::f_tan(x), x.tan();
    tanh(x) = libm::tanh(x), x.tanh();
};

/// Rust's methods of these names do not call the C library.
#[cfg(not(target_family = "wasm"))]
mod platform {
    // SAFETY: these are the signatures of C99, and every argument is valid.
    unsafe extern "C" {
        pub(super) safe fn acosh(x: f64) -> f64;
        pub(super) safe fn asinh(x: f64) -> f64;
        pub(super) safe fn atanh(x: f64) -> f64;
    }
}

/// In SQLite the logarithm of 0 is NULL too.
fn compute_logarithm(logarithm: fn(f64) -> f64, x: f64) -> f64 {
    if x > 0.0 { logarithm(x) } else { f64::NAN }
}

fn divide_logarithms(logarithm: fn(f64) -> f64, x: f64, base: f64) -> f64 {
    let divisor = compute_logarithm(logarithm, base);
    if divisor == 0.0 { f64::NAN } else { compute_logarithm(logarithm, x) / divisor }
}

/// The formula of fdlibm, which glibc has kept. A correctly rounded result differs from that of
/// glibc for 7% of arguments.
fn compute_log10(x: f64) -> f64 {
    const LOG10_2_HIGH: f64 = f64::from_bits(0x3fd3_4413_509f_6000);
    const LOG10_2_LOW: f64 = f64::from_bits(0x3d59_fef3_11f1_2b36);
    let (mantissa, exponent) = match libm::frexp(x) {
        (mantissa, exponent @ 1..) => (2.0 * mantissa, f64::from(exponent - 1)),
        (mantissa, exponent) => (mantissa, f64::from(exponent)),
    };
    exponent * LOG10_2_LOW + LOG10_E * pxfm::f_log(mantissa) + exponent * LOG10_2_HIGH
}
