//! Making views, in one pass over a height's postings: every venue's digest as the height is
//! executed, and one venue's contents when it asks.

use bytes::Bytes;

use super::lines::{LineWriter, Origin};
use super::{Contents, Keepers, NetReference, Passed, View, put_signed};
use crate::instruction::take_reference;
use crate::transaction::{SETTLE_TAG, take_apart};
use crate::{
    AccountId, Batch, BatchResult, Cause, Digest, HeightRecord, MerkleTree, Outcome, Rules, Salted,
    Transaction, VenueId, batch::CHECKED, for_each_movement_by_trade,
};

/// A venue's lines are hashed once they come to this much, so a huge view is never held whole.
const HASHED_TOGETHER_BYTES: usize = 16 << 10;

/// The keepers of so many postings are loaded side by side. On a large chain each is a cache miss.
const LOADED_TOGETHER: usize = 64;

/// How many lines make one of a view's [`Stretches`].
const LINES_IN_A_STRETCH: usize = 256;

/// Some of a view's encoded lines. All of them can take hundreds of megabytes.
#[derive(Default)]
pub struct Stretches {
    /// Those that were asked for, in order.
    pub kept: Vec<Bytes>,
    /// How many the whole view has.
    pub count: usize,
    /// The bytes of all of those.
    pub all_bytes: usize,
}

/// Which [`Stretches`] are wanted.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// The first.
    pub from: usize,
    /// Those that follow it are kept until they have more bytes than this.
    pub further_bytes: usize,
    /// Whether each must decode by itself. They then no longer add up to [`View::lines`].
    pub stand_alone: bool,
}

/// Each result of an executed height, with its batch.
pub fn committed<'a>(
    batches: &'a [Batch],
    results: &'a [BatchResult],
) -> impl Iterator<Item = (&'a Batch, &'a BatchResult)> + Clone {
    results.iter().scan(batches.iter(), |batches, result| {
        let batch = batches.find(|batch| batch.digest() == result.batch);
        Some((batch.expect("results are in the order of their batches"), result))
    })
}

/// The digest of each view that is not empty, in rising order of venue.
pub fn view_digests(
    batches: &[Batch],
    results: &[BatchResult],
    keepers: &Keepers,
    venues: usize,
    rules: Rules,
) -> Vec<(VenueId, Digest)> {
    let mut lines = Vec::from_iter((0..venues).map(|_| LineWriter::default()));
    let mut begun: Vec<Option<Box<Contents>>> = vec![None; venues];
    for_each_line(batches, results, keepers, rules, |origin, account, delta, cause| {
        let (keeper, asset) = keepers.get(account);
        let lines = &mut lines[keeper.index()];
        lines.put(origin, (account, asset), delta, cause);
        if lines.bytes.len() >= HASHED_TOGETHER_BYTES {
            std::hint::cold_path();
            let whole = lines.bytes.drain(..HASHED_TOGETHER_BYTES);
            begun[keeper.index()].get_or_insert_default().add_lines(whole.as_slice());
        }
    });

    let mut signed = vec![Vec::new(); venues];
    for (batch, result) in committed(batches, results) {
        batch
            .signers()
            .iter()
            .for_each(|venue| put_signed(batch, result, &mut signed[venue.index()]));
    }
    let decrees = decrees(batches, results);
    let mut digests = Vec::new();
    for (venue, ((lines, begun), signed)) in (0..=u16::MAX).zip(lines.iter().zip(begun).zip(signed))
    {
        if begun.is_some() || !(lines.bytes.is_empty() && signed.is_empty() && decrees.is_empty()) {
            let mut contents = begun.map_or_else(Contents::default, |begun| *begun);
            contents.add_lines(&lines.bytes);
            digests.push((VenueId(venue), contents.finish(&signed, &decrees)));
        }
    }
    digests
}

impl HeightRecord {
    /// A venue's view of this height, which is of a private epoch. `tree` is its [`Self::tree`],
    /// and `keepers` has every account that it moves.
    pub fn view(&self, venue: VenueId, tree: &MerkleTree, keepers: &Keepers) -> View {
        let all = Wanted { from: 0, further_bytes: usize::MAX, stand_alone: false };
        let (view, lines) = self.view_in_stretches(venue, tree, keepers, all);
        View { lines: lines.kept.concat().into(), ..view }
    }

