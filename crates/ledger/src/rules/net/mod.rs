//! `net`: multilateral netting, with trades taken out until every net position is covered.
//!
//! Which balances it reads depends on what they hold, so it cannot be guessed like a transfer. It
//! runs once, against true balances. It first copies all that it may need into `cells`, since a
//! profile can cost seven trips to memory and the rules ask about each several times. So the rules
//! of a `settle` appear here a second time, and `tests/ledger/model` holds both to one model.
//!
//! Invariant: no trade is taken out twice, so `p` postings take `O(p log p)`.

mod cells;
mod repaying;
mod unwinding;

use tidewater_types::{Draw, Failure, Net, Netted, Outcome, Shortfall, Shortfalls, Signers};

use self::cells::{Cells, Leg, MOST};
use self::repaying::repay;
use self::unwinding::take_out_until_covered;
use super::require;
use super::standing::Bar;
use crate::State;
use crate::tally::Tally;

/// Where a trade stands.
enum Fate {
    Refused(Failure),
    Remains,
    TakenOut,
}

/// Carries out a `net` that no other joins.
pub fn net(state: &mut State, signers: &Signers, net: &Net) -> Outcome {
    joined_nets(state, signers, &[net]).pop().expect("each net has an outcome")
}

/// Carries out the trades of `nets` as one list, in the six steps of `docs/reference/ledger.md`.
pub(crate) fn joined_nets(state: &mut State, signers: &Signers, nets: &[&Net]) -> Vec<Outcome> {
    let (mut cells, legs) = Cells::read(state, signers, nets);
    let mut rest = &legs[..];
    let split = |count| rest.split_off(..count).expect("each posting has its leg");
    let trades = nets.iter().flat_map(|net| net.trades());
    let trades = Vec::from_iter(trades.map(|trade| trade.postings.len()).map(split));

    let fate = |legs: &&[Leg]| admit(&cells, legs).map_or_else(Fate::Refused, |()| Fate::Remains);
    let mut fates = Vec::from_iter(trades.iter().map(fate));
    take_out_until_covered(&mut cells, &trades, &mut fates, MOST);
    if state.profiles.standing.is_discreet && cells.has_secrets() {
        fall_back_from_secrets(&mut cells, &trades, &mut fates);
    }
    let mut draws = cover_needs(&mut cells);

    let mut outcomes =
        Vec::from_iter(fates.into_iter().zip(trades).map(|(fate, legs)| match fate {
            Fate::Refused(failure) => Outcome::Failed(failure),
            Fate::Remains => Outcome::Ok,
            Fate::TakenOut => settle_alone(&mut cells, legs).unwrap_or_else(Outcome::Failed),
        }));
    if state.rules().repays_needless_draws() {
        repay(&mut cells, &mut draws, &mut outcomes);
    }
    cells.write(state);
    let mut outcomes = outcomes.into_iter();
    Vec::from_iter(nets.iter().zip(draws).map(|(net, draws)| {
        let trades = outcomes.by_ref().take(net.trade_count()).collect();
        Outcome::Netted(Box::new(Netted { trades, draws }))
    }))
}

/// Step 1: the failures of a `settle` that depend on no balance.
fn admit(cells: &Cells, legs: &[Leg]) -> Result<(), Failure> {
    let (mut sums, mut first) = (Tally::default(), None);
    for leg in legs {
        let cell = &cells[leg.cell];
        *sums.sum(cell.asset.0.into()) += i128::from(leg.delta);
        if let Some(bar) = if leg.delta < 0 { cell.bar_to_debit } else { cell.bar_to_credit }
            && first.is_none_or(|(earlier, _)| bar < earlier)
        {
            first = Some((bar, cell.number));
        }
    }
    require(sums.all_zero() || matches!(first, Some((Bar::Unknown, _))), Failure::Unbalanced)?;
    first.map_or(Ok(()), |(bar, account)| Err(bar.failure(account)))
}

