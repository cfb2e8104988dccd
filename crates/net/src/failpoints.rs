//! Named steps at which a test can hold a process. A build without debug assertions has none, and ignores `FAILPOINTS`.
//!
//! That variable has the syntax of the `fail` crate, as in `load: a file is saved=sleep(500)`. The action `return(FILE)` is for
//! tests/harness/failpoints.py. It does nothing until the test creates the file. The first process to reach the step after that
//! appends `.PID` to the file's name, and stops with `SIGSTOP` if the file says `stop`.

/// The steps that `FAILPOINTS` has an action for.
pub fn configured() -> Vec<String> {
    if !cfg!(debug_assertions) {
        return Vec::new();
    }
    set_up();
    fail::list().into_iter().map(|(name, _)| name).collect()
}

/// Takes this step's action, if it has one.
pub fn reach(name: &str) {
    if cfg!(debug_assertions) {
        set_up();
        fail::fail_point!(name, |file: Option<String>| file.as_deref().map_or((), claim));
    }
}

fn set_up() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    // Dropping the scenario would remove its failpoints.
    ONCE.call_once(|| std::mem::forget(fail::FailScenario::setup()));
}

fn claim(file: &str) {
    let claimed = format!("{file}.{}", std::process::id());
    let wish = std::fs::read(file);
    if std::fs::rename(file, claimed).is_ok() && wish.is_ok_and(|it| it == b"stop") {
        // A signal to the whole process could go to another thread, while this one runs on past the step.
        let _ = signal_hook::low_level::raise(libc::SIGSTOP);
    }
}
