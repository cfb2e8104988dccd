//! `embedps check`, and the files that it reads: histories as JSON lines.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use embedps_checker::History;

/// The options of `embedps check`.
#[derive(Args, Debug)]
pub struct CheckOptions {
    /// Histories of one oracle table, as JSON lines; each worker's pushes must be in one file
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

/// Prints the verdict, and says whether the promises held.
pub fn check(options: &CheckOptions) -> Result<bool> {
    let read = |path: &PathBuf| read(path).with_context(|| format!("cannot read {}", path.display()));
    let verdict = embedps_checker::check(&options.files.iter().map(read).collect::<Result<Vec<_>>>()?);
    ensure!(verdict.pulls > 0, "the files hold no pull, so there is nothing to judge");
    if options.json {
        let mut object = serde_json::to_value(&verdict)?;
        object["passed"] = verdict.passed().into();
        println!("{object}");
    } else {
        println!("{verdict}");
    }
    Ok(verdict.passed())
}

fn read(path: &Path) -> Result<History> {
    let mut history = History::default();
    for (number, line) in (1..).zip(BufReader::new(File::open(path)?).lines()) {
        history
            .add_json_line(&line?)
            .with_context(|| format!("line {number} is not a push, a pull or a clock error"))?;
    }
    Ok(history)
}

pub(crate) fn write(history: &History, path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    history.json_lines().try_for_each(|line| writeln!(file, "{line}"))?;
    Ok(file.flush()?)
}
