//! What a command prints and returns.

use std::io::{self, Write};

/// A failure's message is all that the command line does with it.
pub(crate) type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// Prints a result. Unlike `print!`, it takes no offence at a reader like `head` that has had enough.
pub(crate) fn show(text: impl std::fmt::Display) -> Outcome {
    let mut stdout = io::stdout().lock();
    match write!(stdout, "{text}").and_then(|()| stdout.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Prints a line that is not the result.
pub(crate) fn tell(line: &str) {
    let _ = writeln!(io::stderr(), "{line}");
}
