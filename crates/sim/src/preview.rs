//! Playing a plan on a chain that runs parts of the next protocol.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::leaders::lot_input;
use tidewater_ordering::Epoch;
use tidewater_types::{Chain, Digest, Preview, Round, Ticket, ValidatorId, ValidatorSet};
use tidewater_validator::core_params;
use tidewater_workload::Behaviour;

use crate::plan::{Plan, Traitor, pick};
use crate::venues;
use crate::world::World;

pub(super) const NEEDS_CORE: &str =
    "`parcels` needs the next core, and `pipeline` needs both; give --preview core,parcels";

fn winner(chain: &Chain, input: Digest) -> ValidatorId {
    let lot = |id: &_| Ticket::draw(&venues::validator_key(*id), input).lot();
    chain.committee().members().min_by_key(lot).expect("a committee is not empty")
}

impl Plan {
    /// The same network, load and incidents under `preview`. For the next core the seed draws the
    /// liars' behaviours again, and in half the seeds one of them leads the first term.
    pub fn previewing(mut self, preview: Preview) -> Self {
        self.protocol.preview = preview;
        if preview.core {
            self.draw_next_liars();
        }
        self
    }

    fn draw_next_liars(&mut self) {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed ^ (self.size as u64) << 48);
        rng.set_stream(3);
        let Some(from) = self.traitors.values().find_map(|kind| kind.defects_at()) else { return };
        let known = Behaviour::for_the_next_core();
        let mut draw = || match rng.random_range(0..4) {
            0 => Behaviour::Medley,
            _ => pick(rng, &known),
        };
        // Most attacks need numbers, so often all the traitors join in one.
        let (behaviours, all_join) = ([draw(), draw(), draw()], rng.random());
        for kind in self.traitors.values_mut() {
            if all_join {
                *kind = Traitor::Liar(behaviours[0], from);
            } else if let Some(from) = kind.defects_at() {
                *kind = Traitor::Liar(pick(rng, &behaviours), from);
            }
        }
        let leader = self.winner_of(1);
        if rng.random() && !self.traitors.contains_key(&leader) {
            let (_, kind) = self.traitors.pop_first().expect("there is a liar");
            self.traitors.insert(leader, kind);
            self.snubbed.remove(leader);
        }
    }

    /// Who has the lowest ticket for a term of the next core, and so leads it if all take part.
    pub fn winner_of(&self, term: u64) -> ValidatorId {
        let epoch = Epoch { chain: venues::chain(self), first_leader: None, params: core_params() };
        winner(&epoch.chain, epoch.lot_of(term))
    }

    /// Who has the lowest ticket for a round of the default core. No liar knows that beforehand.
    pub fn winner_of_round(&self, round: Round) -> ValidatorId {
        let chain = venues::chain(self);
        winner(&chain, lot_input(&chain, round))
    }

    /// The chain id covers the previews, and seeds the lot. A leader's place and honesty decide more
    /// than a data plane does, so this gives coded parcels the first leader of whole ones.
    pub(super) fn keep_leader_across_planes(&mut self) {
        if self.protocol.preview.parcels {
            let mut whole = self.clone();
            whole.protocol.preview = Preview::CORE;
            let leader = whole.winner_of(1);
            while self.winner_of(1) != leader {
                self.renamings += 1;
            }
        }
    }

    /// Who leads the next core once this plan has been played for so long.
    pub(super) fn leader_at(&self, at: Duration) -> ValidatorId {
        let mut world = World::new(self);
        world.begin_run().and_then(|()| world.run_until(at)).expect("no promise is broken so soon");
        world.leader().filter(|_| !at.is_zero()).unwrap_or_else(|| self.winner_of(1))
    }
}

/// The faulty in order, with the leader put first among them or else left out. Whoever makes way
/// is the first of them, or the first who was not one.
pub(super) fn cast(faulty: ValidatorSet, leader: ValidatorId, is_faulty: bool) -> Vec<ValidatorId> {
    let mut cast = Vec::from_iter(faulty.iter());
    match (cast.iter().position(|id| *id == leader), is_faulty) {
        (Some(at), true) => cast.swap(0, at),
        (None, true) => cast.iter_mut().take(1).for_each(|first| *first = leader),
        (Some(at), false) => {
            cast[at] =
                (0..).map(ValidatorId).find(|id| !faulty.contains(*id)).expect("most are not");
        }
        (None, false) => {}
    }
    cast
}