    /// The same with no lines in it, and beside it those that are `wanted`.
    pub fn view_in_stretches(
        &self,
        venue: VenueId,
        tree: &MerkleTree,
        keepers: &Keepers,
        wanted: Wanted,
    ) -> (View, Stretches) {
        let Self { certified, batches, results, .. } = self;
        let (mut view, mut stretches) =
            (View::empty(certified.clone(), venue), Stretches::default());
        let Some(secrets) = self.secrets().filter(|secrets| venue.index() < secrets.venues) else {
            return (view, stretches);
        };
        view.salt = secrets.seed.salt(Salted::View(venue));
        view.path = tree.path(results.len() + venue.index());
        if secrets.views.iter().all(|&(other, _)| other != venue) {
            return (view, stretches);
        }
        let signed = committed(batches, results).filter(|it| it.0.signers().contains(venue));
        (view.batches, view.results) = signed.map(|it| (it.0.clone(), it.1.clone())).unzip();
        let (mut lines, mut count, mut further_bytes) = (LineWriter::default(), 0, 0);
        let mut end_stretch = |lines: &mut LineWriter| {
            if stretches.count >= wanted.from && further_bytes <= wanted.further_bytes {
                further_bytes += if stretches.kept.is_empty() { 0 } else { lines.bytes.len() };
                stretches.kept.push(Bytes::copy_from_slice(&lines.bytes));
            }
            stretches.count += 1;
            stretches.all_bytes += lines.bytes.len();
            lines.bytes.clear();
            if wanted.stand_alone {
                lines.forget_reference();
            }
        };
        let (rules, mut hidden) = (certified.header.rules(), Vec::new());
        for_each_line(batches, results, keepers, rules, |origin, account, delta, cause| {
            let (keeper, asset) = keepers.get(account);
            if keeper == venue {
                lines.put(origin, (account, asset), delta, cause);
                if origin.hides_nets_reference && hidden.last() != Some(&origin.offset) {
                    hidden.push(origin.offset);
                }
                count += 1;
                if count % LINES_IN_A_STRETCH == 0 {
                    end_stretch(&mut lines);
                }
            }
        });
        if !lines.bytes.is_empty() {
            end_stretch(&mut lines);
        }
        if !hidden.is_empty() {
            let all = NetReference::all_in(batches, results, secrets.seed);
            let first_leaf = results.len() + secrets.venues + secrets.answers.len() - all.len();
            let wanted =
                (first_leaf..).zip(all).filter(|it| hidden.binary_search(&it.1.offset).is_ok());
            let proved = wanted.map(|(leaf, net)| NetReference { path: tree.path(leaf), ..net });
            view.net_references = proved.collect();
        }
        (View { decrees: decrees(batches, results), ..view }, stretches)
    }
}

pub(super) fn decrees(batches: &[Batch], results: &[BatchResult]) -> Vec<Passed> {
    let mut passed = Vec::new();
    for (batch, result) in committed(batches, results) {
        if !batch.is_decree() && !batch.has_controls() {
            continue;
        }
        for (transaction, outcome) in batch.transactions().zip(result.outcomes.iter()) {
            match (transaction, outcome) {
                (_, Outcome::Failed(_)) => {}
                (Transaction::Decree(decree), outcome) => passed.push((decree, outcome)),
                (Transaction::List(asset), outcome) => {
                    passed.push((asset.as_decree(result.venue), outcome));
                }
                _ => {}
            }
        }
    }
    passed
}

/// Calls `moved` with every movement of a height, in order. A plain `settle` is read in place, and
/// a little ahead, so that its accounts' `keepers` are loaded by then.
#[inline(always)]
fn for_each_line(
    batches: &[Batch],
    results: &[BatchResult],
    keepers: &Keepers,
    rules: Rules,
    mut moved: impl FnMut(Origin<'_>, AccountId, i64, Cause),
) {
    let (mut offsets, mut earlier, mut nets) = (0.., None, 0);
    let mut read = Vec::with_capacity(2 * LOADED_TOGETHER);
    for (batch, result) in committed(batches, results) {
        let (_, mut reader) = batch.open();
        if !earlier.replace(batch).is_some_and(|earlier| batch.joins(earlier, rules)) {
            nets += 1;
        }
        let net = batch.is_net().then_some(nets);
        let mut outcomes = result.outcomes.reader();
        let origin_at = |offset, reference| {
            let signer = result.venue;
            Origin { offset, signer, net, trade: None, reference, hides_nets_reference: false }
        };
        for (left, offset) in (0..batch.count()).rev().zip(&mut offsets) {
            let reference = take_reference(&mut reader).expect(CHECKED);
            let is_plain =
                reader.peek() == Ok(SETTLE_TAG) && outcomes.skip_mark(&[Outcome::OK_TAG]);
            if is_plain {
                let (_, postings): (u8, usize) = reader.take().expect(CHECKED);
                for _ in 0..postings {
                    let (account, delta) = reader.two_integers().expect(CHECKED);
                    keepers.prefetch(AccountId(account));
                    read.push((offset, reference, AccountId(account), delta));
                }
            }
            if !is_plain || left == 0 || read.len() >= LOADED_TOGETHER {
                for (offset, reference, account, delta) in read.drain(..) {
                    moved(origin_at(offset, reference), account, delta, Cause::Posting);
                }
            }
            if is_plain {
                continue;
            }
            let origin = origin_at(offset, reference);
            let outcome: Outcome = outcomes.take().expect("outcomes are well-formed");
            let transaction: Transaction = take_apart(&mut reader).expect(CHECKED);
            for_each_movement_by_trade(&transaction, &outcome, |trade, account, delta, cause| {
                let own = match (&transaction, trade) {
                    (Transaction::Net(net), Some(trade)) => net.trade(trade).reference,
                    _ => None,
                };
                let hides_nets_reference =
                    rules.shows_nets_references() && own.and(reference).is_some();
                let origin =
                    Origin { trade, reference: own.or(reference), hides_nets_reference, ..origin };
                moved(origin, account, delta as i64, cause);
            });
        }
    }
}
