//! Early batches: those whose `after` is unused when they are ordered.
//!
//! A **link** of a chain is one batch, or a whole net in slices. An early one waits for up to
//! [`EARLY_HEIGHTS`], and is listed straight after the batch that uses its `after`.
//!
//! Invariants:
//! - A link is listed again only once its `after` is used, or by a checkpoint. So nobody can have
//!   the room logged over and over.
//! - A link is released only if the batch that releases it [came in time](super::timing) for it,
//!   and the height's [`Ration`] has room.
//! - When the room is full, the venue that has most in it loses its last link. So a venue loses
//!   nothing while it is within an equal share.

use std::collections::{BTreeMap, BinaryHeap, HashSet};
use std::ops::RangeInclusive;

use tidewater_types::protocol::early::{EARLY_HEIGHTS, EARLY_WEIGHT, LEAST_EARLY_WEIGHT};
use tidewater_types::protocol::slices::MAX_NET_WEIGHT;
use tidewater_types::{Batch, Digest, Height, Nonce, Time, UsedNonces, VenueId, weight_of};

use super::{Timing, is_live};
use crate::block::{Trial, follows_in_net};
use crate::{Block, Ration, State};

const ALL_NONCES: RangeInclusive<Nonce> = Nonce(0)..=Nonce(u64::MAX);

/// A link's venue, the nonce that it waits for, and the digest of its first batch.
type Key = (VenueId, Nonce, Digest);

#[derive(PartialEq)]
struct Link {
    batches: Vec<Batch>,
    weight: usize,
    /// The height that lets go of it.
    until: Height,
}

/// How a link comes to be in a height.
enum Origin {
    Ordered,
    Waited,
}

#[derive(Default, PartialEq)]
pub(super) struct Early {
    links: BTreeMap<Key, Link>,
    /// The digest of each slice in those. A slice does not show its link's key.
    slices: HashSet<Digest>,
}

