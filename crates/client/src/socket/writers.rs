//! A client as a writer, whose numbered batches count once on each shard across its restarts.

use std::time::Duration;

use embedps_protocol::{Batch, HashRange, WriterState, WriterTag};
use embedps_table::{Table, TableId};
use tokio::time::Instant;

use super::driver::Waiter;
use super::edits::countdown;
use super::failures::Callers;
use super::{Ack, Client};
use crate::{Error, LogIndexes, Patience, Positions, PushPlan, Skip, TableCall, WriterCall};

/// A caller that never waits for room would otherwise never get its first batch through.
const MIN_JOIN_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Makes this client the writer of that name. When it returns, every shard refuses the pushes of the process that was.
    /// Call it once, before any push.
    pub async fn take_name(&self, name: &str, timeout: Duration) -> Result<(), Error> {
        self.ask_shards(WriterCall::Take(name.into()), timeout).await.map(drop)
    }

    /// The same client, whose pushes are those of the writer of that name, without numbers. So many writers can share
    /// one set of connections. It fences as [`Client::take_name`] does, and is for clients that never call that.
    pub async fn under_name(&self, name: &str, timeout: Duration) -> Result<Self, Error> {
        self.ask_shards(WriterCall::TakeAside(name.into()), timeout).await?;
        let holder = self.driver().lock().core.fetch_key(name).ok_or_else(|| Error::Fenced(name.into()))?;
        let tag = WriterTag { name: name.into(), holder, batch: None };
        Ok(Self { writer: Some(tag.into()), ..self.clone() })
    }

    /// As [`Client::push_many`] and [`Client::edit`], with the number of a batch if there is one.
    pub async fn push_batch(
        &self,
        plan: PushPlan,
        number: Option<u64>,
        patience: impl Into<Patience>,
    ) -> Result<Ack, Error> {
        let mut patience = patience.into();
        let plan = match number {
            Some(number) => {
                let unread = self.driver().lock().core.unread_tables(&plan.tables);
                if !unread.is_empty() {
                    let started = Instant::now();
                    self.ask_shards(WriterCall::Join(unread), patience.span().max(MIN_JOIN_TIMEOUT)).await?;
                    patience = patience.after(started.elapsed());
                }
                plan.numbered(number)
            }
            None => plan,
        };
        Ok(self.push(plan, Skip::Nothing, Skip::Nothing, patience).await?.0)
    }

    /// Waits for the pushes so far, and returns a batch below which every shard has all of this writer's, in all these
    /// tables. Their numbers may then begin again, and only others that made them are still told of their failed batches.
    pub async fn resume(&self, tables: &[Table], patience: impl Into<Patience>) -> Result<u64, Error> {
        let (left, ids) =
            (patience.into().countdown(), tables.iter().map(|table| table.id).collect::<Vec<_>>());
        self.driver().lock().core.refuse_if_fenced()?;
        self.settle(left()).await?;
        let positions = self.ask_shards(WriterCall::Resume(ids.clone()), left().span()).await?;
        for (writer, own) in &positions {
            if let Some(table) = tables.iter().find(|it| own.get(&it.id) == Some(&Batch::UNKNOWN_POSITION)) {
                return Err(Error::UnknownPosition { writer: writer.clone(), table: table.name.clone() });
            }
        }
        self.driver().lock().failures.dismiss_batches(&Callers::new(&self.callers), tables);
        let position = |table| positions.values().next().and_then(|own| own.get(table).copied()).unwrap_or(0);
        Ok(ids.iter().map(position).min().unwrap_or(0))
    }

    /// For each of these tables, one past the last batch of that writer that any shard has, or 0 if that is unknown.
    pub async fn furthest_positions(
        &self,
        name: &str,
        tables: &[Table],
        timeout: Duration,
    ) -> Result<Vec<u64>, Error> {
        let mut positions = self.ask_shards(WriterCall::Furthest(name.into()), timeout).await?;
        let own = positions.remove(name).unwrap_or_default();
        let known = |table: &Table| own.get(&table.id).copied().filter(|it| *it != Batch::UNKNOWN_POSITION);
        Ok(tables.iter().map(|table| known(table).unwrap_or(0)).collect())
    }

    /// Says that these tables have that writer's batches below `position`. It lets a writer go on in tables whose
    /// [unlisted](WriterState::UNLISTED) writers stop it, and leaves the others stopped. It needs the right to restore.
    pub async fn raise_position(
        &self,
        name: &str,
        tables: &[Table],
        position: u64,
        timeout: Duration,
    ) -> Result<(), Error> {
        let mut positions = Vec::from_iter(tables.iter().map(|table| (table.id, position)));
        positions.sort_unstable();
        let state = WriterState { name: name.into(), holder: None, positions };
        self.ask_shards(WriterCall::Raise(state), timeout).await.map(drop)
    }

    /// Whether a shard had this batch in any of these tables when this client took its name, or last resumed.
    pub fn is_replay(&self, tables: &[TableId], number: u64) -> bool {
        self.driver().lock().core.is_replay(tables, number)
    }

    /// All names that some shard knows.
    pub async fn writers(&self, timeout: Duration) -> Result<Positions, Error> {
        self.ask_shards(WriterCall::List, timeout).await
    }

    /// A reading for [`crate::is_recovered_between`]. It asks each shard about this writer.
    pub async fn log_indexes(&self, name: &str, timeout: Duration) -> Result<LogIndexes, Error> {
        let left = countdown(timeout);
        loop {
            // A second round is for a shard that a split has opened meanwhile.
            self.ask_shards(WriterCall::Look(name.into()), left()).await?;
            if let Some(log_indexes) = self.driver().lock().core.log_indexes() {
                return Ok(log_indexes);
            }
        }
    }

    /// Frees the name's room, and fences its process. Its batches would count again.
    ///
    /// The catalog keeps a [tombstone](embedps_protocol::Tombstones), since `embedps recover` may take a shard back to before this.
    pub async fn forget_writer(&self, name: &str, timeout: Duration) -> Result<(), Error> {
        let left = countdown(timeout);
        // If that name comes back, it only stops writers.
        if name == WriterState::UNLISTED {
            return self.release_name(name, timeout).await;
        }
        let recoveries = || self.driver().lock().core.recoveries();
        // This counts the recoveries from before the call.
        self.ask_shards(WriterCall::Look(name.into()), timeout).await?;
        loop {
            let before = recoveries();
            let next_id = self.forget_on_shards(name, left()).await?;
            self.ask_catalog(TableCall::WriterForgotten(name.into(), next_id), left()).await?;
            // A shard may have been recovered before there was a tombstone. Otherwise any position is the next job's.
            let positions = self.ask_shards(WriterCall::Look(name.into()), left()).await?;
            if recoveries() == before || positions.values().all(|it| it.is_empty()) {
                return Ok(());
            }
        }
    }

    /// As [`Self::forget_writer`] without a tombstone, for a name under which no push had a number.
    pub async fn release_name(&self, name: &str, timeout: Duration) -> Result<(), Error> {
        self.forget_on_shards(name, timeout).await.map(drop)
    }

    /// Returns the name's next ID, or 0 if another call for the same name has fetched it.
    async fn forget_on_shards(&self, name: &str, timeout: Duration) -> Result<u64, Error> {
        self.ask_shards(WriterCall::Forget(name.into()), timeout).await?;
        Ok(self.driver().lock().core.fetch_next_id(name).unwrap_or(0))
    }

    async fn ask_shards(&self, what: WriterCall, timeout: Duration) -> Result<Positions, Error> {
        let left = countdown(timeout);
        let positions = self.driver().call(Waiter::Writers, |core, now| core.writers(now, what, timeout));
        let positions = positions.answer().await?;
        self.confirm_pushes(HashRange::even(0, 1), None, left()).await.map(|()| positions)
    }
}
