//! Liars whose vertices are valid but make false claims: `false-acks` and `slander`.

use std::time::Duration;

use tidewater_types::Round;

use super::{Acks, Canvass, Pen, Pitch, Plot, Recipe, Word};

/// Acknowledges no real parcel, and as many invented ones as it may. No two are alike, so each
/// takes memory of its own, and every vertex takes several packets.
pub(super) struct FalseAcks;

impl Plot for FalseAcks {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        pen.write(Recipe { acks: Acks::Invented, ..pen.timely_draft(round)? });
        Some(())
    }
}

/// Accuses every honest validator, so that a few honest accusations make a suspect.
///
/// To provoke those it writes at once and answers no fetch: its vertex then overtakes every honest
/// one that has lost a packet.
///
/// An accusation also asks to be sent that author's vertices by whoever they were once fetched from. So it
/// fetches everybody's from everybody, now and then.
///
/// It is one voice short of two other thresholds too. It says that it has convicted every honest validator,
/// and it echoes every vertex, so that one honest validator that is held up puts all on the slow path.
#[derive(Default)]
pub(super) struct Slander(Canvass);

impl Slander {
    const ROUNDS_BETWEEN_FETCHES: u64 = 128;
}

impl Plot for Slander {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let (victims, late) = (pen.pact().victims, pen.peers());
        pen.write(Recipe { accusations: victims, convicts: victims, late, ..pen.draft(round) });
        if round.since(pen.first_round()).is_multiple_of(Self::ROUNDS_BETWEEN_FETCHES) {
            pen.send_fetch(victims);
        }
        Some(())
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let pitch = Pitch { word: Word::Echo, of: pen.peers(), to: pen.pact().victims };
        Some(self.0.speak(pen, &[pitch]))
    }
}
