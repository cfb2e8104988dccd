//! What waits at a leader for its log, and how much each client may send there.
//!
//! Every acknowledgement carries a *standing grant*: the bytes that the session may have under way without asking. A
//! larger push is *offered* first, by its size alone, and room is set aside for it in its turn. So however many clients
//! there are, the rows of those who must wait stay with them, and nobody is served for trying more often.
//!
//! Granted and unasked requests each have half of the room, so neither kind can shut out the other.
//!
//! Room that is kept for a client that has died or frozen is wasted until the grant lapses. So if that leaves the log without
//! granted pushes, all who have waited for as long must offer again. Those who do keep their places, and the others go at once.
//!
//! A saturated node is itself late to read what it has granted. If it took that for dead clients, it would grant more and ask
//! the whole line again, and so be later still. So its grants hardly age. Nor do a crowd's while granted pushes keep arriving, as
//! they do behind a narrow link, unless a much later grant has been used first.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{PushTag, SessionId, Time};

use super::fair_queue::FairQueue;
use crate::asker::REQUEST_COST_BYTES;
use crate::reserve::{Loan, Promise, Reserve};

/// The memory that a waiting offer takes.
const OFFER_BYTES: usize = 512;
/// However small the inbox is, this many offers may wait.
const MIN_OFFERS: usize = 16;
/// The least standing grant. Offering less costs more than sending it, and a node that is short of CPU would spend all its time on
/// offers.
const MIN_CREDIT_BYTES: usize = 4 << 10;
/// A standing grant also covers a session's next two pushes, up to this size. Grants for such small pushes would lapse while they
/// wait in the sockets.
const MAX_PAIR_BYTES: usize = 64 << 10;
/// Smaller offers pass a larger one only for this long. At a slow shard, equal bytes would keep it waiting for many rounds.
const OVERDUE_AFTER: Duration = Duration::from_secs(8);
/// See [`Inbox::trusts_until`]. That trust lasts this many times as long as the late push took.
const TRUSTED_DELAYS: u32 = 8;
/// See [`WaitingOffer::answers`].
const MAX_TRUST_DOUBLINGS: u32 = 4;

/// Excused grants age this many times more slowly. They lapse in the end, since other shards may be what keeps the node busy.
const EXCUSED_SLOWDOWN: u32 = 16;
/// Waiting pushes count for at most what the shard saves in this many periods, so that a shard that stalls holds up no other.
const COUNTED_PERIODS: usize = 8;

/// Who is served in turn. Commands that belong to no session share one turn.
pub(crate) type Pusher = Option<SessionId>;

#[derive(Clone, Copy)]
pub(crate) struct InboxBounds {
    /// The bound on all that waits. A request of more than half of this also borrows from the node's reserve.
    pub(crate) bytes: usize,
    /// How long room is kept for a push that has been granted.
    pub(crate) grant_lifetime: Duration,
    /// How many leaders share the bytes that each session may always send unasked.
    pub(crate) sharers: usize,
}

/// The granted pushes that are not yet in the log, of one leader or of all on a node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Commitments {
    /// The bytes that have yet to arrive, and the most sessions that owe them to one leader.
    pub(crate) awaited_bytes: usize,
    pub(crate) clients: usize,
    /// The bytes that have arrived, and wait for the log.
    pub(crate) waiting_bytes: usize,
    /// What has lately been saved in one [`crate::Limits::rate_period`].
    pub(crate) saved_bytes: usize,
}

impl Commitments {
    pub(crate) fn add(&mut self, other: Self) {
        self.awaited_bytes += other.awaited_bytes;
        self.clients = self.clients.max(other.clients);
        self.waiting_bytes += other.waiting_bytes;
        self.saved_bytes += other.saved_bytes;
    }
}

pub(crate) struct Offer<A> {
    pub(crate) asker: A,
    pub(crate) tag: PushTag,
    pub(crate) bytes: usize,
    /// Since when its client has tried in vain.
    pub(crate) first_tried: Time,
}

struct WaitingOffer<A> {
    offer: Offer<A>,
    /// When it was last made, or asked for again.
    since: Time,
    is_doubted: bool,
    /// Each answer doubles the time until it may be doubted again, so that a slow crowd is not kept busy answering.
    answers: u32,
}

