//! The name under which `embedps status` and the metrics show this process's load.
//!
//! It is that of the program, so the workers of a job count together. Anybody may see it, so it never holds an argument.

use std::sync::LazyLock;

use embedps_protocol::{ClientName, Epoch, Op, Request};

static NAME: LazyLock<String> = LazyLock::new(|| {
    let given = std::env::var("EMBEDPS_CLIENT_NAME").ok().filter(|it| !it.is_empty());
    let name = given.unwrap_or_else(|| {
        let line = std::fs::read("/proc/self/cmdline").unwrap_or_default();
        program(String::from_utf8_lossy(&line).split('\0'))
    });
    ClientName::new(&name).to_string()
});

/// For the start of each connection.
pub(super) fn request() -> Request {
    Request {
        cluster: None,
        id: 0,
        relay: false,
        epoch: Epoch::SOLE,
        op: Op::Introduce { name: NAME.clone() },
    }
}

/// Of Python it is the script or the module, and of our own program also the command.
fn program<'a>(mut line: impl Iterator<Item = &'a str>) -> String {
    // A process may have put a title with spaces in place of its line.
    let file =
        |path: &'a str| path.rsplit('/').next().and_then(|it| it.split(' ').next()).unwrap_or_default();
    let mut name = line.next().map_or("", file);
    if name.starts_with("python") {
        while let Some(word) = line.next() {
            match word {
                "-X" | "-W" => _ = line.next(),
                // What follows is code, or the arguments of code.
                _ if word == "-" || (word.starts_with('-') && word.contains('c')) => break,
                _ if word.starts_with('-') || word.is_empty() => {}
                _ => {
                    name = file(word);
                    break;
                }
            }
        }
    }
    match line.next().filter(|word| name == "embedps" && word.bytes().all(|it| it.is_ascii_lowercase())) {
        Some(command) => format!("{name} {command}"),
        None => name.into(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_program_is_named_without_its_arguments() {
        for (line, name) in [
            ("/usr/bin/python3.12 -u -X dev jobs/train.py --key secret", "train.py"),
            ("python -m ranking.backfill secret", "ranking.backfill"),
            ("python -uc print('secret')", "python"),
            ("python - secret", "python"),
            ("python /venv/bin/embedps import secret", "embedps import"),
            ("/opt/ranker secret", "ranker"),
        ] {
            assert_eq!(super::program(line.split(' ')), name);
        }
    }
}
