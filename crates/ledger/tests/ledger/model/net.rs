//! `net`, written as it reads. Everything is worked out afresh after each trade is taken out.

use std::collections::BTreeSet;

use super::*;

const MOST: i128 = i64::MAX as i128;

impl Model {
    pub(super) fn net(&mut self, signers: &[VenueId], nets: &[&Net]) -> Vec<Outcome> {
        let trades: Vec<_> =
            nets.iter().flat_map(|net| net.trades()).map(|trade| trade.postings).collect();
        let refusals: Vec<_> = trades.iter().map(|one| self.allow(signers, one).err()).collect();
        let mut remaining: Vec<_> = (0..trades.len()).filter(|&n| refusals[n].is_none()).collect();
        let mut refusals_met = 0;
        let (mut tentative, posted) = loop {
            let postings = || remaining.iter().flat_map(|&n| trades[n]);
            let tentative = self.apply(signers, postings());
            let posted: BTreeSet<_> = postings().map(|posting| posting.account).collect();
            let is_short = |id: AccountId| self.is_short(signers, &tentative, &posted, id, false);
            let seems_short = |&&id: &&AccountId| {
                self.is_short(signers, &tentative, &posted, id, true)
                    || (refusals_met == 2
                        && self.has_hidden_funder(signers, id)
                        && need(&tentative, id) > 0)
            };
            let Some(&short) = posted.iter().find(seems_short) else {
                let is_declined = remaining.iter().any(|&n| self.declines(signers, trades[n]));
                if !is_declined && !posted.iter().copied().any(is_short) {
                    break (tentative, posted);
                }
                refusals_met += 1;
                let pays_hidden =
                    |it: &Posting| it.delta > 0 && self.is_hidden(signers, it.account);
                remaining.retain(|&n| !trades[n].iter().any(pays_hidden));
                continue;
            };
            let debits = |&n: &usize| trades[n].iter().any(|p| p.account == short && p.delta < 0);
            remaining.remove(remaining.iter().rposition(debits).unwrap());
        };

        let mut draws = Vec::new();
        let needs: Vec<_> = posted.iter().map(|&id| (id, need(&tentative, id))).collect();
        for (account, need) in needs.into_iter().filter(|&(_, need)| need > 0) {
            let sources = self.sources(account).unwrap();
            sources.iter().for_each(|&number| _ = self.add(&mut tentative, number, -need));
            self.add(&mut tentative, account, need);
            draws.push(Draw { account, funder: sources[0], amount: need.try_into().unwrap() });
        }
        for (number, held) in &mut tentative {
            if self.accounts[number.index()].meter_of.is_some() {
                *held = MOST.min(*held);
            }
        }
        self.keep(tentative);
        self.spend_rooms(signers, &draws);

        let outcome = |(n, refusal)| match refusal {
            Some(failure) => Outcome::Failed(failure),
            None if remaining.contains(&n) => Outcome::Ok,
            None => {
                let outcome = self.settle(signers, trades[n]).unwrap_or_else(Outcome::Failed);
                self.spend_rooms(signers, &draws_of(&outcome));
                outcome
            }
        };
        let mut all = Vec::from_iter(refusals.into_iter().enumerate().map(outcome));
        if self.council.as_ref().is_some_and(|council| council.charter.version >= 11) {
            self.repay(signers, &mut draws, &mut all);
        }
        let share = |net: &&Net| {
            let trades = all.drain(..net.trade_count()).collect();
            let is_named = |it: &mut Draw| net.postings().iter().any(|p| p.account == it.account);
            let draws = draws.extract_if(.., is_named).collect();
            Outcome::Netted(Box::new(Netted { trades, draws }))
        };
        nets.iter().map(share).collect()
    }

