//! The routes that answer from the venue's books: payments, failures, statements and balances.
//!
//! A page's cursor holds the height at which the first page ended its search. So the pages of one
//! answer join exactly, at any gateway of the venue, and the gateway remembers no caller. It ends with
//! a digest of itself and its query, since it would mean something else in another.

use std::sync::Arc;

use axum::Json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_books::{Bookmark, Books, Cut, Found, Moment, Paging, Referenced, Zone};
use tidewater_types::schema::Amount;
use tidewater_types::{
    AccountId, Asset, AssetId, Chain, Domain, Epoch, Height, MovementId, Outcome, Position,
    Transaction, VenueId, amount,
};

use super::Shared;
use super::reply::Parameters;
use super::shelf::{End, present};
use crate::anchored::Anchored;
use crate::output::Failure;
use crate::venue::directory::Directory;
use crate::when::When;

const CURSOR: Domain = Domain::new("tidewater/page-cursor");
const USUAL_PAGE: u32 = 1000;
const LARGEST_PAGE: u32 = 10_000;

/// Declares a route's parameters, with those of a span of time and a page of it.
macro_rules! paged {
    ($name:ident { $($(#[$doc:meta])* $field:ident: $kind:ty,)* }) => {
        #[derive(Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($(#[$doc])* $field: $kind,)*
            /// A date, a time or a height, such as 2027-01-04 or height:17. By default the genesis.
            from: Option<String>,
            /// The same. A date is that day's start. By default `now`.
            to: Option<String>,
            /// The `next` of the page before, with the same other parameters.
            after: Option<String>,
            /// The most items on a page, from 1 to 10,000. By default 1,000.
            limit: Option<u32>,
        }

        impl $name {
            fn span(&self, route: &str) -> Result<Span, Failure> {
                let query = serde_json::json!([route, $(self.$field,)* self.from, self.to]);
                let texts = [&self.from, &self.to, &self.after].map(Option::as_deref);
                Span::parse(query.to_string(), texts, self.limit)
            }
        }
    };
}

paged!(ByReference {
    /// The reference, exactly.
    #[serde(rename = "ref")]
    reference: String,
});
paged!(ByAccount {
    /// One of the venue's accounts, by its number.
    account: Option<u32>,
    /// The same by its name in the directory, as ID or ID/ASSET.
    name: Option<String>,
});

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AsOf {
    /// A date, a time or a height. By default `now`.
    at: Option<String>,
}

/// A point in the chain's history.
#[derive(Serialize, JsonSchema)]
struct Point {
    /// The last height before it.
    height: Height,
    /// The time that was asked for, or else that of the height.
    time: String,
    /// What to pass as `from`, `to` or `at` to mean exactly this point.
    moment: String,
}

/// What an answer covers.
#[derive(Serialize, JsonSchema)]
struct Coverage {
    from: Point,
    to: Point,
    /// On the first page of an answer for `now`: whether it has all that was final when it was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    current: Option<bool>,
    /// If there is another page, what to pass as `after`.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// An answer, and whether a hand-over may have undone the books that it is from.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "{T}")]
pub struct Marked<T> {
    #[serde(flatten)]
    answer: T,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

#[derive(Serialize, JsonSchema)]
pub struct Payments {
    payments: Vec<Payment>,
    #[serde(flatten)]
    coverage: Coverage,
}

/// Where a transaction or a trade is in the log, and whose it is.
#[derive(Serialize, JsonSchema)]
struct Origin {
    /// The time of its height.
    time: String,
    height: Height,
    position: Position,
    /// The venue that sent it. Any venue can use any reference.
    signer: VenueId,
    /// What the chain calls the signer.
    signer_name: String,
    /// The id of the signer's cycle, unless a private chain withholds it.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    /// Its line in that cycle, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    cycle_line: Option<u64>,
    /// The reference that its signer gave it.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
}

/// A transaction, or one trade of a net, that has committed.
#[derive(Serialize, JsonSchema)]
struct Payment {
    #[serde(flatten)]
    origin: Origin,
    /// `ok`, or the name of its failure. A whole net with a failed trade may be `partly_failed`.
    result: &'static str,
    outcome: Outcome,
    /// What it moved, which is nothing if it failed. A private chain shows only the venue's own accounts.
    moved: Vec<Leg>,
    /// If it is a `settle` that failed, what it would have moved.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    asked: Vec<Leg>,
}

/// An amount on an account.
#[derive(Serialize, JsonSchema)]
struct Leg {
    account: AccountId,
    /// Its `id` in the directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    /// Left out if it is another venue's account, and the books do not know.
    #[serde(skip_serializing_if = "Option::is_none")]
    asset: Option<String>,
    /// In the asset's smallest unit. Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    #[schemars(with = "Amount")]
    amount: i128,
    /// The same in whole units, such as "-98.50".
    #[serde(skip_serializing_if = "Option::is_none")]
    decimal: Option<String>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "AccountStatement")]
pub struct Statement {
    /// The balance at `from`.
    opening: Leg,
    /// The balance at `to`, whichever page this is.
    closing: Leg,
    lines: Vec<Entry>,
    #[serde(flatten)]
    coverage: Coverage,
}

/// One change to an account's balance.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "StatementLine")]
struct Entry {
    #[serde(flatten)]
    origin: Origin,
    /// What names it for ever, in events, statements and anyone's books.
    movement_id: MovementId,
    /// Its place among the transaction's movements, as these books count them.
    line: u64,
    /// `posting`, `draw`, `sweep`, `listing`, `issue` or `redeem`.
    cause: String,
    /// In the asset's smallest unit. Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    #[schemars(with = "Amount")]
    amount: i64,
    /// The same in whole units.
    decimal: String,
    /// After the whole transaction, in the smallest unit.
    #[serde(serialize_with = "amount::serialize")]
    #[schemars(with = "Amount")]
    balance: u64,
}

#[derive(Serialize, JsonSchema)]
pub struct Balances {
    at: Point,
    /// For `now`: whether it has all that was final when it was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    current: Option<bool>,
    /// Every account of the venue, by number.
    balances: Vec<Leg>,
}

pub async fn payments(
    gateway: Shared,
    Parameters(asked): Parameters<ByReference>,
) -> Result<Json<Marked<Payments>>, Failure> {
    answer(gateway, asked.span("payments")?, move |books, words, span| {
        let cuts = span.cuts(books)?;
        let found = books.referenced_in(&asked.reference, cuts, span.paging)?;
        words.payments(books, found, span, cuts)
    })
    .await
}

pub async fn failures(
    gateway: Shared,
    Parameters(asked): Parameters<ByAccount>,
) -> Result<Json<Marked<Payments>>, Failure> {
    answer(gateway, asked.span("failures")?, move |books, words, span| {
        let (cuts, account) = (span.cuts(books)?, words.account(books, &asked)?);
        let found = books.failures(account, cuts, span.paging)?;
        words.payments(books, found, span, cuts)
    })
    .await
}

pub async fn statement(
    gateway: Shared,
    Parameters(asked): Parameters<ByAccount>,
) -> Result<Json<Marked<Statement>>, Failure> {
    let span = asked.span("statement")?;
    if asked.account.is_none() && asked.name.is_none() {
        return Err(Failure::new("bad_request", "give `account` or `name`"));
    }
    answer(gateway, span, move |books, words, span| {
        let account = words.account(books, &asked)?.expect("one was given");
        let whole = books.statement(account, span.from, span.end(books))?;
        let mut lines = Vec::new();
        let next = books.page_of_lines(&whole, span.paging, |it| {
            let origin = Origin {
                time: span.zone.show(it.time),
                height: it.height,
                position: it.position,
                signer: it.venue,
                signer_name: words.venue(it.venue),
                id: it.cycle.map(|cycle| cycle.id.to_string()),
                cycle_line: it.cycle.and_then(|cycle| cycle.line),
                reference: it.reference.map(String::from),
            };
            let (cause, decimal) = (it.cause.into(), whole.asset.decimal(it.amount));
            lines.push(Entry {
                origin,
                movement_id: it.movement_id,
                line: it.line,
                cause,
                amount: it.amount,
                decimal,
                balance: it.balance,
            });
            Ok(())
        })?;
        let [opening, closing] = [whole.opening, whole.closing]
            .map(|it| words.leg(account, Some(&whole.asset), it.into()));
        Ok(Statement {
            opening,
            closing,
            lines,
            coverage: span.coverage([whole.from, whole.to], next),
        })
    })
    .await
}

pub async fn balances(
    gateway: Shared,
    Parameters(asked): Parameters<AsOf>,
) -> Result<Json<Marked<Balances>>, Failure> {
    let (span, venue) =
        (Span::parse(String::new(), [None, asked.at.as_deref(), None], None)?, gateway.id);
    answer(gateway, span, move |books, words, span| {
        let at = books.cut(span.end(books))?;
        let holdings = books.holdings(venue, at)?.into_iter();
        let balances = holdings.map(|it| {
            words.leg(it.account, books.assets().get(it.asset.index()), it.balance.into())
        });
        Ok(Balances { at: span.point(at), current: span.current, balances: balances.collect() })
    })
    .await
}

/// Lets the books catch up if the question needs that, and then asks them.
async fn answer<T: Send + 'static>(
    gateway: Shared,
    span: Span,
    question: impl Fn(&mut Books, &Words, &Span) -> Result<T, Failure> + Send + Sync + 'static,
) -> Result<Json<Marked<T>>, Failure> {
    let (shelf, client, to) = (&gateway.shelf, &gateway.client, span.to);
    let has_passed =
        move |books: &mut Books| Ok(matches!(to, When::At(moment) if books.cut(moment).is_ok()));
    let is_past = shelf.ask(has_passed).await?;
    let present = if is_past { None } else { present(client).await? };
    let shared = gateway.0.clone();
    let ask = move |books: &mut Books, is_current| {
        let directory = shared.directory.as_ref().map(|it| it.refresh(&shared.client));
        let words = Words { chain: shared.client.chain().latest(), directory };
        let span = Span { current: matches!(to, When::Now).then_some(is_current), ..span.clone() };
        let answer = question(books, &words, &span).map_err(|failure| match failure.code {
            "unknown_account" if !(is_past || is_current) => {
                let message = format!("{}, but they may be behind the chain", failure.message);
                Failure::new("books_behind", message)
            }
            _ => failure,
        });
        Ok((answer, End::of(books, &words.chain)))
    };
    let (answer, end) = shelf.ask_at(present, ask).await?;
    let anchored = end.judge(client).await?;
    Ok(Json(Marked { answer: answer?, anchored }))
}

/// A span of time, and a page of it.
#[derive(Clone)]
struct Span {
    /// The route, and every parameter but those of the page.
    query: String,
    from: Moment,
    to: When,
    zone: Zone,
    paging: Paging,
    current: Option<bool>,
}

impl Span {
    fn parse(
        query: String,
        [from, to, after]: [Option<&str>; 3],
        limit: Option<u32>,
    ) -> Result<Self, Failure> {
        let bad = |why: &str| Failure::new("bad_request", format!("{why}; write + as %2B"));
        let zone = from.into_iter().chain(to).find_map(Zone::of).unwrap_or_default();
        let from = from.unwrap_or("0").parse().map_err(bad)?;
        let mut to = to.unwrap_or("now").parse().map_err(bad)?;
        if matches!((from, to), (Moment::Time(_), When::At(end)) if end == from) {
            let message = "`from` and `to` are the same instant. A date is its day's start, so for \
                           one day give the next as `to`";
            return Err(Failure::new("bad_span", message));
        }
        let most @ 1..=LARGEST_PAGE = limit.unwrap_or(USUAL_PAGE) else {
            return Err(Failure::new(
                "bad_request",
                format!("`limit` is from 1 to {LARGEST_PAGE}"),
            ));
        };
        let why =
            "`after` is a page's whole `next`, with the same route and the same other parameters";
        let read = |text| read_cursor(&query, text).ok_or_else(|| Failure::new("bad_cursor", why));
        let after = after.map(read).transpose()?;
        if let (Some((end, _)), When::Now) = (after, to) {
            to = When::At(end);
        }
        let paging = Paging { start: after.map(|(_, start)| start), most: most as usize };
        Ok(Self { query, from, to, zone, paging, current: None })
    }

    fn end(&self, books: &Books) -> Moment {
        if let When::At(moment) = self.to { moment } else { books.end() }
    }

    fn cuts(&self, books: &mut Books) -> Result<[Cut; 2], Failure> {
        Ok([books.cut(self.from)?, books.cut(self.end(books))?])
    }

    fn point(&self, Cut { height, epoch, time, .. }: Cut) -> Point {
        Point {
            height,
            time: self.zone.show(time),
            moment: Moment::HeightIn(height, epoch).to_string(),
        }
    }

    fn coverage(&self, [from, to]: [Cut; 2], next: Option<Bookmark>) -> Coverage {
        let cursor = |Bookmark { height, position, index, sum }| {
            let place = format!("{}_{}_{height}_{position}_{index}_{sum}", to.epoch, to.height);
            format!("{place}_{}", seal(&self.query, &place))
        };
        Coverage {
            from: self.point(from),
            to: self.point(to),
            current: self.current,
            next: next.map(cursor),
        }
    }
}

/// What ties a cursor to its query. It guards against mistakes, and is no secret.
fn seal(query: &str, place: &str) -> String {
    hex::encode(&CURSOR.hash(format!("{query}{place}").as_bytes()).0[..8])
}

/// Where the answer ends, and where its next page begins.
fn read_cursor(query: &str, text: &str) -> Option<(Moment, Bookmark)> {
    let (place, _) = text.rsplit_once('_').filter(|&(place, given)| given == seal(query, place))?;
    let (numbers, sum) = place.rsplit_once('_')?;
    let numbers: Option<Vec<u64>> =
        numbers.split('_').map(|it| it.parse::<i64>().ok()?.try_into().ok()).collect();
    let [epoch, end, height, position, index] = numbers?.try_into().ok()?;
    let start = Bookmark {
        height: Height(height),
        position: Position(position),
        index,
        sum: sum.parse().ok()?,
    };
    Some((Moment::HeightIn(Height(end), Epoch(epoch)), start))
}

/// What people call accounts and venues.
struct Words {
    chain: Chain,
    directory: Option<Result<Arc<Directory>, Failure>>,
}

impl Words {
    fn account(&self, books: &mut Books, asked: &ByAccount) -> Result<Option<AccountId>, Failure> {
        let refuse = |why| Err(Failure::new("bad_request", why));
        let (name, directory) = match (asked.account, &asked.name, &self.directory) {
            (number, None, _) => return Ok(number.map(AccountId)),
            (Some(_), Some(_), _) => return refuse("give `account` or `name`, and not both"),
            (None, Some(_), None) => return refuse("a name needs the gateway's --directory"),
            (None, Some(name), Some(directory)) => (name, directory.clone()?),
        };
        let asset_of = |account| {
            let asset =
                asset_of(books, account)?.ok_or(tidewater_books::Error::UnknownAccount(account))?;
            Ok((books.assets()[asset.index()].clone(), books.assets().to_vec()))
        };
        directory.account_named(name, asset_of).map(Some)
    }

    fn venue(&self, venue: VenueId) -> String {
        self.chain.charter().venues.get(venue.index()).map(|it| it.name.clone()).unwrap_or_default()
    }

    fn leg(&self, account: AccountId, asset: Option<&Asset>, amount: i128) -> Leg {
        let name =
            self.directory.iter().flatten().find_map(|it| it.id_of(account)).map(String::from);
        let (asset, decimal) = asset.map(|it| (it.name.clone(), it.decimal(amount))).unzip();
        Leg { account, name, asset, amount, decimal }
    }

    fn payments(
        &self,
        books: &mut Books,
        (found, next): Found,
        span: &Span,
        cuts: [Cut; 2],
    ) -> Result<Payments, Failure> {
        let payments = found.into_iter().map(|one| self.payment(books, one, &span.zone));
        Ok(Payments {
            payments: payments.collect::<Result<_, _>>()?,
            coverage: span.coverage(cuts, next),
        })
    }

    fn payment(
        &self,
        books: &mut Books,
        found: Referenced,
        zone: &Zone,
    ) -> Result<Payment, Failure> {
        let Referenced { position, height, venue, cycle, reference, outcome, .. } = found;
        let mut asked = Vec::new();
        if let (Some(Transaction::Settle(postings)), Outcome::Failed(_)) =
            (&found.transaction, &outcome)
        {
            for posting in postings {
                let asset = asset_of(books, posting.account)?.map(|it| &books.assets()[it.index()]);
                asked.push(self.leg(posting.account, asset, posting.delta.into()));
            }
        }
        let leg = |it: &tidewater_books::Movement| {
            self.leg(it.account, books.assets().get(it.asset.index()), it.amount)
        };
        let origin = Origin {
            time: zone.show(found.time),
            height,
            position,
            signer: venue,
            signer_name: self.venue(venue),
            id: cycle.map(|it| it.id.to_string()),
            cycle_line: cycle.and_then(|it| it.line),
            reference,
        };
        Ok(Payment {
            origin,
            result: outcome.verdict(),
            outcome,
            moved: found.movements.iter().map(leg).collect(),
            asked,
        })
    }
}

/// That of one of the venue's own accounts. One that was opened after the books' end has none yet.
fn asset_of(books: &mut Books, account: AccountId) -> Result<Option<AssetId>, Failure> {
    let known = books.assets().len();
    Ok(books.account(account)?.map(|(_, asset)| asset).filter(|it| it.index() < known))
}
