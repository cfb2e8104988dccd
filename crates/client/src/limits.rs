use std::time::Duration;

use embedps_protocol::CROWD_CLIENTS;

/// Every bound and period of a client. None of them bears on safety, so the simulator may shrink them all.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The shortest pause before trying again. It doubles with each failure.
    pub min_backoff: Duration,
    /// The longest such pause among few clients, and so roughly how long a recovery goes unnoticed.
    pub max_backoff: Duration,
    /// How long to wait for an answer from a responsive node before taking it for lost.
    pub resend: Duration,
    /// A node that leaves a probe unanswered for this long is steered round.
    pub silence: Duration,
    /// All the clients of a node together probe it at most once in this time.
    pub probe_spacing: Duration,
    /// [`CROWD_CLIENTS`], unless a test says otherwise.
    pub crowd_clients: u32,
    /// An answer within this time earns retries back. With a laxer measure, clients fill their link's queue until it
    /// drops packets, and connections with them.
    pub prompt: Duration,
    /// A shard that fails for this long is unavailable. It must outlast an election.
    pub outage: Duration,
    /// The shortest time between two requests for the map.
    pub map_period: Duration,

    /// No pull is sent to a second replica sooner than this.
    pub min_hedge: Duration,
    /// The hedges that each pull earns.
    pub hedge_share: f64,
    /// The hedges that can be saved up.
    pub hedge_burst: f64,

    /// When a shard's oldest push has waited this long, the other replicas are asked who leads.
    pub push_late: Duration,
    /// From this many replica sets on, even a lone push goes through the entry nodes...
    pub relay_sets: usize,
    /// ...with up to this much for each leader. With fewer sets it is a quarter of this.
    pub max_relayed_bytes: usize,
    /// A push that an entry node has had for this long is sent directly, as are later ones until they are quicker.
    /// With fewer sets it is a fifth of this.
    pub relay_patience: Duration,
    /// What may be sent to a leader unasked before it has said how much. Thousands of workers may begin at once.
    pub first_credit_bytes: usize,
    /// A standing grant expires when the leader has answered nothing for this long...
    pub credit_lifetime: Duration,
    /// ...but all the clients of a node together keep this much for each shard.
    pub idle_credit_bytes: usize,
    /// For each shard: pushes sent and not yet answered.
    pub in_flight_bytes: usize,
    /// A shard's window is full for a table's gradients once it holds this many pushes of them.
    pub max_unacknowledged: usize,
    /// While a shard stays overloaded, its window keeps only the pushes that it can save within this time.
    pub push_target: Duration,
    /// A shard's window is also full at this size.
    pub window_bytes: usize,
    /// When all windows together hold this, only empty ones admit a push.
    pub total_window_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            min_backoff: Duration::from_millis(10),
            max_backoff: Duration::from_millis(200),
            resend: Duration::from_secs(1),
            silence: Duration::from_millis(30),
            probe_spacing: Duration::from_millis(2),
            crowd_clients: CROWD_CLIENTS,
            prompt: Duration::from_millis(200),
            outage: Duration::from_secs(2),
            map_period: Duration::from_millis(250),
            min_hedge: Duration::from_millis(8),
            hedge_share: 0.045,
            hedge_burst: 16.0,
            push_late: Duration::from_millis(150),
            relay_sets: 16,
            max_relayed_bytes: 128 << 10,
            relay_patience: Duration::from_millis(500),
            first_credit_bytes: 16 << 10,
            credit_lifetime: Duration::from_secs(1),
            idle_credit_bytes: 48 << 20,
            in_flight_bytes: 16 << 20,
            max_unacknowledged: 16,
            push_target: Duration::from_secs(2),
            window_bytes: 256 << 20,
            total_window_bytes: 2 << 30,
        }
    }
}
