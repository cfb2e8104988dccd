//! A process that would exit with 0 exits with 1, if it has had a failure that the program was never told of.
//!
//! Python's own exit handlers cannot change the code, except by `os._exit`, which skips all later handlers and flushes.
//! One of glibc's can: it calls `exit` again, which goes on with the handlers that are left.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

use pyo3::prelude::*;

use crate::process::{Process, this_process};

/// With each, whether the program knows of it. Like the runtime's, this lock is never held at a fork.
fn failures() -> MutexGuard<'static, Vec<(Process, Arc<AtomicBool>)>> {
    static FAILURES: Mutex<Vec<(Process, Arc<AtomicBool>)>> = Mutex::new(Vec::new());
    FAILURES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Something that may go wrong where it cannot be raised. Its two methods may be called in any order.
#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Failure {
    is_known: Arc<AtomicBool>,
}

#[pymethods]
impl Failure {
    #[new]
    fn new() -> Self {
        Self { is_known: Arc::default() }
    }

    #[allow(unsafe_code)]
    fn occur(&self) {
        static HOOK: Once = Once::new();
        // SAFETY: Python never unloads a module, so the handler is still there at the exit.
        HOOK.call_once(|| _ = unsafe { on_exit(correct, std::ptr::null_mut()) });
        let mut failures = failures();
        failures.retain(|(_, is_known)| !is_known.load(Relaxed));
        failures.push((this_process(), self.is_known.clone()));
    }

    fn mark_known(&self) {
        self.is_known.store(true, Relaxed);
    }
}

/// What to exit with instead of `code`.
#[pyfunction]
pub(crate) fn exit_code(code: c_int) -> c_int {
    let is_unknown =
        |(process, is_known): &(_, Arc<AtomicBool>)| *process == this_process() && !is_known.load(Relaxed);
    // The parent is told only the lowest byte.
    if code as u8 == 0 && failures().iter().any(is_unknown) { 1 } else { code }
}

#[allow(unsafe_code)]
extern "C" fn correct(code: c_int, _: *mut c_void) {
    let corrected = exit_code(code);
    if corrected != code {
        // SAFETY: glibc allows a handler to call it.
        unsafe { exit(corrected) }
    }
}

#[allow(unsafe_code)]
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    fn exit(code: c_int) -> !;
}
