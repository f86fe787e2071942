//! The C library's math functions, for SQLite.
//!
//! The servers and most other builds of SQLite use glibc, which rounds these correctly for at least
//! 99.7% of arguments. The defaults on wasm32 differ from it for up to 13%, so they are replaced by
//! correctly rounded ones (journal/bug-k120-browser-math-functions.md).

use std::f64::consts::LOG10_E;

macro_rules! export_functions {
    ($($name:ident($($argument:ident),*) = $function:ident;)*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name($($argument: f64),*) -> f64 {
            pxfm::$function($($argument),*)
        }
    )*};
}

export_functions! {
    acos(x) = f_acos;
    asin(x) = f_asin;
    atan(x) = f_atan;
    atan2(y, x) = f_atan2;
    cos(x) = f_cos;
    exp(x) = f_exp;
    log(x) = f_log;
    log2(x) = f_log2;
    pow(x, y) = f_pow;
    sin(x) = f_sin;
    tan(x) = f_tan;
}

/// The formula of fdlibm, which glibc has kept. It is not correctly rounded.
#[unsafe(no_mangle)]
extern "C" fn log10(x: f64) -> f64 {
    const LOG10_2_HIGH: f64 = f64::from_bits(0x3fd3_4413_509f_6000);
    const LOG10_2_LOW: f64 = f64::from_bits(0x3d59_fef3_11f1_2b36);
    let (mantissa, exponent) = match libm::frexp(x) {
        (mantissa, exponent @ 1..) => (2.0 * mantissa, f64::from(exponent - 1)),
        (mantissa, exponent) => (mantissa, f64::from(exponent)),
    };
    exponent * LOG10_2_LOW + LOG10_E * log(mantissa) + exponent * LOG10_2_HIGH
}
