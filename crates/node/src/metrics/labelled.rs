//! The metrics that have a label: one series for each peer, or for each venue.
//!
//! Every label is a number from the genesis, so nobody can make the number of series grow.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use tidewater_transport::Traffic;
use tidewater_validator::{PeerStatus, Status};

/// What one venue has done since this validator started.
#[derive(Default)]
pub(super) struct VenueTotals {
    pub transactions: AtomicU64,
    pub batches: AtomicU64,
    pub batches_refused: AtomicU64,
}

/// One metric's series, in the order of their labels.
#[derive(Debug)]
struct Labelled<M> {
    label: &'static str,
    series: Vec<(usize, M)>,
}

impl<M: EncodeMetric + TypedMetric> EncodeMetric for Labelled<M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.series.iter().try_for_each(|(number, metric)| {
            metric.encode(encoder.encode_family(&[(self.label, *number)])?)
        })
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

/// `traffic` is by validator.
pub(super) fn register_peers(registry: &mut Registry, status: &Status, traffic: &[Traffic]) {
    let others = || status.peers.iter().filter(|peer| peer.validator != status.validator);
    let peers = || others().map(|peer| peer.validator.index());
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

pub(super) fn register_venues(registry: &mut Registry, venues: &[VenueTotals]) {
    let mut counter = |name, help, value: fn(&VenueTotals) -> &AtomicU64| {
        let counts = venues.iter().map(|totals| ConstCounter::new(value(totals).load(Relaxed)));
        let series = counts.enumerate().collect();
        registry.register(name, help, Labelled { label: "venue", series });
    };
    counter("venue_transactions", "Its transactions certified", |venue| &venue.transactions);
    counter("venue_batches", "Its batches certified", |venue| &venue.batches);
    counter("venue_batches_refused", "Those told to retry later", |venue| &venue.batches_refused);
}
