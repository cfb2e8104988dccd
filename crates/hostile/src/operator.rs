//! The operator's commands that take several requests, each of which depends on the one before.

use embedps_protocol::{
    Address, Fill, FillContent, History, HistoryId, Levels, Op, Order, OrderStep, ReplicaId, ShardId, Source,
    Time, WriterState,
};
use embedps_replica::Node;

use crate::dice::Dice;
use crate::rows::{SPECS, sound_push};

/// What `upgrade finalize`, `recover` or `recover --from` would send this node.
pub(crate) fn command(dice: &mut Dice, node: &Node, now: Time) -> Vec<Op> {
    let Some(order) = order(dice, node, now) else { return Vec::new() };
    let step = |step, source| Op::Recover(Order { step, source, ..order.clone() }.into());
    if dice.one_in(4) {
        finalize(order.map.nodes.keys().cloned().collect()).into()
    } else if order.source == Source::Nothing && !dice.one_in(4) {
        let [stop, begin] = [OrderStep::Stop, OrderStep::Begin].map(|it| step(it, Source::Snapshot));
        [stop].into_iter().chain(parcels(dice, &order)).chain([begin]).collect()
    } else {
        vec![step(OrderStep::Begin, order.source)]
    }
}

pub(crate) fn finalize(nodes: Vec<Address>) -> [Op; 2] {
    let level = Levels::OURS.newest;
    [Op::RaiseFloor(level), Op::RaiseLevel { level, nodes }]
}

fn order(dice: &mut Dice, node: &Node, now: Time) -> Option<Order> {
    let (map, report) = (node.map()?.clone(), node.report(now));
    let shard = *dice.pick(&Vec::from_iter(map.shard_ids().chain([ShardId::CATALOG])))?;
    let replica = report.replicas.iter().find(|it| it.shard == shard && it.whole);
    let relic = report.relics.iter().find(|it| it.shard == shard);
    let members = &map.placement(shard)?.members;
    let last_index = replica.map_or(members.index, |it| it.last.index);
    Some(Order {
        shard,
        step: OrderStep::Begin,
        replica: ReplicaId(dice.number()),
        history: History::after(HistoryId(dice.number()), dice.instead_of(last_index), [members.history.id]),
        source: match (replica, relic) {
            (Some(replica), _) => Source::Replica(replica.last),
            (None, Some(relic)) => Source::DamagedRelic(relic.position),
            (None, None) => Source::Nothing,
        },
        range: map.ranges.of(shard),
        found: None,
        map,
        tables: Vec::new(),
        voters: Vec::new(),
        given_up: Vec::new(),
        force: !dice.one_in(4),
        survivors: Vec::new(),
        refuses_lost_loads: false,
    })
}

fn parcels(dice: &mut Dice, order: &Order) -> Vec<Op> {
    let mut contents = Vec::new();
    // A forged table may be too wide to make rows for.
    for table in order.map.tables.tables.iter().filter(|it| SPECS.contains(&it.spec)).take(2) {
        let writer = WriterState { name: "writer".into(), holder: None, positions: vec![(table.id, 3)] };
        contents.push(FillContent::Writers(vec![writer]));
        contents.push(FillContent::Rows(sound_push(dice, table.id, &table.spec)));
    }
    let Order { shard, replica, .. } = *order;
    let parcel = |(number, content)| Op::Fill(Fill { shard, replica, number, content }.into());
    (0..).zip(contents.into_iter().chain([FillContent::End])).map(parcel).collect()
}
