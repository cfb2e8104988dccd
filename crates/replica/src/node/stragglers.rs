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
        let slows_down = need.slow_down && cx.congestion.spell_began().is_some();
        replicas.values_mut().for_each(|replica| replica.ration(slows_down));
        let copies = cx.map.as_ref().map_or(1, |map| map.settings.replicas as usize);
        if slows_down && let Some(bytes) = cx.congestion.lump_bytes(&cx.limits, cx.ticks, copies) {
            cx.cover("congested node waits for a straggler");
            let claimants = replicas.values().filter(|replica| replica.has_spent_its_allowance()).count();
            replicas.values_mut().for_each(|replica| replica.allow(bytes / claimants.max(1) as f64));
        }
    }
}
