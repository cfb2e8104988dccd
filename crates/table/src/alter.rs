//! What can change in a table's definition while it is trained: the optimizer's constants, the lifetime and the wire.
//!
//! None of those bears on how a row is laid out, or on what a request that is under way means. A definition remembers which of
//! the three have ever been altered, and is no longer compared in those. So workers that restart with an earlier one go on.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::{InvalidSpec, TableSpec};

/// A choice among the parts of a definition that can be altered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Aspects {
    pub optimizer: bool,
    pub lifetime: bool,
    pub wire: bool,
}

impl Aspects {
    /// Of a table that is as it was created.
    pub const NONE: Self = Self { optimizer: false, lifetime: false, wire: false };
    pub(crate) const LIFETIME: Self = Self { lifetime: true, ..Self::NONE };

    pub(crate) fn is_none(&self) -> bool {
        *self == Self::NONE
    }

    /// Those that are in either.
    pub fn union(self, other: Self) -> Self {
        Self {
            optimizer: self.optimizer || other.optimizer,
            lifetime: self.lifetime || other.lifetime,
            wire: self.wire || other.wire,
        }
    }
}

/// Gives a table some aspects of another definition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Alteration {
    pub aspects: Aspects,
    pub model: TableSpec,
}

impl Alteration {
    /// What it makes of a definition.
    pub fn apply(&self, spec: &TableSpec) -> Result<TableSpec, InvalidSpec> {
        let new = spec.with(self.aspects, &self.model);
        if discriminant(&new.optimizer) != discriminant(&spec.optimizer) {
            return Err(InvalidSpec(
                "the optimizer must keep its kind; a clone of the table can have another",
            ));
        }
        new.validate()?;
        let changes = |only: Aspects| spec.with(only, &new) != *spec;
        let changed = Aspects {
            optimizer: changes(Aspects { optimizer: true, ..Aspects::NONE }),
            lifetime: changes(Aspects::LIFETIME),
            wire: changes(Aspects { wire: true, ..Aspects::NONE }),
        };
        Ok(TableSpec { altered: spec.altered.union(changed), ..new })
    }
}

impl TableSpec {
    /// Whether the two differ only where one of them has been altered.
    pub fn is_like(&self, other: &Self) -> bool {
        self.aligned_with(other) == *other
    }

    /// The same, but with the [form of state](Self::state) that `old` has, if only that keeps them from being alike.
    ///
    /// So a snapshot fits a table that has been converted since, or whose form its writer was too old to know.
    pub fn fitted_to(&self, old: &Self) -> Self {
        Some(Self { state: old.state, ..*self }).filter(|fitted| fitted.is_like(old)).unwrap_or(*self)
    }

    /// The same, but like `other` wherever an alteration can account for a difference.
    pub fn aligned_with(&self, other: &Self) -> Self {
        let mut excused = self.altered.union(other.altered);
        excused.optimizer &= discriminant(&self.optimizer) == discriminant(&other.optimizer);
        Self { altered: other.altered, ..self.with(excused, other) }
    }

    /// The same, but with these aspects of `model`.
    pub fn with(&self, aspects: Aspects, model: &Self) -> Self {
        let pick = |is_taken| if is_taken { model } else { self };
        let (optimizer, lifetime) = (pick(aspects.optimizer), pick(aspects.lifetime));
        // Without `..`, a new field does not compile until it has been given its aspect.
        Self {
            dim: self.dim,
            init: self.init,
            seed: self.seed,
            storage: self.storage,
            state: self.state,
            altered: self.altered,
            optimizer: optimizer.optimizer,
            max_gradient: optimizer.max_gradient,
            weight_decay: optimizer.weight_decay,
            decoupled_weight_decay: optimizer.decoupled_weight_decay,
            initial_accumulator: optimizer.initial_accumulator,
            admission: lifetime.admission,
            expire_after_s: lifetime.expire_after_s,
            capacity: lifetime.capacity,
            wire: pick(aspects.wire).wire,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Init, Optimizer, Wire};

    const FIRST: TableSpec = TableSpec::new(4, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    const ALL: Aspects = Aspects { optimizer: true, lifetime: true, wire: true };
    const ADAGRAD: TableSpec =
        TableSpec { optimizer: Optimizer::RowwiseAdagrad { lr: 1.0, eps: 1.0 }, ..FIRST };

    fn altered(model: TableSpec) -> Result<TableSpec, InvalidSpec> {
        Alteration { aspects: ALL, model }.apply(&FIRST)
    }

    #[test]
    fn only_what_was_altered_is_no_longer_compared() {
        let spec = altered(TableSpec { expire_after_s: Some(9), dim: 8, ..FIRST }).unwrap();
        assert_eq!((spec.dim, spec.expire_after_s), (4, Some(9)));
        assert!(spec.is_like(&FIRST) && FIRST.is_like(&spec));
        for other in
            [FIRST.with_lr(0.5), TableSpec { wire: Wire::Int8, ..FIRST }, TableSpec { dim: 8, ..FIRST }]
        {
            assert!(!spec.is_like(&other), "{other:?} passes");
        }
    }

    #[test]
    fn the_optimizer_keeps_its_kind_and_the_result_is_valid() {
        assert!(altered(ADAGRAD).is_err() && altered(FIRST.with_lr(-1.0)).is_err());
        assert!(!altered(FIRST.with_lr(0.5)).unwrap().is_like(&ADAGRAD));
    }
}
