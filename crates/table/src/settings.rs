//! The single settings that an [alteration](crate::Alteration) can change, and sets of them.
//!
//! A setting that is switched off counts as having its default: `candidates` without admission, and `evict` without `max_rows`.

use serde::{Deserialize, Serialize};

use crate::{Admission, Aspects, Capacity, Eviction, Optimizer, Suspension, TableSpec};

/// Its place in this list is stored, so new ones go at the end.
#[derive(Clone, Copy)]
enum Setting {
    Lr,
    Eps,
    Decay,
    Beta1,
    Beta2,
    Beta,
    L1,
    L2,
    MaxGradient,
    WeightDecay,
    DecoupledWeightDecay,
    InitialAccumulator,
    AdmitAfter,
    Candidates,
    ExpireAfter,
    MaxRows,
    Evict,
    Wire,
    /// These two stand for the settings that were altered before level 3, when only their aspect was recorded.
    UnrecordedOfOptimizer,
    UnrecordedOfLifetime,
}

const OPTIMIZER: Aspects = Aspects { optimizer: true, ..Aspects::NONE };

/// With the name that Python gives it.
const ALL: [(Setting, &str, Aspects); 20] = [
    (Setting::Lr, "lr", OPTIMIZER),
    (Setting::Eps, "eps", OPTIMIZER),
    (Setting::Decay, "decay", OPTIMIZER),
    (Setting::Beta1, "beta1", OPTIMIZER),
    (Setting::Beta2, "beta2", OPTIMIZER),
    (Setting::Beta, "beta", OPTIMIZER),
    (Setting::L1, "l1", OPTIMIZER),
    (Setting::L2, "l2", OPTIMIZER),
    (Setting::MaxGradient, "max_gradient", OPTIMIZER),
    (Setting::WeightDecay, "weight_decay", OPTIMIZER),
    (Setting::DecoupledWeightDecay, "decoupled_weight_decay", OPTIMIZER),
    (Setting::InitialAccumulator, "initial_accumulator_value", OPTIMIZER),
    (Setting::AdmitAfter, "admit_after", Aspects::LIFETIME),
    (Setting::Candidates, "candidates", Aspects::LIFETIME),
    (Setting::ExpireAfter, "expire_after", Aspects::LIFETIME),
    (Setting::MaxRows, "max_rows", Aspects::LIFETIME),
    (Setting::Evict, "evict", Aspects::LIFETIME),
    (Setting::Wire, "wire", Aspects { wire: true, ..Aspects::NONE }),
    (Setting::UnrecordedOfOptimizer, "", OPTIMIZER),
    (Setting::UnrecordedOfLifetime, "", Aspects::LIFETIME),
];

/// Some of a definition's settings, as one bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SettingSet(u32);

impl SettingSet {
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// Those that stand for unrecorded alterations.
    pub(crate) const UNRECORDED: Self =
        Self(1 << Setting::UnrecordedOfOptimizer as u32 | 1 << Setting::UnrecordedOfLifetime as u32);

    /// All that belong to these aspects.
    pub(crate) fn of(aspects: Aspects) -> Self {
        Self::matching(|_, own| own.union(aspects) == aspects)
    }

    /// Those in which the two differ.
    pub(crate) fn between(a: &TableSpec, b: &TableSpec) -> Self {
        Self::matching(|only, _| a.with_settings(only, b) != *a || b.with_settings(only, a) != *b)
    }

    fn matching(test: impl Fn(Self, Aspects) -> bool) -> Self {
        let each = ALL.iter().map(|(setting, _, aspect)| (Self::only(*setting), *aspect));
        each.filter(|(only, aspect)| test(*only, *aspect)).fold(Self::NONE, |all, (only, _)| all.union(only))
    }

    fn only(setting: Setting) -> Self {
        Self(1 << setting as u32)
    }

    fn has(self, setting: Setting) -> bool {
        self.0 & Self::only(setting).0 != 0
    }

    /// Whether the learning rate is among them.
    pub fn has_rate(self) -> bool {
        self.has(Setting::Lr)
    }

    /// Whether it has no setting.
    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    pub(crate) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub(crate) fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// All that belong to the aspects of which it has a setting.
    pub(crate) fn widened(self) -> Self {
        Self::of(self.aspects())
    }

    /// The aspects of which it has a setting.
    pub(crate) fn aspects(self) -> Aspects {
        ALL.iter().filter(|(setting, ..)| self.has(*setting)).fold(Aspects::NONE, |all, it| all.union(it.2))
    }

    /// Those with these [names](Self::names).
    pub fn named(names: &[impl AsRef<str>]) -> Self {
        Self::matching(|only, _| only.names().any(|own| names.iter().any(|name| name.as_ref() == own)))
    }

    /// As Python has them.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        ALL.iter().filter(move |(setting, ..)| self.has(*setting)).map(|(_, name, _)| *name)
    }
}

impl Optimizer {
    fn constant(&mut self, setting: Setting) -> Option<&mut f32> {
        match (setting, self) {
            (Setting::Lr, any) => Some(any.lr_mut()),
            (
                Setting::Eps,
                Self::RowwiseAdagrad { eps: it, .. }
                | Self::Adagrad { eps: it, .. }
                | Self::Adam { eps: it, .. },
            )
            | (Setting::Decay, Self::Adagrad { decay: it, .. })
            | (Setting::Beta1, Self::Adam { beta1: it, .. })
            | (Setting::Beta2, Self::Adam { beta2: it, .. })
            | (Setting::Beta, Self::Ftrl { beta: it, .. })
            | (Setting::L1, Self::Ftrl { l1: it, .. })
            | (Setting::L2, Self::Ftrl { l2: it, .. }) => Some(it),
            _ => None,
        }
    }
}

impl TableSpec {
    /// The same, but with these settings of `model`. The optimizer keeps its kind.
    pub(crate) fn with_settings(&self, taken: SettingSet, model: &Self) -> Self {
        let pick = |setting| if taken.has(setting) { model } else { self };
        let mut optimizer = self.optimizer;
        for (setting, ..) in ALL {
            let mut source = pick(setting).optimizer;
            if let Some((own, value)) = optimizer.constant(setting).zip(source.constant(setting)) {
                *own = *value;
            }
        }
        let candidates =
            pick(Setting::Candidates).admission.map_or(Admission::DEFAULT_CANDIDATES, |it| it.candidates);
        let evict = pick(Setting::Evict).capacity.map_or(Eviction::Lru, |it| it.evict);
        // Without `..`, a new field does not compile until it has been given its setting.
        Self {
            dim: self.dim,
            init: self.init,
            seed: self.seed,
            storage: self.storage,
            state: self.state,
            altered: self.altered,
            unaltered: self.unaltered,
            optimizer,
            max_gradient: pick(Setting::MaxGradient).max_gradient,
            weight_decay: pick(Setting::WeightDecay).weight_decay,
            decoupled_weight_decay: pick(Setting::DecoupledWeightDecay).decoupled_weight_decay,
            initial_accumulator: pick(Setting::InitialAccumulator).initial_accumulator,
            admission: pick(Setting::AdmitAfter).admission.map(|it| Admission { candidates, ..it }),
            expire_after_s: pick(Setting::ExpireAfter).expire_after_s,
            capacity: pick(Setting::MaxRows).capacity.map(|it| Capacity { evict, ..it }),
            wire: pick(Setting::Wire).wire,
            suspended: Suspension {
                expiry: pick(Setting::ExpireAfter).suspended.expiry,
                capacity: pick(Setting::MaxRows).suspended.capacity,
            },
        }
    }
}
