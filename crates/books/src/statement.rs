//! One account's statement between two cuts. Its lines must add up, or it fails.

use serde::Serialize;
use tidewater_types::{
    AccountId, Asset, CycleLine, Height, MovementId, Nonce, Position, Timestamp, VenueId, amount,
};

use crate::balances::balance_at;
use crate::books::read_assets;
use crate::database::{Value, row};
use crate::earlier_assets::{self, KindInDoubt};
use crate::{Bookmark, Books, Cut, Error, Moment, Paging, Time, Zone};

const LINES_AT_ONCE: usize = 4096;

/// All of a statement but its lines, of which there may be more than fit in memory.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The account.
    pub account: AccountId,
    /// Its keeper.
    pub venue: VenueId,
    /// What it is an account of.
    pub asset: Asset,
    /// Where the statement starts.
    pub from: Cut,
    /// Where it ends.
    pub to: Cut,
    /// The balance at `from`.
    pub opening: u64,
    /// The balance at `to`.
    pub closing: u64,
    /// The first instant that it covers. For the genesis, which has no time, that is the first height's.
    pub first: Time,
    /// The last instant that it covers. For a day that is the day's last millisecond, and not midnight.
    pub last: Time,
    /// The zone in which its times are to be written. It is UTC until the caller sets it.
    pub zone: Zone,
    /// What its keeper calls the account, if the caller sets that.
    pub names: Option<Names>,
    /// What tells its span from any other.
    pub(crate) span: String,
    pub(crate) kind_in_doubt: Option<KindInDoubt>,
}

/// What a venue calls one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names {
    /// An IBAN, or any other id.
    pub id: String,
    /// Its asset, such as an ISIN.
    pub asset: Option<String>,
    /// Its owner.
    pub owner: Option<String>,
}

impl Names {
    /// The longest id that the standard allows.
    pub const MAX_ID_CHARACTERS: usize = 34;
}

/// One change to the account's balance.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Line<'a> {
    /// The time of its height.
    pub time: Time,
    /// Its height.
    pub height: Height,
    /// Its transaction's position.
    pub position: Position,
    /// What names it for ever, in events, statements and anyone's books.
    pub movement_id: MovementId,
    /// Its place among that transaction's movements, as these books count them.
    pub line: u64,
    /// Whose batch the transaction was in.
    pub venue: VenueId,
    /// That venue's nonce, unless a private chain withheld it.
    pub nonce: Option<Nonce>,
    /// The id and the line that it has in that venue's cycle, unless they were withheld.
    #[serde(flatten)]
    pub cycle: Option<CycleLine>,
    /// The trade's reference, if it is of a `net` and has one, or else the transaction's.
    pub reference: Option<&'a str>,
    /// `posting`, `draw`, `sweep`, `listing`, `issue` or `redeem`.
    pub cause: &'a str,
    /// Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    pub amount: i64,
    /// The balance after the whole transaction.
    #[serde(serialize_with = "amount::serialize")]
    pub balance: u64,
}

/// One end of a span, in terms that no dropping of empty heights can change.
fn name_of(moment: Moment, Cut { height, time, position, .. }: Cut) -> String {
    match moment {
        Moment::Time(_) => format!("{time} {position}"),
        Moment::Height(_) | Moment::HeightIn(..) => format!("{height} {position}"),
    }
}

impl Books {
    /// The statement of `account` from one moment to another.
    pub fn statement(
        &mut self,
        account: AccountId,
        from: Moment,
        to: Moment,
    ) -> Result<Statement, Error> {
        self.answer(|books| books.read_statement(account, from, to))
    }

