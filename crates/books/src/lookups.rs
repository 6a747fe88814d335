//! Finding transactions and trades by their reference, or because they failed, a page at a time.
//!
//! Every key begins with the period, so a lookup costs one probe of an index in each period that it
//! spans, and then only what it finds.

use std::collections::BTreeMap;

use tidewater_client::{Cause, for_each_movement};
use tidewater_types::{AccountId, CycleLine, Height, Nonce, Position, VenueId};

use crate::database::{Value, row};
use crate::referenced::{Key, read_found};
use crate::{Books, Cut, Error, Movement, Referenced, failures, schema};

/// A page ends once it has read about this much, since one trade can take its whole net.
const PAGE_BYTES: usize = 32 << 20;

/// Where the next page begins. It means the same in any books of one venue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// The height of that page's first item.
    pub height: Height,
    /// Its position.
    pub position: Position,
    /// Its movement's place in a statement. Otherwise one more than its trade's, or 0.
    pub index: u64,
    /// What a statement's opening balance and earlier lines come to.
    pub sum: i128,
}

/// Which page of an answer is wanted.
#[derive(Clone, Copy, Debug)]
pub struct Paging {
    /// What the page before gave, unless it is the first.
    pub start: Option<Bookmark>,
    /// The most items that it may have.
    pub most: usize,
}

/// One page of what a lookup has found, in the log's order, and where the next begins.
pub type Found = (Vec<Referenced>, Option<Bookmark>);

impl Books {
    /// Every transaction and trade in the books that has this reference, in the log's order.
    pub fn referenced(&mut self, reference: &str) -> Result<Vec<Referenced>, Error> {
        let span = [Cut::default(), self.cut(self.end())?];
        let (mut all, mut paging) = (Vec::new(), Paging { start: None, most: 10_000 });
        loop {
            let (found, start) = self.referenced_in(reference, span, paging)?;
            all.extend(found);
            let Some(start) = start else { return Ok(all) };
            paging.start = Some(start);
        }
    }

    /// A page of those between two cuts.
    pub fn referenced_in(
        &mut self,
        reference: &str,
        span: [Cut; 2],
        paging: Paging,
    ) -> Result<Found, Error> {
        const WHOLE: &str = "SELECT position, CAST(-1 AS BIGINT) FROM transactions
            WHERE period = $1 AND reference = $2 AND position >= $3 AND position < $5
              AND (position > $3 OR CAST($4 AS BIGINT) < 0) ORDER BY position LIMIT $6";
        // A net that matches is listed with all its trades, unless it is withheld.
        const TRADES: &str = "SELECT position, trade FROM trades r
            WHERE period = $1 AND reference = $2 AND position >= $3 AND position < $5
              AND (position > $3 OR trade >= $4)
              AND NOT EXISTS (SELECT 1 FROM transactions t WHERE t.position = r.position
                AND t.reference = $2 AND (nonce <> 0 OR body <> 'null'))
            ORDER BY position, trade LIMIT $6";
        // Those of a withheld net that `TRADES` misses, since they have references of their own.
        const NAMED_TRADES: &str = "SELECT r.position, trade
            FROM transactions t JOIN trades r ON r.position = t.position
            WHERE t.period = $1 AND t.reference = $2 AND t.position >= $3 AND t.position < $5
              AND nonce = 0 AND body = 'null' AND r.reference <> $2
              AND (t.position > $3 OR trade >= $4)
            ORDER BY r.position, trade LIMIT $6";
        let queries: &[_] =
            if self.summary.has_trades { &[WHOLE, TRADES, NAMED_TRADES] } else { &[WHOLE] };
        // PostgreSQL takes no NUL in text, and no reference has one.
        let queries = if reference.contains('\0') { &[] } else { queries };
        let (mut found, next) =
            self.answer(|it| it.find(queries, reference.to_owned().into(), span, paging))?;
        found.iter_mut().for_each(|one| one.reference = Some(reference.into()));
        Ok((found, next))
    }

    /// A page of the transactions and trades that failed between two cuts: all, or those that name
    /// one of the books' accounts.
    pub fn failures(
        &mut self,
        account: Option<AccountId>,
        span: [Cut; 2],
        paging: Paging,
    ) -> Result<Found, Error> {
        const FAILED: &str = "SELECT position, trade FROM failed_trades
            WHERE period = $1 AND account = $2 AND position >= $3 AND position < $5
              AND (position > $3 OR trade >= $4) ORDER BY position, trade LIMIT $6";
        if self.summary.version < schema::VERSION {
            return Err(Error::Outdated);
        }
        self.answer(|books| {
            if let Some(account) = account {
                books.account(account)?.ok_or(Error::UnknownAccount(account))?;
            }
            books.find(
                &[FAILED],
                account.map_or(failures::NONE, |it| it.0.into()).into(),
                span,
                paging,
            )
        })
    }

    /// The period in which a page begins, and its bookmark.
    pub(crate) fn start_of(
        &mut self,
        [from, to]: [Cut; 2],
        start: Option<Bookmark>,
    ) -> Result<(u64, Bookmark), Error> {
        match start {
            _ if (to.height, to.time) < (from.height, from.time) => Err(Error::Backwards),
            None => Ok((from.period, Bookmark { position: from.position, ..Bookmark::default() })),
            Some(it)
                if it.height > to.height
                    || !(from.position..to.position).contains(&it.position) =>
            {
                Err(Error::BadBookmark)
            }
            Some(it) => Ok((self.summary.after(&mut *self.database, it.height)?.period, it)),
        }
    }

