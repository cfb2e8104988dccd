//! Slows all of a congested node's leaders together, since they share its link. See [`crate::congestion`].

use super::Node;
use crate::replica::Need;

impl Node {
    pub(super) fn wait_for_stragglers(&mut self) {
        let (cx, replicas) = (&mut self.cx, &mut self.replicas);
        cx.congestion.tick(cx.now, &cx.limits);
        let mut need = Need::default();
        replicas.values_mut().for_each(|replica| replica.follow_stragglers(cx, &mut need));
        if need.begin_spell && cx.congestion.is_lasting() {
            tracing::warn!("congested; taking fewer pushes for a while, so that other replicas can catch up");
            cx.congestion.begin_spell(cx.now);
        }
        let allowance_bytes = (need.slow_down && cx.congestion.spell_began().is_some()).then(|| {
            cx.cover("congested node waits for a straggler");
            let copies = cx.map.as_ref().map_or(1, |map| map.settings.replicas as usize);
            let claimants = replicas.values().filter(|replica| replica.has_spent_its_allowance()).count();
            cx.congestion.allowance_bytes(&cx.limits, copies) / claimants.max(1) as f64
        });
        replicas.values_mut().for_each(|replica| replica.allow(allowance_bytes));
    }
}