struct Grant {
    bytes: usize,
    made: Time,
    until: Time,
    promise: Promise,
}

struct Waiting<R> {
    request: R,
    bytes: usize,
    was_granted: bool,
    loan: Loan,
}

/// Holds requests `R`, and the offers of askers `A`.
pub(crate) struct Inbox<A, R> {
    requests: FairQueue<Pusher, Waiting<R>>,
    offers: FairQueue<SessionId, WaitingOffer<A>>,
    /// The grants whose pushes have not arrived.
    grants: BTreeMap<SessionId, Grant>,
    /// The bytes of those grants, and of the granted pushes that wait.
    granted_bytes: usize,
    unasked_bytes: usize,
    /// The sessions whose grants have lately lapsed, and when those grants were made.
    lapsed: BTreeMap<SessionId, Time>,
    /// When a granted push last arrived, in time or not, and when the newest grant was made that has been used.
    last_use: Option<(Time, Time)>,
    /// A push has come after its grant had lapsed. So until then, a lapse suggests no dead clients.
    trusts_until: Time,
    /// A grant has just lapsed, while no granted push was waiting.
    is_starved: bool,
    /// Who has pushed in this period, and how many had in the one before. Their next pushes may be in the sockets.
    pushers: BTreeSet<u64>,
    earlier_pushers: usize,
    period_began: Time,
}

impl<A, R> Default for Inbox<A, R> {
    fn default() -> Self {
        let (requests, offers, grants, pushers, period_began) = Default::default();
        Self {
            requests,
            offers,
            grants,
            granted_bytes: 0,
            unasked_bytes: 0,
            lapsed: BTreeMap::new(),
            last_use: None,
            trusts_until: Time::default(),
            is_starved: false,
            pushers,
            earlier_pushers: 0,
            period_began,
        }
    }
}

impl InboxBounds {
    fn half_bytes(self) -> usize {
        self.bytes.div_ceil(2)
    }
}

impl<A: Copy, R> Inbox<A, R> {
    /// Queues a request, against its grant if it has one. Returns whether there was room.
    pub(crate) fn take_in(
        &mut self,
        now: Time,
        (pusher, bytes, request): (Pusher, usize, R),
        bounds: InboxBounds,
        reserve: &Reserve,
    ) -> bool {
        let late = pusher.and_then(|session| self.lapsed.remove(&session));
        if let Some(made) = late {
            self.trusts_until = self.trusts_until.max(now + OVERDUE_AFTER.min((now - made) * TRUSTED_DELAYS));
        }
        if let Some(made) = late.or_else(|| Some(self.grants.get(&pusher?)?.made)) {
            self.last_use = Some((now, self.last_use.map_or(made, |(_, newest)| made.max(newest))));
        }
        let granted = pusher.and_then(|session| self.use_grant(session, bytes, reserve));
        let was_granted = granted.is_some();
        let loan = if let Some(loan) = granted {
            loan
        } else if self.unasked_bytes < bounds.half_bytes()
            && let Some(loan) = reserve.cover(bytes, bounds.half_bytes())
        {
            self.unasked_bytes += bytes;
            loan
        } else {
            return false;
        };
        self.requests.join(now, pusher, bytes, Waiting { request, bytes, was_granted, loan });
        true
    }

    /// A grant may be for several pushes. It ends once there is too little left for another.
    fn use_grant(&mut self, session: SessionId, bytes: usize, reserve: &Reserve) -> Option<Loan> {
        let Entry::Occupied(mut entry) = self.grants.entry(session) else { return None };
        let grant = entry.get_mut();
        grant.bytes = grant.bytes.checked_sub(bytes)?;
        let loan = reserve.redeem(&mut grant.promise, bytes);
        if loan.is_none() {
            self.granted_bytes -= bytes;
        }
        if loan.is_none() || grant.bytes < REQUEST_COST_BYTES {
            self.granted_bytes -= entry.remove().bytes;
        }
        loan
    }

