//! What a shard does with its tables when `embedps recover` has kept another line of maps than the one that it has followed.
//!
//! `recover` sees no shard here, so the rules must hold for one that returns at any later time. A shard may skip any maps. The
//! two lines may give one ID to different tables. Each weaker set of rules fails.

use crate::search::{Model, Steps, explore};

const ERASED: &str = "rows are erased that no kept line has dropped";
const MIXED: &str = "one table's ID leads to another's rows";
const EVICTED: &str = "a bound of another line evicts rows unconfirmed";
const EMPTIED: &str = "a table whose rows the shard has freed is served without the operator's consent";

const IDS: usize = 2;
const MAX_CHANGES: u8 = 5;
const MAX_RECOVERS: u8 = 2;

#[derive(Clone, Copy)]
struct Rules {
    parks: bool,
    /// Otherwise the next map of the kept line, which descends from the shard's new claim, decides as usual.
    remembers_doubts: bool,
    compares_definitions: bool,
    spares: bool,
    /// Whether it drops a table of another line if the kept one has dropped a table with that ID.
    trusts_tombstones: bool,
    /// Whether it refuses a table with an ID that it has dropped.
    remembers_drops: bool,
}

const RULES: Rules = Rules {
    parks: true,
    remembers_doubts: true,
    compares_definitions: true,
    spares: true,
    trusts_tombstones: false,
    remembers_drops: true,
};