    fn read_statement(
        &mut self,
        account: AccountId,
        from: Moment,
        to: Moment,
    ) -> Result<Statement, Error> {
        const BEGAN: &str = "SELECT MIN(timestamp) FROM heights WHERE timestamp > 0";
        let ends_before_its_time = matches!(to, Moment::Time(_));
        let starts_at_bare_height = matches!(from, Moment::Height(Height(1..)));
        let moments = [from, to];
        let (from, to) = (
            self.summary.cut(&mut *self.database, from)?,
            self.summary.cut(&mut *self.database, to)?,
        );
        if starts_at_bare_height {
            self.summary.check_start(&mut *self.database, from)?;
        }
        if (to.height, to.time) < (from.height, from.time) {
            return Err(Error::Backwards);
        }
        let (venue, asset) = self.account(account)?.ok_or(Error::UnknownAccount(account))?;
        let opening = balance_at(&mut *self.database, account, from)?;
        let closing = balance_at(&mut *self.database, account, to)?;
        let kind_in_doubt =
            earlier_assets::doubt(&mut *self.database, &self.summary, asset, to.height)?;
        // A later decree must not change a statement that has been given.
        let asset =
            read_assets(&mut *self.database, &self.summary, to.height)?.swap_remove(asset.index());
        let start = self.summary.as_first_cut(moments[0], from);
        let end = self.summary.as_first_cut(moments[1], to);
        let span = match self.summary.protocol_in(&mut *self.database, end.epoch)? {
            // Earlier releases have given these out.
            ..=10 => format!("{} {} {} {}", start.height, start.time, end.height, end.time),
            _ => {
                // A history that was given up may have had as many transactions, but not at that time.
                let last = self.summary.last_busy(&mut *self.database, to)?;
                let [start, end] = [name_of(moments[0], start), name_of(moments[1], end)];
                format!("{start} {end} {} {} {}", last.epoch, last.height, last.time)
            }
        };
        let last = Time(Timestamp(end.time.0.0.saturating_sub(ends_before_its_time.into())));
        let mut first = start.time;
        if first == Time::default() {
            let began = self.database.one(BEGAN, &[])?.map_or(0, |row| row[0].unsigned());
            first = Time(Timestamp(began)).min(last);
        }
        let (last, zone) = (last.max(first), Zone::default());
        Ok(Statement {
            account,
            venue,
            asset,
            from,
            to,
            opening,
            closing,
            first,
            last,
            zone,
            names: None,
            span,
            kind_in_doubt,
        })
    }