    /// A session has one offer, which keeps its place when it is repeated.
    ///
    /// If the line is full, returns the offer that must stay out: the one whose client has tried for the shortest time. Otherwise
    /// each free place would go to whoever has just been served, and the rest would starve.
    pub(crate) fn offer(&mut self, now: Time, offer: Offer<A>, bounds: InboxBounds) -> Option<Offer<A>> {
        let session = offer.tag.session;
        self.granted_bytes -= self.grants.remove(&session).map_or(0, |unused| unused.bytes);
        let (bytes, first) = (offer.bytes, offer.tag.answered_below);
        let waiting = WaitingOffer { offer, since: now, is_doubted: false, answers: 0 };
        if let Some(earlier) = self.offers.last_of(session) {
            if earlier.offer.tag.answered_below <= first {
                *earlier =
                    WaitingOffer { answers: earlier.answers + u32::from(earlier.is_doubted), ..waiting };
            }
        } else if self.offers.askers() < (bounds.half_bytes() / OFFER_BYTES).max(MIN_OFFERS) {
            self.offers.join(now, session, bytes, waiting);
        } else {
            let tries = self.offers.iter_mut().map(|it| (it.offer.first_tried, it.offer.tag.session));
            let Some((_, newest)) = tries.max().filter(|(tried, _)| *tried > waiting.offer.first_tried)
            else {
                return Some(waiting.offer);
            };
            self.offers.join(now, session, bytes, waiting);
            return self.offers.take_only(newest).map(|displaced| displaced.offer);
        }
        None
    }

    /// After a grant has lapsed unused, finds the offers whose clients may be gone too. Returns their askers, who must offer again.
    pub(crate) fn revalidate_offers(&mut self, now: Time, bounds: InboxBounds) -> Vec<A> {
        if !std::mem::take(&mut self.is_starved) {
            return Vec::new();
        }
        let trust = |answers: u32| bounds.grant_lifetime * (1 << answers.min(MAX_TRUST_DOUBLINGS));
        self.doubt_offers_if(now, |it| now - it.since >= trust(it.answers))
    }

    /// Returns the askers of all offers, who must offer again.
    pub(crate) fn doubt_offers(&mut self, now: Time) -> Vec<A> {
        self.doubt_offers_if(now, |_| true)
    }

    fn doubt_offers_if(&mut self, now: Time, is_old: impl Fn(&WaitingOffer<A>) -> bool) -> Vec<A> {
        let old = self.offers.iter_mut().filter(|it| !it.is_doubted && is_old(it));
        old.map(|waiting| {
            (waiting.since, waiting.is_doubted) = (now, true);
            waiting.offer.asker
        })
        .collect()
    }

    pub(crate) fn doubted(&mut self) -> impl Iterator<Item = SessionId> {
        self.offers.iter_mut().filter(|it| it.is_doubted).map(|it| it.offer.tag.session)
    }

    /// The next offer that there is room for. One that is doubted has as long to be made again as a grant has to be used.
    pub(crate) fn grant(&mut self, now: Time, bounds: InboxBounds, reserve: &Reserve) -> Option<Offer<A>> {
        while self.offers.next().is_some_and(|it| it.is_doubted && now - it.since >= bounds.grant_lifetime) {
            self.offers.pop();
        }
        self.keep_room(now, self.offers.next()?.offer.tag.session, bounds, reserve)?;
        self.offers.pop().map(|waiting| waiting.offer)
    }

    /// The session's offer, if there is room for it. Its client's turn has come at another shard.
    pub(crate) fn grant_to(
        &mut self,
        now: Time,
        session: SessionId,
        bounds: InboxBounds,
        reserve: &Reserve,
    ) -> Option<Offer<A>> {
        self.keep_room(now, session, bounds, reserve)?;
        self.offers.pop_only(session).map(|waiting| waiting.offer)
    }

