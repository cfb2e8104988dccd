//! Warns of a huge gradient before its push is sent, since a filter may make that warning an error.

use embedps_client::{Error, PushPlan};
use pyo3::prelude::*;

use crate::errors::exception;
use crate::process::block_on;

/// After a gradient of this size, a step for one of size 1 is a millionth of the learning rate.
pub(crate) const HUGE_GRADIENT: f32 = 1e6;

/// Plans a push and sends it. Only for a huge gradient does it take the GIL in between, to call `on_huge`.
pub(crate) fn warn_and_send<T: Send, F: Future<Output = Result<T, Error>> + Send>(
    py: Python,
    plan: impl FnOnce() -> Result<PushPlan, Error> + Send,
    on_huge: Option<&Bound<PyAny>>,
    send: impl Fn(PushPlan) -> F + Sync,
) -> PyResult<T> {
    let unless_huge = async {
        let plan = plan()?;
        if plan.largest_gradient() < HUGE_GRADIENT { send(plan).await.map(Ok) } else { Ok(Err(plan)) }
    };
    block_on(py, unless_huge)?.map_err(exception)?.or_else(|huge| {
        on_huge.map(Bound::call0).transpose()?;
        block_on(py, send(huge))?.map_err(exception)
    })
}
