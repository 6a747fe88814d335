//! What a venue reviews before it reopens: who may move its accounts, as the chain now has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::schema::Amount;
use tidewater_types::state::{PledgeState, Reopening, Restriction};
use tidewater_types::{
    Account, AccountId, Chain, Epoch, Height, Instruction, Outcome, Position, Transaction,
    ValidatorId, VenueId, amount,
};

use super::{IdNote, Venue};
use crate::Error;

/// A venue's rights, at `height` or a little later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Rights {
    /// Nothing here is older than this height.
    pub height: Height,
    /// Whether the venue has yet to reopen.
    pub on_hold: bool,
    /// Whether it has yet to reopen, but the council has lifted the hold on its accounts.
    pub hold_lifted: bool,
    /// The id with which it has reopened since the latest restart.
    #[serde(serialize_with = "optional_id")]
    #[schemars(with = "Option<String>")]
    pub reopened_at: Option<u64>,
    /// The highest id that the chain or this journal knows, or on hold that over a third of the
    /// validators had seen. Another journal may have a higher one.
    #[serde(serialize_with = "optional_id")]
    #[schemars(with = "Option<String>")]
    pub highest_id: Option<u64>,
    /// On hold, the higher ids that some validators say they had seen, the highest first. They may
    /// be lying, or have the only notes that are left. A reopening goes above each, or overrules it.
    pub doubted_ids: Vec<IdNote>,
    /// On hold, the validators that did not say which ids they had seen.
    pub unheard: Vec<ValidatorId>,
    /// Every account that it keeps, and on an open chain every one that is pledged to it.
    pub accounts: Vec<AccountRights>,
    /// Its meters.
    pub limits: Vec<Limit>,
    /// The changes of rights that this journal saw succeed, and that a restart has undone. Those from
    /// before its own last reopening of an earlier history have been reviewed, and are left out.
    pub undone: Vec<Undone>,
    /// The sweeps that were undone in the same way.
    pub swept: Vec<LostSweep>,
}

/// Consecutive accounts with the same rights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct AccountRights {
    /// The first of them.
    pub first: AccountId,
    /// The last, which may be the same.
    pub last: AccountId,
    /// Their keeper.
    pub venue: VenueId,
    /// The other venues that may debit them. One that has no [`Limit`] may take everything.
    pub mandates: Vec<VenueId>,
    /// The account that covers their shortfalls.
    pub funder: Option<AccountId>,
    /// Which movements they refuse. A pledge that has lapsed is left out, and a hold keeps one in force.
    pub restriction: Restriction,
}

/// How much another venue may still take from an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Limit {
    /// The number under which the room is held.
    pub meter: AccountId,
    /// The account.
    pub account: AccountId,
    /// The other venue.
    pub venue: VenueId,
    /// How much.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub room: u64,
}

/// A change of rights that no repeat will make again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Undone {
    /// The id of its cycle.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub id: u64,
    /// The line itself.
    pub line: Instruction,
}

/// What a sweep had moved. No repeat moves it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct LostSweep {
    /// The id of its cycle.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub id: u64,
    /// The line itself.
    pub line: Instruction,
    /// How much it had moved.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub amount: u64,
}

/// An id is text in JSON, as in every report.
fn optional_id<S: serde::Serializer>(id: &Option<u64>, to: S) -> Result<S::Ok, S::Error> {
    id.map(|id| id.to_string()).serialize(to)
}

impl Venue {
    /// Its mandates, limits and pledges. On an open chain this reads every account, so it is slow
    /// on a large one.
    pub async fn rights(&self) -> Result<Rights, Error> {
        let client = self.client();
        let read_all = || async {
            let now = client.latest_header().await?.header;
            let reads = client.at_least(now.height);
            let leaf = reads.nonce_read(self.id()).await?.proof.leaf;
            let (holds, stops) = (reads.holds().await?, reads.stops().await?);
            // `undone` takes this lock too, so it must be free by then.
            let journals_highest = self.0.journal.lock().await.highest_id(leaf.ceiling);
            let mut highest_id = leaf.highest_id().max(journals_highest);
            let (mut doubted_ids, mut unheard) = Default::default();
            if leaf.must_reopen() {
                let notes = Box::pin(self.notes_of_ids(&leaf)).await?;
                highest_id = highest_id.max(notes.sure);
                doubted_ids = notes.reaching(highest_id.map_or(0, |id| id + 1)).collect();
                unheard = notes.unheard;
            }
            let (undone, swept) = self.undone().await?;
            let mut rights = Rights {
                height: now.height,
                on_hold: leaf.must_reopen(),
                hold_lifted: leaf.must_reopen() && holds.iter().all(|it| it.venue != self.id()),
                reopened_at: match leaf.reopening {
                    Some(Reopening::At(id)) => Some(id),
                    Some(Reopening::Due) | None => None,
                },
                highest_id,
                doubted_ids,
                unheard,
                accounts: Vec::new(),
                limits: Vec::new(),
                undone,
                swept,
            };
            let in_force = |mut account: Account| {
                if let PledgeState::Lapsed(_) = stops.pledge_state(&account, now.timestamp) {
                    account.restriction = Restriction::None;
                }
                account
            };
            let pages = pages_in_use(&client.chain().latest(), now.next_position());
            let mut scan = client.scan(&pages);
            while let parts = scan.next(now.height).await?
                && !parts.is_empty()
            {
                self.note_progress_of_all();
                for (id, account) in parts.into_iter().flat_map(|part| part.value.accounts) {
                    rights.add(self.id(), id, in_force(account));
                }
            }
            rights.sort();
            Ok(rights)
        };
        client.in_one_history(read_all).await
    }