/// While something hidden stops the remaining trades, does without a whole kind of hidden thing:
/// first every hidden payee, and then every hidden funder. Step 5 tries their trades one by one.
///
/// Taking out only the trades at fault would name them, by which others went out with them, and
/// nobody need be paid for that. This way the signers learn only what a `settle` tells them: that
/// a whole set of trades was declined, or else that it has settled, which its keepers see.
fn fall_back_from_secrets(cells: &mut Cells, trades: &[&[Leg]], fates: &mut [Fate]) {
    for hidden_credit in [MOST, 0] {
        let mut remaining = Vec::from_iter(trades.iter().zip(fates.iter_mut()));
        remaining.retain(|(_, fate)| matches!(fate, Fate::Remains));
        let is_declined = remaining.iter().any(|(legs, _)| cells.has_declined_credit(legs));
        if !is_declined && cells.do_hidden_funders_cover() {
            return;
        }
        for (legs, fate) in remaining {
            legs.iter().for_each(|&leg| cells.post(leg, -1));
            if legs.iter().any(|leg| leg.delta > 0 && cells[leg.cell].is_hidden) {
                *fate = Fate::TakenOut;
            }
        }
        take_out_until_covered(cells, trades, fates, hidden_credit);
    }
}

/// Step 4, once no account is short. Each draw is listed with the first net that names its account,
/// so that no receipt has more draws than postings.
fn cover_needs(cells: &mut Cells) -> Vec<Vec<Draw>> {
    let mut drawn = Vec::new();
    let by_net = Vec::from_iter(cells.posted_by_net().into_iter().map(|posted| {
        let mut draws = Vec::new();
        for index in posted {
            if cells[index].need() > 0 {
                let draw = cells.draw(index).expect("one that is not short can draw its need");
                drawn.push((index, draw.amount));
                draws.push(draw);
            }
        }
        draws.sort_unstable_by_key(|draw| draw.account);
        draws
    }));
    // Only a room can be over, since all the balances of an asset sum to less.
    cells.all_mut().for_each(|cell| cell.held = cell.held.min(MOST));
    drawn.into_iter().for_each(|(cell, amount)| cells.spend_room(cell, amount));
    by_net
}

/// Step 5: the rest of a `settle`, for a trade that step 1 has admitted.
fn settle_alone(cells: &mut Cells, legs: &[Leg]) -> Result<Outcome, Failure> {
    for &leg in legs {
        let room = cells.meter_moved_by(leg).map(|meter| cells[meter].held + i128::from(leg.delta));
        let is_within = room.is_none_or(|room| (0..=MOST).contains(&room));
        require(is_within, Failure::OverLimit(cells[leg.cell].number))?;
    }
    legs.iter().for_each(|&leg| cells.post(leg, 1));
    let (mut drawn, mut short, mut suspended) = (Vec::new(), Vec::new(), None);
    let mut is_declined = cells.has_declined_credit(legs);
    for leg in legs {
        let (account, need) = (cells[leg.cell].number, cells[leg.cell].need());
        if need > 0 {
            match cells.draw(leg.cell) {
                Some(draw) => drawn.push((leg.cell, draw)),
                // No draw that the signers can foresee takes from a hidden funder.
                None if cells[leg.cell].has_hidden_funder => is_declined = true,
                None => {
                    suspended = suspended.or(cells[leg.cell].suspended_funder);
                    short.push(Shortfall { account, shortfall: need as u64 });
                }
            }
        }
    }
    let readable = Shortfalls::new(short)
        .map(|short| suspended.map_or(Failure::Short(short), Failure::Suspended));
    if let Some(failure) = readable.or(is_declined.then_some(Failure::Declined)) {
        drawn.iter().for_each(|(cell, draw)| cells.lend(*cell, -i128::from(draw.amount)));
        legs.iter().for_each(|&leg| cells.post(leg, -1));
        return Err(failure);
    }
    drawn.iter().for_each(|(cell, draw)| cells.spend_room(*cell, draw.amount));
    let draws = Vec::from_iter(drawn.into_iter().map(|(_, draw)| draw));
    Ok(if draws.is_empty() { Outcome::Ok } else { Outcome::Drew(draws) })
}
