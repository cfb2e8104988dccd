//! `Table.scan`: a task reads a few pages ahead of the caller, and ends when the caller lets go.

use std::time::Duration;

use embedps_admin::{Admin, Error as AdminError};
use embedps_client::{Client, Error, Losses};
use embedps_export::{Job, Part, Scanned};
use embedps_protocol::Refusal;
use embedps_table::Table;
use numpy::PyArray1;
use pyo3::prelude::*;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinHandle;

use crate::errors::{exception, of_read};
use crate::process::{Local, block_on, runtime};

type Batch<'py> = (Bound<'py, PyArray1<u64>>, Bound<'py, PyArray1<f32>>);

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Scan(Local<Mutex<Reading>>, Losses);

struct Reading {
    batches: mpsc::Receiver<Scanned>,
    /// Until its outcome has been taken. `embedps._readings` sees to it that a failure is final.
    task: Option<JoinHandle<PyResult<()>>>,
}

impl Scan {
    pub(crate) fn new(
        py: Python,
        (client, admin): (Client, Admin),
        table: Table,
        patience: Duration,
    ) -> PyResult<Self> {
        let ((sender, batches), losses) = (mpsc::channel(1), client.losses());
        let task = runtime(py)?.spawn(async move {
            let job = Job { client: &client, admin: &admin, location: "", part: Part::WHOLE, patience };
            embedps_export::scan(&job, &table, &sender).await.map_err(|error| match error.downcast_ref() {
                Some(AdminError::Refused(Refusal::TableDropped(_))) => {
                    exception(Error::TableDropped(table.name.clone()))
                }
                _ => of_read(&format!("the scan of table {:?} has failed", table.name), &error),
            })
        });
        Ok(Self(Local::new(Mutex::new(Reading { batches, task: Some(task) })), losses))
    }
}

impl Reading {
    async fn next(&mut self) -> PyResult<Option<Scanned>> {
        if let Some(batch) = self.batches.recv().await {
            return Ok(Some(batch));
        }
        let Some(task) = &mut self.task else { return Ok(None) };
        let outcome = task.await;
        self.task = None;
        outcome.map_err(|error| of_read("the scan has failed", &error.into()))?.map(|()| None)
    }
}

#[pymethods]
impl Scan {
    /// Some IDs and their vectors one after another, or `None` at the end.
    fn next<'py>(&self, py: Python<'py>) -> PyResult<Option<Batch<'py>>> {
        let reading = self.0.get()?;
        let batch = block_on(py, async { reading.lock().await.next().await })??;
        crate::losses::warn(py, &self.1)?;
        Ok(batch.map(|it| (PyArray1::from_vec(py, it.ids), PyArray1::from_vec(py, it.vectors))))
    }
}