impl Early {
    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.links.values().flat_map(|link| &link.batches)
    }

    pub fn holds(&self, batch: &Batch) -> bool {
        let (venue, digest) = (batch.terms().venue, batch.digest());
        match batch.slice() {
            None => {
                batch.terms().after.is_some_and(|it| self.links.contains_key(&(venue, it, digest)))
            }
            Some(_) => self.slices.contains(&digest),
        }
    }

    /// `ordered`, with each link that has waited, or is early here, straight after the batch that uses
    /// its `after`. Those that are still early come last.
    pub fn complete(
        &self,
        ordered: Vec<Batch>,
        timing: &mut Timing<'_>,
        mut ration: Ration,
        state: &State,
        now: Time,
    ) -> Vec<Batch> {
        let is_chained = |batch: &Batch| batch.terms().after.is_some();
        if !state.rules().keeps_early_batches()
            || self.links.is_empty() && !timing.has_doubts() && !ordered.iter().any(is_chained)
        {
            return ordered;
        }
        let (mut trial, mut list) = (Trial::new(state, now), Vec::with_capacity(ordered.len()));
        let mut put_off = BTreeMap::<Key, Vec<&[Batch]>>::new();
        for link in ordered.chunk_by(follows_in_net) {
            let key = awaited(link, trial.used_by(&link[0]), state, now);
            if let Some(key) = key.filter(|_| is_only_early(link, state)) {
                put_off.entry(key).or_default().push(link);
                continue;
            }
            // With each goes what is known of the ordered links that have led to it.
            let mut due = vec![(link, timing.vouched(link), Origin::Ordered)];
            while let Some((link, vouched, origin)) = due.pop() {
                let is_listed = match origin {
                    Origin::Ordered => timing.admits(link),
                    Origin::Waited => {
                        timing.releases(link, vouched) && ration.releases(link, state)
                    }
                };
                if !is_listed {
                    continue;
                }
                list.extend_from_slice(link);
                if !trial.admits(link) {
                    continue;
                }
                timing.note(link);
                for keys in link.iter().flat_map(released_by) {
                    let here = BTreeMap::from_iter(put_off.extract_if(keys.clone(), |_, _| true));
                    let waited = self.links.range(keys).filter(|(key, _)| !here.contains_key(key));
                    due.extend(waited.map(|(_, it)| (&it.batches[..], vouched, Origin::Waited)));
                    let here = here.into_values().flatten();
                    due.extend(
                        here.map(|it| (it, timing.vouched(it).after(vouched), Origin::Ordered)),
                    );
                }
            }
        }
        let still_early = put_off.into_values().flatten().filter(|link| timing.admits(link));
        list.extend(still_early.flatten().cloned());
        list
    }

    /// The batches that are to wait on after a checkpoint at `height`, beside those it has `listed`.
    pub fn waiting_on(
        &self,
        listed: &[Batch],
        state: &State,
        now: Time,
        height: Height,
    ) -> Vec<Batch> {
        if self.links.is_empty() {
            return Vec::new();
        }
        let (mut trial, mut firsts) = (Trial::new(state, now), HashSet::new());
        for link in listed.chunk_by(follows_in_net) {
            trial.admits(link);
            firsts.extend(is_whole(link).then(|| link[0].digest()));
        }
        let unlisted = self.links.values().filter(|it| !firsts.contains(&it.batches[0].digest()));
        let waiting = unlisted.filter(|Link { batches, until, .. }| {
            *until > height && awaited(batches, trial.used_by(&batches[0]), state, now).is_some()
        });
        waiting.flat_map(|link| link.batches.clone()).collect()
    }

    /// Keeps the early links of a `block` that has just led to `state`. Gives the batches that it has
    /// let go, and that their venues can do something about.
    pub fn note(
        &mut self,
        block: Block<'_>,
        height: Height,
        state: &State,
        is_checkpoint: impl FnOnce() -> bool,
    ) -> Vec<Digest> {
        let used = |batch: &Batch| state.used_nonces(batch.terms().venue);
        let key = |link: &[Batch]| awaited(link, used(&link[0]), state, block.time);
        let listed = block.batches.chunk_by(follows_in_net);
        let listed = Vec::from_iter(
            listed
                .filter_map(|link| Some((key(link)?, link)))
                .filter(|(_, link)| is_only_early(link, state)),
        );
        if !state.rules().keeps_early_batches() || self.links.is_empty() && listed.is_empty() {
            return Vec::new();
        }
        let is_checkpoint = is_checkpoint();
        // A checkpoint does not say how long each has waited. This is the same at the next one.
        let passed = if is_checkpoint { height.0 % EARLY_HEIGHTS } else { 0 };
        let until = height + (EARLY_HEIGHTS - passed);
        let is_over =
            |link: &Link| is_checkpoint || link.until <= height || key(&link.batches).is_none();
        let mut let_go =
            Vec::from_iter(self.links.extract_if(.., |_, it| is_over(it)).map(|it| it.1));
        for (key, link) in listed {
            self.links.entry(key).or_insert_with(|| Link {
                batches: link.iter().map(Batch::detached).collect(),
                weight: link.iter().map(|it| weight_of(it).max(LEAST_EARLY_WEIGHT)).sum(),
                until,
            });
        }
        let_go.extend(self.trim());
        self.index_slices();

        let has_no_answer = |batch: &&Batch| {
            !batch.terms().has_expired_at(block.time)
                && used(batch).is_some_and(|used| !used.overlaps(batch.nonces()))
        };
        let_go.iter().flat_map(|it| &it.batches).filter(has_no_answer).map(Batch::digest).collect()
    }

    pub fn retain(&mut self, stays: impl Fn(&Batch) -> bool) -> Vec<Batch> {
        let let_go = self.links.extract_if(.., |_, link| !link.batches.iter().all(&stays));
        let let_go = let_go.flat_map(|(_, link)| link.batches).collect();
        self.index_slices();
        let_go
    }

    fn index_slices(&mut self) {
        self.slices = self.batches().filter(|it| it.slice().is_some()).map(Batch::digest).collect();
    }

    /// Takes out the links for which there is no room.
    fn trim(&mut self) -> Vec<Link> {
        // Nets that are released together may join, and must not be much larger than one in slices.
        let mut nets = BTreeMap::<VenueId, usize>::new();
        let is_too_much = |key: &Key, link: &mut Link| {
            link.batches[0].is_net() && {
                let weight = nets.entry(key.0).or_default();
                *weight += link.weight;
                *weight > MAX_NET_WEIGHT
            }
        };
        let mut taken = Vec::from_iter(self.links.extract_if(.., is_too_much).map(|it| it.1));

        let mut weights = BTreeMap::<VenueId, usize>::new();
        self.links.iter().for_each(|(key, link)| *weights.entry(key.0).or_default() += link.weight);
        let mut all: usize = weights.values().sum();
        let mut fullest = BinaryHeap::from_iter(weights.into_iter().map(|(id, held)| (held, id)));
        while all > EARLY_WEIGHT {
            let (held, venue) = fullest.pop().expect("some venue has that weight");
            let mut links = self.links.range(keys(venue, ALL_NONCES));
            let last = *links.next_back().expect("it has that weight").0;
            let link = self.links.remove(&last).expect("it was just found");
            all -= link.weight;
            fullest.push((held - link.weight, venue));
            taken.push(link);
        }
        taken
    }
}