    /// Runs `queries` in each period, until a page is full.
    fn find(
        &mut self,
        queries: &[&str],
        sought: Value,
        span: [Cut; 2],
        paging: Paging,
    ) -> Result<Found, Error> {
        let (first_period, start) = self.start_of(span, paging.start)?;
        let (trade, most) = (start.index.min(u32::MAX.into()) as i64 - 1, paging.most.max(1));
        let (mut found, mut bytes) = (Vec::<Referenced>::new(), 0);
        for period in first_period..=span[1].period {
            // One more than fits shows where the next page begins.
            let (room, mut keys) = (most - found.len() + 1, Vec::new());
            let wanted = row![
                period,
                sought.clone(),
                start.position.0,
                trade,
                span[1].position.0,
                room as u64
            ];
            for query in queries {
                keys.extend(self.database.all(query, &wanted)?.iter().map(|row| Key::read(row)));
            }
            keys.sort_unstable();
            keys.truncate(room);
            let (earlier, mut next) = (found.len(), None);
            for of_one in keys.chunk_by(|one, next| one.position == next.position) {
                let (more, size) = read_found(&mut *self.database, of_one)?;
                let end = if bytes > PAGE_BYTES { found.len() } else { most };
                found.extend(more);
                bytes += size;
                if let Some(&Referenced { height, position, trade, .. }) = found.get(end) {
                    let index = trade.map_or(0, |it| it as u64 + 1);
                    next = Some(Bookmark { height, position, index, sum: 0 });
                    found.truncate(end);
                    break;
                }
            }
            found[earlier..].iter_mut().try_for_each(|one| self.explain(period, one))?;
            if next.is_some() {
                return Ok((found, next));
            }
        }
        Ok((found, None))
    }

    /// Adds its movements, and a trade's line.
    fn explain(&mut self, period: u64, found: &mut Referenced) -> Result<(), Error> {
        let (Some(transaction), Some(nonce)) = (&found.transaction, found.nonce) else {
            return self.explain_withheld(period, found);
        };
        let mut moved = Vec::new();
        for_each_movement(transaction, &found.outcome, |account, amount, cause| {
            moved.push((account, amount, cause));
        });
        for (account, amount, cause) in moved {
            let asset = self.asset(account, found.height)?;
            found.movements.extend(asset.map(|asset| Movement { account, asset, amount, cause }));
        }
        if let Some(trade) = found.trade {
            let before = self.trades_before(found.position, found.venue, nonce)?;
            found.cycle = Some(CycleLine::in_net(nonce, Some(trade as u64), before));
        }
        Ok(())
    }

    /// How many trades the earlier nets of a netted cycle have, if they came just before this one,
    /// and the books have them whole.
    pub(crate) fn trades_before(
        &mut self,
        position: Position,
        signer: VenueId,
        nonce: Nonce,
    ) -> Result<Option<u64>, Error> {
        const NETS: &str = "SELECT (SELECT MAX(trade) FROM trades r WHERE r.position = t.position)
            FROM transactions t WHERE position >= $1 AND position < $2 AND venue = $3
              AND nonce >= $4 AND nonce < $5";
        const UNNUMBERED: &str =
            "SELECT position FROM withheld_accounts WHERE position = $1 AND account = -1";
        let earlier = nonce.index();
        if self.summary.version == schema::VERSION
            && self.database.one(UNNUMBERED, &row![position.0])?.is_some()
        {
            return Ok(None);
        } else if earlier == 0 {
            return Ok(Some(0));
        } else if earlier >= CycleLine::MOST_NETS
            || self.summary.venue.is_some_and(|it| it != signer)
        {
            return Ok(None);
        }
        let span = row![(position - earlier).0, position.0, signer.0, (nonce - earlier).0, nonce.0];
        let nets = self.database.all(NETS, &span)?;
        let counts = nets.iter().map(|row| Some(row[0].present()?.unsigned() + 1));
        Ok(counts.sum::<Option<u64>>().filter(|_| nets.len() as u64 == earlier))
    }

    /// Adds the movements of a transaction or a trade that the books know only by its entries.
    fn explain_withheld(&mut self, period: u64, found: &mut Referenced) -> Result<(), Error> {
        const ACCOUNTS: &str =
            "SELECT account FROM withheld_accounts WHERE position = $1 AND trade = $2";
        // Until they are upgraded, it takes a pass over the period.
        const IN_VERSION_3: &str = "SELECT DISTINCT account FROM entries
            WHERE period = $3 AND position = $1 AND COALESCE(trade, -1) = $2";
        const ENTRIES: &str = "SELECT line, amount, cause FROM entries
            WHERE period = $3 AND account = $4 AND position = $1 AND COALESCE(trade, -1) = $2";
        let (position, trade) =
            (found.position.0, found.trade.map_or(failures::NONE, |it| it as i64));
        let accounts = match self.summary.version < schema::VERSION {
            true => self.database.all(IN_VERSION_3, &row![position, trade, period])?,
            false => self.database.all(ACCOUNTS, &row![position, trade])?,
        };
        let damaged = || Error::Damaged("an entry has no known cause or account".into());
        let mut by_line = BTreeMap::new();
        for account in accounts.iter().map(|row| AccountId(row[0].unsigned() as u32)) {
            let (_, asset) = self.account(account)?.ok_or_else(damaged)?;
            for row in self.database.all(ENTRIES, &row![position, trade, period, account.0])? {
                let cause =
                    *Cause::ALL.iter().find(|it| it.name() == row[2].text()).ok_or_else(damaged)?;
                by_line.insert(
                    row[0].unsigned(),
                    Movement { account, asset, amount: row[1].signed().into(), cause },
                );
            }
        }
        found.movements = by_line.into_values().collect();
        Ok(())
    }
}
