//! A height's second cap, on what its batches cost beyond their weight.
//!
//! Weight follows from a batch's bytes, so it cannot count the meters and funders that its accounts
//! lead to. Honest carriers charge for those by a [`crate::Tariff`], but liars need not. See
//! `journal/decisions/628-a-height-rations-dear-batches.md`.
//!
//! Invariants, from protocol 13:
//! - The surcharges of the batches that a height orders come to about its weight cap at most. Those
//!   that it releases from waiting have twice that again, since they may have piled up.
//! - Venues share that equally, and a batch with no surcharge is always taken.
//! - A surcharge depends on what the profiles are, and not on how they are stored.

use foldhash::{HashMap, HashSet};
use tidewater_types::protocol::rationing::{
    FREE_PROFILE_BYTES, REACHED_IN_A_NET, REACHED_WEIGHT, SAMPLED_ONE_IN, SMALL_ONE_IN,
    SUSPECT_ONE_IN,
};
use tidewater_types::{AccountId, Batch, Digest, Rules, Time, VenueId, weight_of};

use crate::gathering::is_live;
use crate::{Profiles, State};

/// An account's own list of meters, its actor's meter, its funder, and its keeper's meter on that.
const MOST_REACHED: u64 = 4;

/// Whether a height of these `ordered` batches and this weight `cap` could leave any out. Nearly
/// none is large enough, and so nearly none is priced.
pub fn may_be_rationed(ordered: &[Batch], cap: u64, rules: Rules) -> bool {
    rules.rations_dear_batches() && worst_surcharge(ordered) > cap
}

/// What one height has to share out. By default there is no limit.
#[derive(Default)]
pub struct Ration(Option<Limit>);

struct Limit {
    cap: u64,
    /// Draws the batches that are priced, and the accounts that are looked up.
    salt: u64,
    /// What the batches that have been released from waiting are charged.
    released: u64,
}

impl State {
    /// That of the next height, which has `ordered` these batches and has this weight `cap`.
    pub fn ration(&mut self, ordered: &[Batch], cap: u64, now: Time) -> Ration {
        let applies = self.rules().rations_dear_batches()
            && self.profiles.encoded_bytes() > FREE_PROFILE_BYTES;
        Ration(applies.then(|| {
            // A venue cannot foresee the time, and changes the sample if it changes its accounts.
            let salt = first_bits(Batch::order_digest(ordered)) ^ now.ms.0;
            Limit { cap, salt, released: 0 }
        }))
    }
}

impl Ration {
    /// Whether there is room for a link that has waited. If so, it takes that.
    pub(crate) fn releases(&mut self, link: &[Batch], state: &State) -> bool {
        let Some(limit) = &mut self.0 else { return true };
        if limit.released > limit.cap.saturating_mul(2) {
            return link.iter().all(|batch| surcharge(batch, &state.profiles, limit.salt) == 0);
        }
        // The first are charged the worst, which takes no look at any account.
        limit.released += match worst_surcharge(link) {
            worst if limit.released + worst <= limit.cap => worst,
            _ => limit.estimate(link, state),
        };
        true
    }

    /// Takes out of `ordered`, and gives, the batches for which there is no room.
    pub fn trim(&self, ordered: &mut Vec<Batch>, state: &State, now: Time) -> Vec<Batch> {
        let limit = self.0.as_ref().filter(|it| may_be_rationed(ordered, it.cap, state.rules()));
        let limit = limit.filter(|it| it.estimate(ordered, state) > it.cap / SUSPECT_ONE_IN);
        let Some(&Limit { cap, salt, .. }) = limit else { return Vec::new() };
        // What cannot commit costs nothing, and a liar's copies must not use up a venue's share.
        let (mut seen, mut shares) = (HashSet::default(), HashMap::<VenueId, u64>::default());
        let mut dear = Vec::new();
        for batch in ordered.iter().filter(|it| is_live(it, state, now) && seen.insert(it.digest()))
        {
            let (cost, venue) = (surcharge(batch, &state.profiles, salt), batch.terms().venue);
            if cost > 0 {
                let share = shares.entry(venue).or_default();
                // Small batches go first. Large ones go by lot, so that none is kept out for good.
                let turn = *share + cost.min(cap / SMALL_ONE_IN);
                dear.push((turn, mix(salt, venue.0.into()), cost, batch.digest()));
                *share += cost;
            }
        }
        dear.sort_unstable();
        let mut room = Some(cap);
        let unfit = dear.into_iter().skip_while(|&(_, _, cost, _)| {
            let before = room;
            room = room.and_then(|room| room.checked_sub(cost));
            before.is_some()
        });
        let unfit = HashSet::from_iter(unfit.map(|(.., digest)| digest));
        ordered.extract_if(.., |batch| unfit.contains(&batch.digest())).collect()
    }
}

impl Limit {
    /// The surcharges of `batches`, by a sample of them. Pricing a batch may mean decoding it once
    /// more, which would add a third to what an ordinary one costs.
    ///
    /// The chance that one is drawn rises with its worst surcharge, so that two are expected among
    /// any that could fill the cap.
    fn estimate(&self, batches: &[Batch], state: &State) -> u64 {
        let half = self.cap / 2;
        let share = |batch: &Batch| {
            let chance = worst_surcharge(std::slice::from_ref(batch)).min(half);
            let draw = mix(self.salt ^ first_bits(batch.digest()), 0);
            let is_drawn = (u128::from(draw) * u128::from(half)) >> 32 < chance.into();
            is_drawn.then(|| surcharge(batch, &state.profiles, self.salt) * half / chance)
        };
        batches.iter().filter_map(share).sum()
    }
}

fn worst_surcharge(batches: &[Batch]) -> u64 {
    let accounts = |batch: &Batch| (batch.posting_count() + 2 * batch.count()) as u64;
    batches.iter().map(|batch| MOST_REACHED * reached_weight(batch) * accounts(batch)).sum()
}

/// An estimate for the different things that a batch reaches through its accounts, less its weight,
/// which so covers any ordinary batch. Accounts are drawn by their numbers, so one that is named many times counts once.
fn surcharge(batch: &Batch, profiles: &Profiles, salt: u64) -> u64 {
    let mut reached = HashSet::default();
    batch.read_unpacked(|unpacked| {
        let mut drawn = Vec::new();
        for transaction in unpacked.transactions() {
            transaction.for_each_account(|account| {
                if mix(salt, account.0).is_multiple_of(SAMPLED_ONE_IN) {
                    profiles.prefetch(account);
                    drawn.push(account);
                }
            });
        }
        let mut reach = |number: Option<AccountId>| reached.extend(number);
        for (account, profile) in drawn.into_iter().filter_map(|it| Some((it, profiles.get(it)?))) {
            reach(profile.metering.as_ref().map(|_| account));
            reach(unpacked.signers().iter().find_map(|venue| profile.meter(venue)));
            reach(profile.funder);
            reach(profile.funder.and_then(|funder| profiles.get(funder)?.meter(profile.venue)));
        }
    });
    let charge = reached_weight(batch) * SAMPLED_ONE_IN * reached.len() as u64;
    charge.saturating_sub(weight_of(batch) as u64)
}

fn reached_weight(batch: &Batch) -> u64 {
    if batch.is_net() { REACHED_IN_A_NET } else { REACHED_WEIGHT }
}

fn first_bits(Digest(bytes): Digest) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a digest is longer"))
}

/// 32 bits.
fn mix(salt: u64, number: u32) -> u64 {
    let stir = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    stir(stir(salt ^ u64::from(number))) >> 32
}