/// The key under which a link waits, if it is early where its venue has `used` these nonces.
fn awaited(link: &[Batch], used: Option<&UsedNonces>, state: &State, now: Time) -> Option<Key> {
    let (venue, after) = (link[0].terms().venue, link[0].terms().after?);
    let can_follow = |batch: &Batch| is_live(batch, state, now) && !batch.nonces().contains(&after);
    (!used?.contains(after) && is_whole(link) && link.iter().all(can_follow))
        .then(|| (venue, after, link[0].digest()))
}

/// A link that a suspension or a hold keeps out does not wait, so that its venue is told why.
fn is_only_early(link: &[Batch], state: &State) -> bool {
    !link.iter().any(|batch| state.stops(batch))
}

fn is_whole(link: &[Batch]) -> bool {
    link.len() == link[0].slice().map_or(1, |slice| slice.count.into())
}

/// The keys of the links that follow a batch, its cosigners' too.
fn released_by(batch: &Batch) -> impl Iterator<Item = RangeInclusive<Key>> {
    let theirs = batch.numbers().into_iter().map(|(venue, id)| keys(venue, Nonce::all_of(id)));
    // The last goes first, so that a venue's net joins the one before it.
    theirs.chain([keys(batch.terms().venue, batch.nonces())])
}

fn keys(venue: VenueId, nonces: RangeInclusive<Nonce>) -> RangeInclusive<Key> {
    (venue, *nonces.start(), Digest([0; 32]))..=(venue, *nonces.end(), Digest([u8::MAX; 32]))
}

#[cfg(test)]
mod tests {
    use tidewater_types::*;

    use super::*;

    /// It finds a slice without a look at any link, so the links can be taken away.
    #[test]
    fn finding_a_slice_takes_no_work_for_each_batch_that_waits() {
        let key = SecretKey::from_seed([1; 32]);
        let entry = ValidatorEntry { key: key.public(), address: "".into(), api: "".into() };
        let file = LedgerFile {
            venues: 1,
            assets: vec!["USD".into()],
            open_quota: None,
            accounts: vec![],
        };
        let chain =
            Chain::new(file.test_genesis("early", vec![key.public()], vec![entry])).unwrap();
        let postings =
            [(0, -1), (1, 1)].map(|(at, delta)| Posting { account: AccountId(at), delta });
        let net = Net::try_from(vec![Instruction::from(Transaction::Settle(postings.into()))]);
        let lines = [Instruction::from(Transaction::from(net.unwrap()))];
        let [waits, other] = [5, 6].map(|nonce| {
            let (first_nonce, after) = (Nonce(nonce), Some(Nonce(1)));
            let terms = BatchTerms { chain: chain.id(), first_nonce, after, ..Default::default() };
            let place = (None, Some(Slice { index: 0, count: 1 }));
            Batch::of_slice(0, &chain, &key, terms, place, &[], &lines).unwrap()
        });
        let link = Link { batches: vec![waits.clone()], weight: 0, until: Height(9) };
        let mut early = Early::default();
        early.links.insert((VenueId(0), Nonce(1), waits.digest()), link);
        early.retain(|_| true);
        let links = std::mem::take(&mut early.links);
        assert!(early.holds(&waits) && !early.holds(&other));

        early.links = links;
        early.retain(|_| false);
        assert!(!early.holds(&waits));
    }
}
