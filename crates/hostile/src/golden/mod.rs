//! Holds today's program to the bytes of each frozen level, which are in `golden/`. Its README says what to do if one fails.

mod messages;
mod rows;

use std::fs;
use std::path::PathBuf;

use embedps_protocol::Level;

/// The stored file. With `EMBEDPS_FREEZE` set, one that is missing is made first. None is ever replaced.
fn frozen(level: Level, name: &str, make: impl FnOnce() -> String) -> String {
    let folder = PathBuf::from(format!("{}/../../golden/level-{level}", env!("CARGO_MANIFEST_DIR")));
    let path = folder.join(name).with_extension("txt");
    if std::env::var_os("EMBEDPS_FREEZE").is_some() && !path.exists() {
        fs::create_dir_all(folder).unwrap();
        fs::write(&path, make()).unwrap();
    }
    fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}