    /// Hands over a statement's lines, in order.
    pub fn lines(
        &mut self,
        statement: &Statement,
        visit: impl FnMut(Line<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.page_of_lines(statement, Paging { start: None, most: usize::MAX }, visit).map(drop)
    }

    /// The same for one page of them. It says where the next begins, and the last checks the sum.
    pub fn page_of_lines(
        &mut self,
        statement: &Statement,
        paging: Paging,
        mut visit: impl FnMut(Line<'_>) -> Result<(), Error>,
    ) -> Result<Option<Bookmark>, Error> {
        const LINES: &str = "
            SELECT timestamp, height, e.position, line, venue,
              CASE WHEN body <> 'null' THEN nonce END, reference, cause, amount, balance,
              CAST(NULL AS BIGINT), CAST(NULL AS BIGINT)
            FROM entries e JOIN transactions t ON t.position = e.position
            WHERE e.period = $1 AND account = $2 AND e.position >= $3 AND e.position < $4
              AND (e.position > $3 OR line >= $5) ORDER BY e.position, line LIMIT $6";
        // A net's `body` is large, so it is read only if nothing else can tell.
        const LINES_WITH_TRADES: &str = "
            SELECT timestamp, height, e.position, line, venue,
              CASE WHEN nonce <> 0 OR body <> 'null' THEN nonce END,
              COALESCE(r.reference, t.reference), cause, amount, balance, e.trade,
              CASE WHEN e.trade IS NOT NULL OR cause = 'draw' AND body LIKE '{\"net\"%' THEN line END
            FROM entries e JOIN transactions t ON t.position = e.position
              LEFT JOIN trades r ON r.position = e.position AND r.trade = e.trade
            WHERE e.period = $1 AND account = $2 AND e.position >= $3 AND e.position < $4
              AND (e.position > $3 OR line >= $5) ORDER BY e.position, line LIMIT $6";
        let query = if self.summary.has_trades { LINES_WITH_TRADES } else { LINES };
        let Statement { account, from, to, opening, closing, .. } = *statement;
        const EARLIER: &str = "SELECT COUNT(*) FROM entries
            WHERE period = $1 AND account = $2 AND position = $3 AND line < $4";
        let (mut period, start, nth) = self.answer(|books| {
            let (period, start) = books.start_of([from, to], paging.start)?;
            let key = row![period, account.0, start.position.0, start.index];
            let earlier = books.database.one(EARLIER, &key)?.map_or(0, |row| row[0].unsigned());
            Ok((period, start, earlier as u32))
        })?;
        let mut next_id = MovementId { position: start.position, account, nth };
        let mut sum = paging.start.map_or(opening.into(), |it| it.sum);
        let (mut position, mut line) = (start.position.0, start.index);
        let (mut room, mut last_net) = (paging.most, None);
        while period <= to.period {
            // No snapshot is held while `visit` runs, since a slow one would stop a replica.
            let (at_once, mut rows) = (room.min(LINES_AT_ONCE) + 1, Vec::new());
            self.answer(|books| {
                while rows.len() < at_once && period <= to.period {
                    let span =
                        row![period, account.0, position, to.position.0, line, at_once as u64];
                    let more = books.database.all(query, &span)?;
                    match more.get(at_once - 1) {
                        Some(last) => {
                            (position, line) = (last[2].unsigned(), last[3].unsigned() + 1)
                        }
                        None => period += 1,
                    }
                    for row in more {
                        rows.push((books.cycle_line(&row, &mut last_net)?, row));
                    }
                }
                Ok(())
            })?;
            for (cycle, row) in &rows {
                let (height, position) = (Height(row[1].unsigned()), Position(row[2].unsigned()));
                let Some(left) = room.checked_sub(1) else {
                    return Ok(Some(Bookmark { height, position, index: row[3].unsigned(), sum }));
                };
                (room, sum) = (left, sum.saturating_add(row[8].signed().into()));
                let nth = if position == next_id.position { next_id.nth } else { 0 };
                next_id = MovementId { position, account, nth: nth + 1 };
                visit(Line {
                    time: Time(Timestamp(row[0].unsigned())),
                    height,
                    position,
                    movement_id: MovementId { position, account, nth },
                    line: row[3].unsigned(),
                    venue: VenueId(row[4].unsigned() as u16),
                    nonce: row[5].present().map(|nonce| Nonce(nonce.unsigned())),
                    cycle: *cycle,
                    reference: row[6].present().map(|reference| reference.text()),
                    cause: row[7].text(),
                    amount: row[8].signed(),
                    balance: row[9].unsigned(),
                })?;
            }
        }
        if sum == i128::from(closing) {
            return Ok(None);
        }
        Err(Error::Damaged(format!("account {account}'s lines come to {sum}, not to {closing}")))
    }

    /// That of one row of a statement. Its last column is set for a net. `last_net` keeps the trades before the last net's.
    fn cycle_line(
        &mut self,
        row: &[Value],
        last_net: &mut Option<(Position, Option<u64>)>,
    ) -> Result<Option<CycleLine>, Error> {
        let Some(nonce) = row[5].present().map(|nonce| Nonce(nonce.unsigned())) else {
            return Ok(None);
        };
        if row[11].present().is_none() {
            return Ok(Some(CycleLine::of(nonce)));
        }
        let (position, signer) = (Position(row[2].unsigned()), VenueId(row[4].unsigned() as u16));
        let before = match *last_net {
            Some((last, before)) if last == position => before,
            _ => last_net.insert((position, self.trades_before(position, signer, nonce)?)).1,
        };
        Ok(Some(CycleLine::in_net(nonce, row[10].present().map(Value::unsigned), before)))
    }
}
