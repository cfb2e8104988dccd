//! How a table's definition is written, so that it can gain settings while every stored one still reads.
//!
//! Logs and checkpoints hold definitions without field names, and a manifest's checksum covers its JSON. So a definition that
//! uses no later setting is written exactly as it always was. In binary, any other lists those behind a new tag of its last field.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Aspects, Capacity, NameFence, SettingSet, StateStorage, Storage, Suspension, Table, TableSpec};

#[derive(Serialize, Deserialize)]
enum Tail {
    Float32,
    Float16,
    Listed(Storage, Vec<Setting>),
}

/// A field that does not have its default. New ones go at the end.
#[derive(Serialize, Deserialize)]
enum Setting {
    Capacity(Capacity),
    DecoupledWeightDecay(f32),
    InitialAccumulator(f32),
    Altered(Aspects),
    /// Since level 2.
    State(StateStorage),
    /// Since level 3.
    Unaltered(SettingSet),
    /// Since level 4.
    Suspended(Suspension),
}

/// A table's `staged`, which is written as an `Option` unless it has former names or a fence too.
#[derive(Serialize, Deserialize)]
enum Standing {
    InPlace,
    Staged(u64),
    Renamed(Option<u64>, Vec<String>),
    /// Since level 4.
    Fenced(Option<u64>, Vec<String>, NameFence),
}

pub(crate) fn is_zero(value: &f32) -> bool {
    *value == 0.0
}

impl TableSpec {
    fn tail(&self) -> Tail {
        let unless_zero = |value: f32| Some(value).filter(|value| !is_zero(value));
        let settings = [
            self.capacity.map(Setting::Capacity),
            Some(self.altered).filter(|it| !it.is_none()).map(Setting::Altered),
            unless_zero(self.decoupled_weight_decay).map(Setting::DecoupledWeightDecay),
            unless_zero(self.initial_accumulator).map(Setting::InitialAccumulator),
            Some(self.state).filter(|it| !it.is_float32()).map(Setting::State),
            Some(self.unaltered).filter(|it| !it.is_empty()).map(Setting::Unaltered),
            Some(self.suspended).filter(|it| !it.is_none()).map(Setting::Suspended),
        ];
        let settings: Vec<_> = settings.into_iter().flatten().collect();
        match self.storage {
            Storage::Float32 if settings.is_empty() => Tail::Float32,
            Storage::Float16 if settings.is_empty() => Tail::Float16,
            storage => Tail::Listed(storage, settings),
        }
    }

    fn with_tail(mut self, tail: Tail) -> Self {
        let settings;
        (self.storage, settings) = match tail {
            Tail::Float32 => (Storage::Float32, Vec::new()),
            Tail::Float16 => (Storage::Float16, Vec::new()),
            Tail::Listed(storage, settings) => (storage, settings),
        };
        for setting in settings {
            match setting {
                Setting::Altered(aspects) => self.altered = aspects,
                Setting::Capacity(capacity) => self.capacity = Some(capacity),
                Setting::DecoupledWeightDecay(decay) => self.decoupled_weight_decay = decay,
                Setting::InitialAccumulator(value) => self.initial_accumulator = value,
                Setting::State(state) => self.state = state,
                Setting::Unaltered(settings) => self.unaltered = settings,
                Setting::Suspended(suspension) => self.suspended = suspension,
            }
        }
        self
    }
}

impl Serialize for TableSpec {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let rest = (self.max_gradient, self.weight_decay, self.admission, self.expire_after_s, self.wire);
        ((self.dim, self.optimizer, self.init, self.seed), rest, self.tail()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableSpec {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let ((dim, optimizer, init, seed), rest, tail) = Deserialize::deserialize(deserializer)?;
        let (max_gradient, weight_decay, admission, expire_after_s, wire) = rest;
        let plain = Self::new(dim, optimizer, init, seed);
        Ok(Self { max_gradient, weight_decay, admission, expire_after_s, wire, ..plain }.with_tail(tail))
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, name, spec, rate, version, staged, origin, former_names, fence } = self;
        let standing = if !fence.is_empty() {
            Standing::Fenced(*staged, former_names.clone(), fence.clone())
        } else if former_names.is_empty() {
            staged.map_or(Standing::InPlace, Standing::Staged)
        } else {
            Standing::Renamed(*staged, former_names.clone())
        };
        (id, name, spec, rate, version, standing, origin).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (id, name, spec, rate, version, standing, origin) = Deserialize::deserialize(deserializer)?;
        let (staged, former_names, fence) = match standing {
            Standing::InPlace => (None, Vec::new(), NameFence::default()),
            Standing::Staged(key) => (Some(key), Vec::new(), NameFence::default()),
            Standing::Renamed(staged, names) => (staged, names, NameFence::default()),
            Standing::Fenced(staged, names, fence) => (staged, names, fence),
        };
        Ok(Self { id, name, spec, rate, version, staged, origin, former_names, fence })
    }
}
