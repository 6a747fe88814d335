//! The metrics that have a label: one series for each peer, venue or kind of failure.
//!
//! Every label is from the charter or from this program, so nobody can make the number of series grow.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prometheus_client::encoding::{EncodeLabelValue, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use tidewater_transport::Traffic;
use tidewater_types::{Charter, Member, ValidatorId};
use tidewater_validator::{PeerStatus, Status};

/// What one venue has done since this validator started.
#[derive(Default)]
pub(super) struct VenueTotals {
    pub transactions: AtomicU64,
    pub trades: AtomicU64,
    pub trades_failed: AtomicU64,
    pub batches: AtomicU64,
    pub batches_refused: AtomicU64,
}

/// One metric's series, in the order of their labels.
#[derive(Debug)]
struct Labelled<L, M> {
    label: &'static str,
    series: Vec<(L, M)>,
}

impl<L: EncodeLabelValue + Copy, M: EncodeMetric + TypedMetric> EncodeMetric for Labelled<L, M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.series.iter().try_for_each(|(value, metric)| {
            metric.encode(encoder.encode_family(&[(self.label, *value)])?)
        })
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

/// `traffic` is by validator.
pub(super) fn register_peers(registry: &mut Registry, status: &Status, traffic: &[Traffic]) {
    let others = || status.peers.iter().filter(|peer| peer.validator != status.validator);
    let peers = || others().map(|peer| peer.validator.0.index());
    let mut gauge = |name, help, value: fn(&PeerStatus) -> u64| {
        let series = peers().zip(others().map(|peer| ConstGauge::new(value(peer) as i64)));
        registry.register(name, help, Labelled { label: "peer", series: series.collect() });
    };
    gauge("peer_connected", "1 while it has a link", |peer| peer.connected.into());
    gauge("peer_round", "Round of its latest vertex", |peer| peer.round.0);
    gauge("peer_accused", "1 while it has let this one down", |peer| peer.accused.into());
    gauge("peer_suspect", "1 while it is left uncited", |peer| peer.suspect.into());
    gauge("peer_strikes", "How often it has been replaced as a leader", |peer| peer.strikes.into());
    gauge("peer_convicted", "1 once it is proved to lie", |peer| peer.equivocated.into());
    let is_awaited = |peer: &PeerStatus| status.awaited_peers.contains(peer.validator);
    let awaited = peers().zip(others().map(|peer| ConstGauge::new(i64::from(is_awaited(peer)))));
    let awaited = Labelled { label: "peer", series: awaited.collect() };
    registry.register("peer_awaited", "1 while this validator's start waits for it", awaited);
    let sizes = peers().map(|peer| (peer, ConstGauge::new(traffic[peer].packet_bytes as i64)));
    let sizes = Labelled { label: "peer", series: sizes.collect() };
    registry.register("peer_packet_bytes", "The largest packet that is sent to it", sizes);

    let mut counter = |name, help, value: fn(&Traffic) -> u64| {
        let series = peers().map(|peer| (peer, ConstCounter::new(value(&traffic[peer]))));
        registry.register(name, help, Labelled { label: "peer", series: series.collect() });
    };
    counter("peer_sent_bytes", "Bytes sent to it", |link| link.sent_bytes);
    counter("peer_lost_bytes", "Bytes sent to it and lost on the way", |link| link.lost_bytes);
    counter("peer_received_bytes", "Bytes received from it", |link| link.received_bytes);
    counter("peer_links_lost", "Links to it that ended", |link| link.links_lost);
}

pub(super) fn register_attendance(
    registry: &mut Registry,
    status: &Status,
    percentages: &BTreeMap<ValidatorId, u8>,
) {
    let others = percentages.iter().filter(|(peer, _)| **peer != status.validator.0);
    let series = others.map(|(peer, &it)| (peer.index(), ConstGauge::new(f64::from(it) / 100.0)));
    let help = "Share of the last minute in which it was seen to propose";
    registry.register(
        "peer_attendance",
        help,
        Labelled { label: "peer", series: series.collect() },
    );
}

/// These are joined to the other series by number, as `* on (peer) group_left (name)`.
pub(super) fn register_names(registry: &mut Registry, charter: &Charter) {
    let mut register = |label: &'static str, members: Vec<(usize, &Member)>| {
        let family = Family::<[(&str, String); 2], Gauge>::default();
        for (number, member) in members {
            let name = member.name.clone();
            family.get_or_create(&[(label, number.to_string()), ("name", name)]).set(1);
        }
        registry.register(format!("{label}_name"), "Always 1, with its name as a label", family);
    };
    register("peer", charter.validators.iter().map(|(id, member)| (id.index(), member)).collect());
    register("venue", charter.venues.iter().enumerate().collect());
}

pub(super) fn register_failures(registry: &mut Registry, counts: &BTreeMap<&'static str, u64>) {
    let series = counts.iter().map(|(&name, &count)| (name, ConstCounter::new(count))).collect();
    registry.register("failures", "Failed trades", Labelled { label: "outcome", series });
}

pub(super) fn register_venues(registry: &mut Registry, venues: &[VenueTotals]) {
    let mut counter = |name, help, value: fn(&VenueTotals) -> &AtomicU64| {
        let counts = venues.iter().map(|totals| ConstCounter::new(value(totals).load(Relaxed)));
        let series = counts.enumerate().collect();
        registry.register(name, help, Labelled { label: "venue", series });
    };
    counter("venue_transactions", "Its transactions certified", |venue| &venue.transactions);
    counter("venue_trades", "The same, with each trade of a net as one", |venue| &venue.trades);
    counter("venue_trades_failed", "Those that failed", |venue| &venue.trades_failed);
    counter("venue_batches", "Its batches certified", |venue| &venue.batches);
    counter("venue_batches_refused", "Those told to retry later", |venue| &venue.batches_refused);
}