    /// In the order in which they had run. A second restart may come before any review, and an id
    /// may have been repeated or withdrawn since, so neither takes a line off the list.
    ///
    /// A reopening that a later restart has kept does. The venue has decided on those lines, and
    /// may have changed the same rights since, so to make them again could revive a mandate.
    async fn undone(&self) -> Result<(Vec<Undone>, Vec<LostSweep>), Error> {
        let Some(restart) = self.client().chain().latest().last_restart() else {
            return Ok(Default::default());
        };
        let unfinished = BTreeSet::from_iter(self.unfinished().await);
        let finished = self.on_disk(|it| Ok(BTreeSet::from_iter(it.finished().map(|it| it.0))));
        let (mut lost, mut reviewed_in) = (BTreeMap::new(), Epoch(0));
        for &id in finished.await?.union(&unfinished) {
            let committed_batches =
                self.on_disk(move |journal| journal.read(id)).await?.committed_batches;
            self.note_progress_of_all();
            let answered_in = committed_batches.iter().map(|it| it.header().epoch()).max();
            let kept_from = answered_in.filter(|_| !unfinished.contains(&id)).unwrap_or(restart);
            for mut committed_batch in
                committed_batches.into_iter().filter(|it| it.header().epoch() < restart)
            {
                let epoch = committed_batch.header().epoch();
                if committed_batch.batch.transactions().eq([Transaction::Reopen {}]) {
                    if Box::pin(self.stands(id, &mut committed_batch, &mut None)).await? {
                        reviewed_in = reviewed_in.max(epoch);
                    }
                    continue;
                } else if epoch >= kept_from {
                    continue;
                }
                let lines = committed_batch
                    .batch
                    .instructions()
                    .zip(committed_batch.receipt.result.outcomes.iter());
                let mut lines = Vec::from_iter(lines.enumerate());
                lines.retain(|(_, (line, outcome))| match outcome {
                    Outcome::Failed(_) => false,
                    Outcome::Swept(amount) => *amount > 0,
                    _ => line.transaction.changes_rights(),
                });
                if !lines.is_empty()
                    && !Box::pin(self.stands(id, &mut committed_batch, &mut None)).await?
                {
                    let position = committed_batch.receipt.result.first_position;
                    lost.extend(lines.into_iter().map(|(at, it)| ((epoch, position, id, at), it)));
                }
            }
        }
        let (mut undone, mut swept) = (Vec::new(), Vec::new());
        for ((epoch, _, id, _), (line, outcome)) in lost {
            match outcome {
                _ if epoch < reviewed_in => {}
                Outcome::Swept(amount) => swept.push(LostSweep { id, line, amount }),
                _ => undone.push(Undone { id, line }),
            }
        }
        Ok((undone, swept))
    }
}

impl Rights {
    /// Puts in order what has come in parts.
    fn sort(&mut self) {
        self.limits.sort_by_key(|limit| limit.meter);
        self.accounts.sort_by_key(|run| run.first);
        self.accounts.dedup_by(|next, run| run.absorb(next));
    }

    fn add(&mut self, own: VenueId, id: AccountId, account: Account) {
        let Account { venue, mut mandates, funder, restriction, .. } = account;
        if let Some(capped) = account.meter_of {
            // A retired number is a meter of venue 0 that caps venue 0.
            if venue == own && capped.venue != own {
                let room = account.balance;
                self.limits.push(Limit {
                    meter: id,
                    account: capped.account,
                    venue: capped.venue,
                    room,
                });
            }
        } else if venue == own || restriction.pledge().is_some_and(|it| { it.venue } == own) {
            mandates.retain(|&holder| holder != venue);
            let next = AccountRights { first: id, last: id, venue, mandates, funder, restriction };
            if !self.accounts.last_mut().is_some_and(|run| run.absorb(&next)) {
                self.accounts.push(next);
            }
        }
    }
}

impl AccountRights {
    /// Takes in `next` if that continues it, and says whether it does.
    fn absorb(&mut self, next: &Self) -> bool {
        let continues = self.last.0 + 1 == next.first.0
            && (self.venue, &self.mandates, self.funder, self.restriction)
                == (next.venue, &next.mandates, next.funder, next.restriction);
        if continues {
            self.last = next.last;
        }
        continues
    }
}

/// The pages that can hold an account which was opened before `position`.
///
/// A private chain does not say how many accounts there are, and a restart retires millions.
fn pages_in_use(chain: &Chain, position: Position) -> Vec<u32> {
    let retired = |epoch: u64| -> Option<Range<u64>> {
        let (ending, base) = (chain.in_epoch(Epoch(epoch))?, chain.end_of(Epoch(epoch))?);
        let end = chain.hand_overs()[epoch as usize].plan.retires_below?;
        Some(ending.most_accounts(base.next_position())..end.0.into())
    };
    let retired = Vec::from_iter((0..chain.epoch().0).filter_map(retired));
    let size = PAGE_ACCOUNTS as u64;
    let is_retired =
        |page: u64| retired.iter().any(|it| it.start <= page * size && (page + 1) * size <= it.end);
    let pages = 0..chain.most_accounts(position).min(1 << u32::BITS).div_ceil(size);
    pages.filter(|&page| !is_retired(page)).map(|page| page as u32).collect()
}