    /// Whether the first of `batches` is no slice, or has all later ones behind it, fit to commit.
    pub(super) fn has_later_slices(&self, batches: &[Batch]) -> bool {
        let (Some(slice), first) = (batches[0].slice(), batches[0].terms()) else { return true };
        (1..slice.count - slice.index).all(|step| {
            let Some(next) = batches.get(usize::from(step)) else { return false };
            let (terms, nonce) = (next.terms(), first.first_nonce.0 + u64::from(step));
            next.slice().map(|it| (it.index, it.count)) == Some((slice.index + step, slice.count))
                && (terms.venue, terms.first_nonce.0) == (first.venue, nonce)
                && !terms.has_expired_at(NOW.into())
                && !self.meets_hold(next)
                && self.count_used(terms.venue, nonce..nonce + 1) == 0
        })
    }

    fn repay(&mut self, signers: &[VenueId], covering: &mut Vec<Draw>, outcomes: &mut [Outcome]) {
        let alone = outcomes.iter_mut().flat_map(|outcome| match outcome {
            Outcome::Drew(draws) => &mut draws[..],
            _ => &mut [],
        });
        let mut left = Vec::from_iter(covering.iter_mut().chain(alone));
        let turn = |left: &[&mut Draw], id| (left.iter().any(|it| it.funder == id), id);
        while let Some((_, id)) = left.iter().map(|it| turn(&left, it.account)).min() {
            let own = Vec::from_iter(left.extract_if(.., |it| it.account == id));
            let keeper = |id: AccountId| self.accounts[id.index()].venue;
            let shows = self.has_hidden_funder(signers, id) && keeper(id) != keeper(own[0].funder);
            for (nth, draw) in own.into_iter().enumerate().rev() {
                let amount = (draw.amount - u64::from(shows && nth == 0))
                    .min(self.accounts[id.index()].balance);
                draw.amount -= amount;
                self.accounts[id.index()].balance -= amount;
                for source in self.sources(id).unwrap() {
                    let held = &mut self.accounts[source.index()].balance;
                    *held = (*held + amount).min(MOST as u64);
                }
            }
        }
        covering.retain(|draw| draw.amount > 0);
        for outcome in outcomes {
            if let Outcome::Drew(draws) = outcome {
                draws.retain(|draw| draw.amount > 0);
                if draws.is_empty() {
                    *outcome = Outcome::Ok;
                }
            }
        }
    }

    fn apply<'a>(
        &self,
        signers: &[VenueId],
        postings: impl Iterator<Item = &'a Posting>,
    ) -> Tentative {
        let mut tentative = Tentative::new();
        for &Posting { account, delta } in postings {
            let meter = self.actors_meter(signers, account);
            let meter = meter.filter(|_| delta < 0 || signers.len() == 1);
            for number in [account].into_iter().chain(meter) {
                self.add(&mut tentative, number, delta.into());
            }
        }
        tentative
    }

    fn is_short(
        &self,
        signers: &[VenueId],
        tentative: &Tentative,
        posted: &BTreeSet<AccountId>,
        id: AccountId,
        trusts: bool,
    ) -> bool {
        let real = |number: AccountId| self.accounts[number.index()].balance.into();
        let held = |number| tentative.get(&number).copied().unwrap_or(real(number));
        let is_overdrawn_by_it = |source: AccountId| {
            let draws_on = |id: &&_| self.sources(**id).is_some_and(|all| all.contains(&source));
            let drawers = || posted.iter().filter(draws_on);
            drawers().map(|&id| need(tentative, id)).sum::<i128>() > held(source)
                && drawers().min_by_key(|&&id| (-need(tentative, id), id)) == Some(&id)
        };
        self.actors_meter(signers, id).is_some_and(|meter| held(meter) < 0)
            || need(tentative, id) > MOST
            || (need(tentative, id) > 0
                && !(trusts && self.has_hidden_funder(signers, id))
                && self.sources(id).is_none_or(|all| all.into_iter().any(is_overdrawn_by_it)))
    }
}

fn need(tentative: &Tentative, id: AccountId) -> i128 {
    (-tentative[&id]).max(0)
}