    fn keep_room(
        &mut self,
        now: Time,
        session: SessionId,
        bounds: InboxBounds,
        reserve: &Reserve,
    ) -> Option<()> {
        let has_room = self.granted_bytes < bounds.half_bytes();
        let bytes = self.offers.last_of(session).filter(|it| !it.is_doubted && has_room)?.offer.bytes;
        let promise = reserve.promise(bytes, bounds.half_bytes())?;
        self.granted_bytes += bytes;
        let grant = Grant { bytes, made: now, until: now + bounds.grant_lifetime, promise };
        assert!(self.grants.insert(session, grant).is_none(), "an offer ends its session's earlier grant");
        self.lapsed.remove(&session);
        Some(())
    }

    pub(crate) fn has_grants(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Of a shard that saves `saved_bytes` in a period. `None` if it has neither those nor offers.
    pub(crate) fn commitments(&self, saved_bytes: usize) -> Option<Commitments> {
        let awaited_bytes: usize = self.grants.values().map(|it| it.bytes).sum();
        let waiting_bytes = (self.granted_bytes - awaited_bytes).min(saved_bytes * COUNTED_PERIODS);
        let commitments =
            Commitments { awaited_bytes, clients: self.grants.len(), waiting_bytes, saved_bytes };
        (self.granted_bytes > 0 || self.offers.askers() > 0).then_some(commitments)
    }

    pub(crate) fn granted_clients(&self) -> usize {
        self.grants.len()
    }

    /// The request that is next for the log.
    pub(crate) fn pop(&mut self) -> Option<(R, Loan)> {
        let Waiting { request, bytes, was_granted, loan } = self.requests.pop()?;
        *if was_granted { &mut self.granted_bytes } else { &mut self.unasked_bytes } -= bytes;
        Some((request, loan))
    }

    /// Only a session that is known to exist counts, so their bound is this set's too.
    pub(crate) fn count_pusher(&mut self, session: SessionId) {
        self.pushers.insert(session.index);
    }

    /// For a session whose last push had `push_bytes`: its share of twice the log's room, which keeps the log busy, or else
    /// two such pushes. But all the shares together must fit, and each must even if it arrives at once. Only a few
    /// small pushes are always allowed, while the log takes what has arrived.
    pub(crate) fn standing_grant(&self, push_bytes: usize, log_bytes: usize, bounds: InboxBounds) -> u64 {
        let waiting = self.requests.askers() + self.offers.askers() + self.grants.len();
        let sessions = waiting.max(self.pushers.len()).max(self.earlier_pushers).max(1);
        let wanted_bytes = (2 * log_bytes / sessions).max(2 * push_bytes);
        // Behind a backlog, the log has no room for what is sent now.
        let has_backlog =
            self.offers.askers() > 0 || self.granted_bytes + self.unasked_bytes > bounds.half_bytes() / 2;
        let free_bytes = if has_backlog { 0 } else { log_bytes };
        let share_bytes = wanted_bytes.min((free_bytes + bounds.half_bytes() / 2) / sessions);
        let pair_bytes = (2 * push_bytes).min(MAX_PAIR_BYTES / bounds.sharers).max(MIN_CREDIT_BYTES);
        let least_bytes = if self.requests.bytes() > bounds.half_bytes() / 2 { 0 } else { pair_bytes };
        share_bytes.max(least_bytes.min(bounds.half_bytes() / 8)).min(bounds.half_bytes()) as u64
    }

    /// Slows the aging of grants for a `span` in which the node had no time to spare.
    pub(crate) fn excuse(&mut self, span: Duration) {
        self.excuse_since(Time::default(), span);
    }

    /// As [`Self::excuse`], but only if granted pushes keep arriving. The others are then most likely on the same narrow link.
    pub(crate) fn excuse_if_receiving(&mut self, now: Time, span: Duration, bounds: InboxBounds) {
        if let Some((_, newest)) = self.last_use.filter(|(at, _)| now - *at < bounds.grant_lifetime) {
            let since_start = (newest - Time::default()).saturating_sub(bounds.grant_lifetime);
            self.excuse_since(Time::default() + since_start, span);
        }
    }

    fn excuse_since(&mut self, made: Time, span: Duration) {
        let excused = span - span / EXCUSED_SLOWDOWN;
        self.grants.values_mut().filter(|it| it.made >= made).for_each(|it| it.until = it.until + excused);
    }

    /// A push that comes after its grant has lapsed counts as unasked.
    pub(crate) fn tick(&mut self, now: Time, period: Duration) {
        if now - self.period_began >= period {
            (self.period_began, self.earlier_pushers) = (now, std::mem::take(&mut self.pushers).len());
        }
        self.offers.promote(now, OVERDUE_AFTER);
        let kept_bytes: usize = self.grants.values().map(|grant| grant.bytes).sum();
        let mut lapsed_bytes = 0;
        self.lapsed.retain(|_, made| now - *made < OVERDUE_AFTER);
        for (session, grant) in self.grants.extract_if(.., |_, grant| now >= grant.until) {
            self.lapsed.insert(session, grant.made);
            lapsed_bytes += grant.bytes;
        }
        self.is_starved = lapsed_bytes > 0 && kept_bytes == self.granted_bytes && now >= self.trusts_until;
        self.granted_bytes -= lapsed_bytes;
    }

    /// Whether the session has an offer or a request in line, or room kept for it.
    pub(crate) fn is_waiting(&self, session: SessionId) -> bool {
        self.offers.has(session) || self.grants.contains_key(&session) || self.requests.has(Some(session))
    }

    pub(crate) fn has_requests(&self) -> bool {
        self.requests.next().is_some()
    }

    /// The size of the requests that wait.
    pub(crate) fn bytes(&self) -> usize {
        self.requests.bytes()
    }

    pub(crate) fn offered_bytes(&self) -> usize {
        self.offers.bytes()
    }

    /// When the request or offer arrived that has waited longest.
    pub(crate) fn oldest(&self) -> Option<Time> {
        self.requests.oldest().into_iter().chain(self.offers.oldest()).min()
    }

    pub(crate) fn oldest_offer(&self) -> Option<Time> {
        self.offers.oldest()
    }

    /// The offers and requests that still wait.
    pub(crate) fn close(mut self) -> (Vec<A>, Vec<R>) {
        let askers = self.offers.iter_mut().filter(|it| !it.is_doubted).map(|it| it.offer.asker).collect();
        (askers, std::iter::from_fn(|| self.pop()).map(|(request, _)| request).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUNDS: InboxBounds =
        InboxBounds { bytes: 64 << 20, grant_lifetime: Duration::from_millis(500), sharers: 1 };
    const PUSH_BYTES: usize = 240_000;

    fn session(index: u64) -> SessionId {
        SessionId { index, key: 0 }
    }

    fn offer(inbox: &mut Inbox<u64, u64>, asker: u64, bytes: usize) {
        offer_at(inbox, Time::default(), asker, bytes);
    }

    fn offer_at(inbox: &mut Inbox<u64, u64>, now: Time, asker: u64, bytes: usize) {
        let tag = PushTag { session: session(asker), sequence: 0, answered_below: 0 };
        assert!(inbox.offer(now, Offer { asker, tag, bytes, first_tried: now }, BOUNDS).is_none());
    }

    #[test]
    fn three_thousand_clients_take_turns_within_the_bound_and_a_small_push_passes_them() {
        let (mut inbox, reserve, now) = (Inbox::default(), Reserve::new(0), Time::default());
        (0..3000).for_each(|client| offer(&mut inbox, client, PUSH_BYTES));
        let mut served = vec![0; 3000];
        for _ in 0..9000 {
            while let Some(Offer { asker, .. }) = inbox.grant(now, BOUNDS, &reserve) {
                assert!(inbox.take_in(now, (Some(session(asker)), PUSH_BYTES, asker), BOUNDS, &reserve));
            }
            assert!(inbox.bytes() <= BOUNDS.bytes / 2 + PUSH_BYTES);
            assert!(inbox.standing_grant(PUSH_BYTES, 1 << 20, BOUNDS) < PUSH_BYTES as u64);
            let (client, _) = inbox.pop().unwrap();
            served[client as usize] += 1;
            offer(&mut inbox, client, PUSH_BYTES);
            // Asking more often gains nothing.
            offer(&mut inbox, 0, PUSH_BYTES);
        }
        assert!(served.iter().all(|pushes| (2..=4).contains(pushes)), "{served:?}");

        assert!(inbox.take_in(now, (Some(session(5000)), 1000, 5000), BOUNDS, &reserve));
        assert_eq!(inbox.pop().unwrap().0, 5000);
    }

    #[test]
    fn a_full_line_turns_away_whoever_has_tried_for_the_shortest_time() {
        let (mut inbox, bounds) = (Inbox::<u64, ()>::default(), InboxBounds { bytes: 1, ..BOUNDS });
        let (at, places) = (|s| Time::default() + Duration::from_secs(s), MIN_OFFERS as u64);
        let mut turned_away = |asker, tried_s| {
            let tag = PushTag { session: session(asker), sequence: 0, answered_below: 0 };
            let offer = Offer { asker, tag, bytes: PUSH_BYTES, first_tried: at(tried_s) };
            inbox.offer(at(99), offer, bounds).map(|offer| offer.asker)
        };
        assert!((0..places).all(|asker| turned_away(asker, 10 + asker).is_none()));
        assert_eq!([turned_away(100, 99), turned_away(101, 5)], [Some(100), Some(places - 1)]);
        assert!(inbox.is_waiting(session(101)) && inbox.offers.askers() == MIN_OFFERS);
    }

    #[test]
    fn room_is_kept_for_a_granted_push_until_the_grant_lapses() {
        let (mut inbox, reserve, now) = (Inbox::default(), Reserve::new(usize::MAX), Time::default());
        (0..3).for_each(|client| offer(&mut inbox, client, 20 << 20));
        assert_eq!([(); 3].map(|()| inbox.grant(now, BOUNDS, &reserve).is_some()), [true, true, false]);
        let mut arrives = |client| inbox.take_in(now, (Some(session(client)), 20 << 20, 0), BOUNDS, &reserve);
        assert_eq!([7, 8, 9, 0].map(&mut arrives), [true, true, false, true]);
        inbox.tick(now + BOUNDS.grant_lifetime, Duration::ZERO);
        assert_eq!(inbox.grant(now, BOUNDS, &reserve).map(|offer| offer.asker), Some(2));
    }

    #[test]
    fn a_push_that_has_outlasted_its_grant_goes_before_one_of_any_shard_that_has_not_arrived() {
        const BYTES: usize = 40 << 20;
        let ([mut late, mut other], reserve) = ([(); 2].map(|()| Inbox::default()), Reserve::new(BYTES));
        let now = Time::default() + BOUNDS.grant_lifetime;
        [&mut late, &mut other].into_iter().for_each(|inbox| offer(inbox, 0, BYTES));
        assert!(late.grant(Time::default(), BOUNDS, &reserve).is_some());
        assert!(other.grant(now, BOUNDS, &reserve).is_none());
        late.tick(now, Duration::ZERO);
        assert!(other.grant(now, BOUNDS, &reserve).is_some());

        let arrives =
            |inbox: &mut Inbox<u64, u64>| inbox.take_in(now, (Some(session(0)), BYTES, 0), BOUNDS, &reserve);
        assert_eq!([&mut late, &mut other].map(arrives), [true, false], "the reserve holds one");
        offer(&mut other, 0, BYTES);
        assert!(other.grant(now, BOUNDS, &reserve).is_none());
        drop(late.pop());
        assert!(other.grant(now, BOUNDS, &reserve).is_some() && arrives(&mut other));
        assert_eq!(other.granted_bytes, BYTES);
    }

    #[test]
    fn after_a_lapse_only_those_who_offer_again_get_room_and_in_their_old_order() {
        let (mut inbox, reserve) = (Inbox::default(), Reserve::new(usize::MAX));
        let at = |lifetimes| Time::default() + BOUNDS.grant_lifetime * lifetimes;
        let granted = |inbox: &mut Inbox<u64, u64>, now| {
            Vec::from_iter(std::iter::from_fn(|| inbox.grant(now, BOUNDS, &reserve)).map(|offer| offer.asker))
        };
        (0..1000).for_each(|client| offer(&mut inbox, client, 20 << 20));
        assert_eq!(granted(&mut inbox, at(0)), [0, 1]);
        inbox.tick(at(1), Duration::ZERO);
        assert_eq!(inbox.revalidate_offers(at(1), BOUNDS), Vec::from_iter(2..1000));
        [800, 400].into_iter().for_each(|client| offer(&mut inbox, client, 20 << 20));
        assert_eq!((granted(&mut inbox, at(1)), granted(&mut inbox, at(2))), (vec![], vec![400, 800]));
        assert_eq!(inbox.oldest(), None);
    }

    #[test]
    fn one_grant_covers_several_pushes_and_no_more() {
        let (mut inbox, reserve, now) = (Inbox::default(), Reserve::new(usize::MAX), Time::default());
        offer(&mut inbox, 0, 3000);
        assert!(inbox.grant(now, BOUNDS, &reserve).is_some());
        let mut arrives =
            |client, bytes| inbox.take_in(now, (Some(session(client)), bytes, 0), BOUNDS, &reserve);
        assert!(arrives(1, BOUNDS.bytes), "it leaves no room for unasked pushes");
        assert_eq!([1000, 1000, 900, 300].map(|bytes| arrives(0, bytes)), [true, true, true, false]);
        while inbox.pop().is_some() {}
        assert_eq!((inbox.granted_bytes, inbox.unasked_bytes), (0, 0));
    }

    #[test]
    fn those_who_keep_answering_are_asked_ever_more_rarely() {
        let (mut inbox, reserve, mut now) = (Inbox::default(), Reserve::new(usize::MAX), Time::default());
        (0..100).for_each(|client| offer(&mut inbox, client, 40 << 20));
        let asked = (1..20).filter(|_| {
            assert!(inbox.grant(now, BOUNDS, &reserve).is_some());
            now = now + BOUNDS.grant_lifetime;
            inbox.tick(now, Duration::ZERO);
            let askers = inbox.revalidate_offers(now, BOUNDS);
            askers.iter().for_each(|client| offer_at(&mut inbox, now, *client, 40 << 20));
            !askers.is_empty()
        });
        assert_eq!(Vec::from_iter(asked), [1, 3, 7, 15]);
    }

    #[test]
    fn a_lapse_beside_granted_pushes_that_wait_costs_no_questions() {
        let (mut inbox, reserve, now) = (Inbox::default(), Reserve::new(usize::MAX), Time::default());
        (0..10).for_each(|client| offer(&mut inbox, client, 20 << 20));
        while inbox.grant(now, BOUNDS, &reserve).is_some() {}
        assert!(inbox.take_in(now, (Some(session(1)), 20 << 20, 1), BOUNDS, &reserve));
        inbox.tick(now + BOUNDS.grant_lifetime, Duration::ZERO);
        assert!(inbox.revalidate_offers(now + BOUNDS.grant_lifetime, BOUNDS).is_empty());
    }

    #[test]
    fn small_pushes_need_no_offers_among_thousands_until_they_pile_up() {
        let (mut inbox, reserve) = (Inbox::default(), Reserve::new(usize::MAX));
        (0..30_000).for_each(|client| offer(&mut inbox, client, 1000));
        assert_eq!(inbox.standing_grant(1000, 1 << 20, BOUNDS), MIN_CREDIT_BYTES as u64);
        assert_eq!(inbox.standing_grant(6000, 1 << 20, BOUNDS), 12_000);
        assert_eq!(inbox.standing_grant(PUSH_BYTES, 1 << 20, BOUNDS), MAX_PAIR_BYTES as u64);
        assert!(inbox.take_in(Time::default(), (None, BOUNDS.bytes / 2, 0), BOUNDS, &reserve));
        assert!(inbox.standing_grant(1000, 1 << 20, BOUNDS) < 1000);
        assert!(inbox.standing_grant(6000, 1 << 20, BOUNDS) < 1000);
    }

    #[test]
    fn a_few_clients_need_not_ask() {
        let inbox = Inbox::<(), ()>::default();
        assert_eq!(inbox.standing_grant(PUSH_BYTES, 1 << 20, BOUNDS), 2 << 20);
        assert_eq!(inbox.standing_grant(4 << 20, 1 << 20, BOUNDS), 8 << 20);
    }
}
