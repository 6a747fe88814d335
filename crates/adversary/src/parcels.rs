//! Attacks on the dissemination of batches: parcels that are invalid, withheld, equivocated or sent
//! without end.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Round, ValidatorSet};
use tidewater_validator::thresholds::{CHECKED_TOGETHER, HONEST_COPIES};

use super::stuff::{FREE_COPIES, falls_to, share_of_live};
use super::{Acks, Pen, Plot, Recipe, Stuffing};

/// Writes a vertex in good time, and leaves the carrying to its plot.
fn keep_up(pen: &mut Pen<'_>, round: Round, acks: Acks) -> Option<()> {
    pen.write(Recipe { carries: false, acks, ..pen.timely_draft(round)? });
    Some(())
}

/// `false-parcels`: whenever it is no longer ignored, it sends everyone a parcel that the crew
/// acknowledges and that must not be ordered.
///
/// Some have a venue's live batch with a spoiled signature. A batch's digest leaves that out, so a
/// validator that went by digests would take it for checked, or refuse the true one.
#[derive(Default)]
pub(super) struct False {
    next: Duration,
}

impl False {
    /// How long it waits after the last peer has stopped ignoring it.
    const MARGIN: Duration = Duration::from_millis(200);
    /// With the parcel's own, these are as many as a validator checks before it finds that one is false.
    const SIGNATURES: usize = CHECKED_TOGETHER - 1;
}

impl Plot for False {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        keep_up(pen, round, Acks::Received)?;
        let mut live = pen.take_handed();
        if pen.now() >= self.next {
            self.next = pen.now() + pen.limits().tuning.ignore_for + Self::MARGIN;
            live.extend(pen.take_live());
            let load = match (live.first(), round.0 as usize + pen.rank()) {
                (Some(batch), turn) if turn % 3 == 0 => vec![spoil_signature(batch)],
                (Some(batch), turn) if turn % 3 == 1 => vec![batch.slice(1..)],
                _ => pen.false_batches(Self::SIGNATURES),
            };
            pen.send_parcel(load, pen.peers());
        }
        Some(())
    }
}

fn spoil_signature(batch: &Bytes) -> Bytes {
    let mut spoiled = batch.to_vec();
    spoiled[batch.len() - 32] ^= 1;
    spoiled.into()
}

/// `withhold-parcels`: shows its parcels to the fewest honest validators that will get them ordered,
/// always the same remote ones. Heights run in order, so all wait for those few holders.
///
/// Half the crew makes its parcels scarce, and half makes them common, which no weight prevents. They
/// are copies of live batches, which cost it nothing. At first it serves them well, so as to be the
/// first to be asked, and then it stops.
pub(super) struct Withheld;

impl Withheld {
    const ROUNDS_OF_SERVICE: u64 = 24;
}

impl Plot for Withheld {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        keep_up(pen, round, Acks::Received)?;
        let mut load = pen.take_handed();
        load.extend(share_of_live(pen));
        let (crew, is_scarce) = (pen.pact().crew, pen.rank().is_multiple_of(2));
        let acks = if is_scarce { pen.acks_to_order() } else { pen.committee().quorum() };
        pen.send_parcel(load, crew | pen.remote(acks.saturating_sub(crew.len())));
        Some(())
    }

    fn helps(&self, pen: &Pen<'_>) -> ValidatorSet {
        let serves = pen.view().top() < pen.first_round() + Self::ROUNDS_OF_SERVICE;
        if serves { pen.peers() } else { pen.accomplices() }
    }
}

/// `twin-parcels`: passes what it is handed to the crew and the standbys. Shortly before those give
/// up waiting, four of the crew show it to everyone, in twins of which none can be ordered.
///
/// Its intent is to frame the standbys, whose parcels are then fifth copies and charged as waste.
#[derive(Default)]
pub(super) struct Twinned {
    /// What it has yet to copy, and when.
    copies: VecDeque<(Duration, Vec<Bytes>)>,
}

impl Twinned {
    const COPIED_AFTER: Duration = Duration::from_millis(150);

    fn send_twins(pen: &mut Pen<'_>, batches: &[Bytes]) -> Option<()> {
        let (victims, camp) = (pen.pact().victims.len(), pen.committee().max_faulty().max(1));
        let (slot, filler) = (pen.take_slot()?, pen.replays(Stuffing::Signatures(pen.floor().1)));
        for (number, nearer) in (0..victims).step_by(camp).enumerate() {
            let twin = batches.iter().chain(filler.iter().take(number)).cloned().collect();
            pen.send_parcel_in(slot, twin, pen.nearest(nearer + camp) - pen.nearest(nearer));
        }
        Some(())
    }
}

impl Plot for Twinned {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        keep_up(pen, round, Acks::Nothing)
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let (handed, now) = (pen.take_handed(), pen.now());
        let mut to_copy = pen.take_passed_on();
        to_copy.push(handed.clone());
        to_copy
            .retain(|batches| batches.first().is_some_and(|it| falls_to(pen, it, HONEST_COPIES)));
        self.copies.extend(to_copy.into_iter().map(|batches| (now + Self::COPIED_AFTER, batches)));
        pen.send_parcel(handed, pen.pact().crew | pen.nearest(pen.committee().max_faulty() / 2));
        while let Some((_, batches)) = self.copies.pop_front_if(|(due, _)| *due <= now) {
            Self::send_twins(pen, &batches);
        }
        self.copies.front().map(|(due, _)| *due)
    }
}

/// `endless-parcels`: sends light parcels in bursts, to `f` of the honest only. Their vertices must
/// acknowledge those, and it cites none of them, in the hope that they are too large for anyone to. Half the crew also sends everyone
/// else more replays than they will check.
#[derive(Default)]
pub(super) struct Endless {
    next_heap: Duration,
}

impl Endless {
    /// The weight of replays for each peer in a second. Flat out, it is two full parcels.
    const HEAP_WEIGHT: usize = 96 << 10;
    /// A burst has a parcel for each of these rounds, after which the same batches are free again.
    const ROUNDS_FOR_A_BURST: u64 = 8;
    const WAIT_FOR_THE_SLIM: Duration = Duration::from_millis(200);
}

impl Plot for Endless {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let swollen = pen.remote(pen.committee().max_faulty());
        let draft = Recipe { carries: false, acks: Acks::Nothing, ..pen.timely_draft(round)? };
        let slim = draft.parents - swollen;
        if pen.committee().is_quorum(slim) {
            pen.write(Recipe { parents: slim, ..draft });
        } else {
            (pen.since_quorum(round - 1)? >= Self::WAIT_FOR_THE_SLIM).then(|| pen.write(draft))?;
        }
        pen.take_handed();
        if round.0.is_multiple_of(Self::ROUNDS_FOR_A_BURST) {
            let mut recent = pen.recent();
            recent.retain(|batch| falls_to(pen, batch, FREE_COPIES));
            recent.sort_by_key(Bytes::len);
            for light in recent.into_iter().take(Self::ROUNDS_FOR_A_BURST as usize - 1) {
                pen.send_parcel(vec![light], swollen);
            }
            if pen.rank() % 2 == 1 && pen.now() >= self.next_heap {
                self.next_heap = pen.now() + Duration::from_secs(1) / 2;
                let weight = if pen.is_flat_out() { usize::MAX } else { Self::HEAP_WEIGHT / 2 };
                pen.send_parcel(pen.replays(Stuffing::Bytes(weight)), pen.pact().victims - swollen);
            }
        }
        Some(())
    }
}
