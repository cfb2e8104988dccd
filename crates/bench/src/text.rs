//! What all printed results are made of.

use std::fmt::{self, Display, Formatter};

/// Writes a label and its text as one line of the table.
macro_rules! row {
    ($f:expr, $label:expr, $($text:tt)*) => {
        writeln!($f, "{:<17} {}", $label, format_args!($($text)*))
    };
}
pub(crate) use row;

/// Milliseconds that may be endless, or of no step at all.
pub(crate) struct Ms(pub(crate) f64);

impl Display for Ms {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            ms if ms.is_nan() => write!(f, "unknown"),
            ms if ms.is_infinite() => write!(f, "endless"),
            ms => write!(f, "{ms:.1} ms"),
        }
    }
}
