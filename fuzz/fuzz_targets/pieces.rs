//! A real data plane of coded parcels, with lying peers and a hostile venue that can sign.
//!
//! Each part of the input is one step. The plane may never panic, acknowledge a stripe that it has
//! not logged, or refuse its own log or ordering state.

#![no_main]

use std::time::Duration;

use tidewater_fuzz::world::{VENUE, WORLD, key};
use tidewater_fuzz::{bounded, decode, parts};
use tidewater_parcels::{
    Ack, Acks, Config, Message, Order, Output, Piece, Plane, Source, Stripe, Vote,
};
use tidewater_types::{Height, Round, Time, ValidatorId, Wire};

const MAX_STEPS: usize = 64;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chain, id) = (WORLD.chain.clone(), ValidatorId(0));
    let everyone = Vec::from_iter(chain.committee().members());
    let config = Config { chain, id, uplink_bytes_per_s: 125_000_000, unpacked_bytes: 0 };
    let mut plane = Plane::new(config.clone(), Order::default(), Vec::new());
    let (mut log, mut logged, mut votes) = (Vec::new(), Vec::new(), Vec::new());
    for ((tag, bytes), step) in parts(input).into_iter().take(MAX_STEPS).zip(1..) {
        let (now, round) = (Duration::from_millis(100 * step), Round(4 * step));
        let (peer, mut acknowledged) = (everyone[1 + usize::from(tag / 8) % 3], Acks::default());
        match tag % 8 {
            0 => {
                decode::<Message>(&bytes);
                plane.receive(peer, &bytes, now);
            }
            1 => {
                decode::<Piece>(&bytes);
                _ = plane.carry(VENUE, &bytes);
            }
            2 => {
                let Some(stripe) = decode::<Stripe>(&bytes) else { continue };
                let pieces = Piece::deal(&stripe, &everyone, &config.chain, &key(VENUE.0));
                _ = plane.carry(VENUE, &pieces[0].encode());
                let piece = pieces[peer.index()].clone();
                plane.receive(peer, &Message::Piece(piece.into()).encode(), now);
                let mut own = stripe;
                own.label.head.source = Source::Relay(peer);
                plane.receive(
                    peer,
                    &Message::Piece(Piece::relayed(&own, peer).into()).encode(),
                    now,
                );
            }
            3 => {
                decode::<Acks>(&bytes);
                votes.push(Vote { author: peer, is_timely: tag < 128, acks: Acks::read(&bytes) });
            }
            4 => {
                acknowledged = Acks::read(&plane.acknowledge(round, now));
                votes.push(Vote { author: id, is_timely: true, acks: acknowledged.clone() });
            }
            5 => {
                plane.decide(Height(step), round, &std::mem::take(&mut votes));
                assert_eq!(Order::decode(&plane.order().encode()).as_ref(), Ok(plane.order()));
                if plane.unpack(Height(step), now).is_some() {
                    plane.executed(now);
                    plane.certified(Height(step), Time::default(), []);
                }
            }
            6 => plane = Plane::new(config.clone(), plane.order().clone(), log.clone()),
            // An ordering state is decoded only under a certified header, like a program's own file.
            _ => {
                let order = bounded(&bytes, || Order::decode(&bytes));
                assert!(order.is_err() || order.unwrap().encode() == bytes);
            }
        }
        plane.step(false, now);
        for output in plane.outputs() {
            match output {
                Output::Broadcast(bytes) | Output::Ask(_, bytes) | Output::Answer(_, bytes) => {
                    assert!(Message::decode(&bytes).is_ok());
                }
                Output::Log { until, prefix, batches } => {
                    let mut record = prefix.to_vec();
                    batches.iter().for_each(|batch| batch.put(&mut record));
                    logged.push(Stripe::decode(&record.clone().into()).unwrap().label.id());
                    log.push((until, record.into()));
                }
                Output::Behind(_) | Output::Release { .. } | Output::Misbehaved(..) => {}
            }
        }
        assert!(
            acknowledged.ranges.into_iter().flat_map(Ack::stripes).all(|it| logged.contains(&it))
        );
    }
});