#[derive(Clone, Copy, Hash, PartialEq)]
struct Table {
    /// The change that created it. It stands for the parts of a definition that never change.
    birth: u8,
    is_bounded: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Map {
    /// A bit for each change that has led to it.
    line: u16,
    recovers: u8,
    tables: [Option<Table>; IDS],
    used: [bool; IDS],
    confirmed: [bool; IDS],
    discarded: [bool; IDS],
    with_gaps: [bool; IDS],
    /// No rule reads it: a bit for the birth of each table that this line has dropped.
    dropped_births: u16,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Doubt {
    Parked,
    Rival,
    Unconfirmed,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Shard {
    line: u16,
    recovers: u8,
    tables: [Option<(Table, Option<Doubt>)>; IDS],
    /// No rule reads it: whether it has had the table unbounded in a line that was given up.
    owes_confirmation: [bool; IDS],
    has_dropped: [bool; IDS],
    refuses: [bool; IDS],
    /// No rule reads it: a bit for the birth of each table whose rows it has freed, until the operator accepts that.
    freed_births: u16,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    catalog: Map,
    saved: Option<Map>,
    /// What other nodes remember after the catalog has gone back.
    rival: Option<Map>,
    shard: Shard,
    changes: u8,
    has_gone_back: bool,
    broken: Option<&'static str>,
}

impl State {
    fn change(&self, edit: impl FnOnce(&mut Map)) -> Self {
        let mut next = Self { changes: self.changes + 1, ..*self };
        next.catalog.line |= 1 << self.changes;
        edit(&mut next.catalog);
        next
    }

    /// The operator's rulings are not bounded, so they take no place in the line.
    fn rule(&self, edit: impl FnOnce(&mut Map)) -> Self {
        let mut next = *self;
        edit(&mut next.catalog);
        next
    }
}

impl Rules {
    /// The shard's copy of one table, once it has followed the map.
    fn next_copy(&self, map: &Map, id: usize, shard: &Shard) -> Option<(Table, Option<Doubt>)> {
        let (listed, descends) = (map.tables[id], shard.line & !map.line == 0);
        let Some((own, doubt)) = shard.tables[id] else { return listed.map(|it| (it, None)) };
        let doubt = doubt.filter(|_| self.remembers_doubts);
        let is_parked = matches!(doubt, Some(Doubt::Parked | Doubt::Rival));
        let parked = |doubt| (Table { is_bounded: false, ..own }, Some(doubt));
        let is_known_dropped = !is_parked && (descends || (self.trusts_tombstones && map.used[id]));
        match listed {
            Some(other) if other.birth != own.birth && self.compares_definitions => {
                Some(if map.discarded[id] { (other, None) } else { parked(Doubt::Rival) })
            }
            Some(listed) => {
                let is_doubtful = self.spares && (doubt.is_some() || !descends) && !map.confirmed[id];
                let spares = is_doubtful && listed.is_bounded && !own.is_bounded;
                let is_bounded = listed.is_bounded && !spares;
                Some((Table { is_bounded, ..own }, spares.then_some(Doubt::Unconfirmed)))
            }
            None if !self.parks || is_known_dropped || map.discarded[id] => None,
            None => Some(parked(Doubt::Parked)),
        }
    }

    fn follow(&self, state: &State, map: &Map) -> State {
        let (mut next, old) = (*state, &state.shard);
        (next.shard.line, next.shard.recovers) = (map.line, map.recovers);
        for id in 0..IDS {
            let new = self.next_copy(map, id, old);
            next.shard.tables[id] = new;
            let is_served = |(_, doubt): &(Table, _)| !matches!(doubt, Some(Doubt::Parked | Doubt::Rival));
            if new
                .filter(is_served)
                .is_some_and(|(own, _)| map.tables[id].is_some_and(|it| it.birth != own.birth))
            {
                next.broken = Some(MIXED);
            }
            let is_revived = self.remembers_drops && old.has_dropped[id] && old.tables[id].is_none();
            next.shard.refuses[id] = new.is_some() && (old.refuses[id] || is_revived) && !map.with_gaps[id];
            if let Some((table, _)) = new.filter(is_served).filter(|_| !next.shard.refuses[id]) {
                if old.freed_births & 1 << table.birth != 0 && !map.with_gaps[id] {
                    next.broken = Some(EMPTIED);
                }
                next.shard.freed_births &= !(1 << table.birth);
            }
            let Some((own, _)) = old.tables[id] else { continue };
            let is_kept = new.is_some_and(|(it, _)| it.birth == own.birth);
            if new.is_none() {
                next.shard.has_dropped[id] = true;
                next.shard.freed_births |= 1 << own.birth;
            }
            if !is_kept && map.dropped_births & 1 << own.birth == 0 && !map.discarded[id] {
                next.broken = Some(ERASED);
            }
            let owes = &mut next.shard.owes_confirmation[id];
            *owes =
                is_kept && !map.confirmed[id] && (*owes || (old.line & !map.line != 0 && !own.is_bounded));
            *owes &= map.tables[id].is_some_and(|it| it.is_bounded);
            if *owes && new.is_some_and(|(it, _)| it.is_bounded) {
                next.broken = Some(EVICTED);
            }
        }
        next
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let (shard, catalog) = (&state.shard, &state.catalog);
        for map in [Some(catalog), state.rival.as_ref()].into_iter().flatten() {
            if shard.line & !map.line == 0 || map.recovers > shard.recovers {
                steps.push(("the shard follows a map", self.follow(state, map)));
            }
        }
        if let Some(rival) = state.rival {
            let recovers = catalog.recovers.max(rival.recovers) + 1;
            for kept in [*catalog, rival] {
                let line = kept.line | 1 << (MAX_CHANGES + recovers);
                let catalog =
                    Map { line, recovers, confirmed: [false; IDS], with_gaps: [false; IDS], ..kept };
                steps.push(("recover keeps a line", State { catalog, rival: None, ..*state }));
            }
            return;
        }
        for id in 0..IDS {
            if shard.refuses[id] && catalog.tables[id].is_some() {
                steps.push(("the operator accepts gaps", state.rule(|map| map.with_gaps[id] = true)));
            }
            match (shard.tables[id], catalog.tables[id]) {
                (Some((_, Some(Doubt::Unconfirmed))), Some(_)) => {
                    steps.push(("the operator confirms", state.rule(|map| map.confirmed[id] = true)))
                }
                (Some((own, Some(doubt))), listed) => {
                    steps.push(("the operator discards", state.rule(|map| map.discarded[id] = true)));
                    if doubt == Doubt::Parked && listed.is_none() && state.changes < MAX_CHANGES {
                        let adopt = |map: &mut Map| {
                            (map.tables[id], map.used[id]) = (Some(own), true);
                            (map.confirmed[id], map.discarded[id]) = (true, false);
                        };
                        steps.push(("the operator adopts", state.change(adopt)));
                    }
                }
                _ => {}
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        let catalog = &state.catalog;
        for id in (0..IDS).filter(|_| state.changes < MAX_CHANGES) {
            if let Some(table) = catalog.tables[id] {
                let drop = |map: &mut Map| {
                    map.tables[id] = None;
                    map.dropped_births |= 1 << table.birth;
                };
                let alter = |map: &mut Map| {
                    map.tables[id] = Some(Table { is_bounded: !table.is_bounded, ..table });
                    map.confirmed[id] = map.recovers > 0;
                };
                steps.extend([("a drop", state.change(drop)), ("an alter", state.change(alter))]);
            } else if !catalog.used[id] && !catalog.discarded[id] {
                let table = Table { birth: state.changes, is_bounded: true };
                let create = |map: &mut Map| (map.tables[id], map.used[id]) = (Some(table), true);
                steps.push(("a table is created", state.change(create)));
            }
        }
        match state.saved {
            None if !state.has_gone_back => {
                steps.push(("disks are saved", State { saved: Some(*catalog), ..*state }))
            }
            Some(saved) => {
                let next = State {
                    catalog: saved,
                    saved: None,
                    rival: Some(*catalog),
                    has_gone_back: true,
                    ..*state
                };
                steps.push(("the catalog goes back", next));
            }
            None if state.rival.is_none() && catalog.recovers < MAX_RECOVERS => {
                steps.push(("the catalog loses its majority", State { rival: Some(*catalog), ..*state }));
            }
            None => {}
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        state.broken.map_or(Ok(()), Err)
    }

    fn is_settled(&self, state: &State) -> bool {
        let is_as_listed =
            |id: usize| state.shard.tables[id] == state.catalog.tables[id].map(|it| (it, None));
        state.rival.is_none() && (0..IDS).all(is_as_listed) && state.shard.refuses == [false; IDS]
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        true
    }
}

#[test]
fn no_rows_are_erased_mixed_or_evicted_and_the_operator_can_end_every_doubt() {
    println!("{} states", explore(&RULES).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for (rules, failure) in [
        (Rules { parks: false, ..RULES }, ERASED),
        (Rules { remembers_doubts: false, ..RULES }, ERASED),
        (Rules { trusts_tombstones: true, ..RULES }, ERASED),
        (Rules { compares_definitions: false, ..RULES }, MIXED),
        (Rules { spares: false, ..RULES }, EVICTED),
        (Rules { remembers_drops: false, ..RULES }, EMPTIED),
    ] {
        assert_eq!(explore(&rules).err().map(|it| it.what), Some(failure));
    }
}
