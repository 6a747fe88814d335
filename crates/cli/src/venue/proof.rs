//! A proof of one payment: its receipt and its batch, with labels that name its assets.

use std::str::FromStr;

use tidewater_client::{Client, Error, parse_id};
use tidewater_types::api::Lookup;
use tidewater_types::{Batch, Height, Nonce, Outcome, Receipt, Transaction, VenueId, Wire};

use super::assets::Assets;
use super::receipt::ReceiptFile;

/// Each label is a read, and takes some kilobytes.
const MOST_LABELS: usize = 64;

/// A transaction or a trade, as it is asked for.
#[derive(Clone, Copy)]
pub enum Sought {
    Nonce(Nonce),
    /// An id, and a line of its cycle from 1.
    Line(u64, u64),
}

impl Sought {
    pub fn line(id: &str, line: u64) -> Result<Self, String> {
        let id = parse_id(id).map_err(|why| why.to_string())?;
        let nonces = Nonce::all_of(id);
        match Nonce::is_number(id) && (1..=nonces.end().since(*nonces.start()) + 1).contains(&line)
        {
            true => Ok(Self::Line(id, line)),
            false => Err("a cycle's lines are numbered from 1 to 1048576".into()),
        }
    }

    /// Its nonce and that nonce's fate, and which trade it is if it is a line of a net. It is unused
    /// as of the present, unless a stalled chain leaves only a `floor`.
    pub async fn find(
        self,
        client: &Client,
        venue: VenueId,
        floor: Option<Height>,
    ) -> Result<(Nonce, Lookup, Option<usize>), Error> {
        let look_up = |nonce| async move {
            match floor {
                Some(floor) => client.at_least(floor).lookup(venue, nonce).await,
                None => client.lookup(venue, nonce).await,
            }
        };
        let trades_of = |lookup: &Lookup, nonce| {
            let Lookup::Committed(Receipt { result, .. }) = lookup else { return None };
            let Some(Outcome::Netted(net)) = result.outcomes.get(0) else { return None };
            ((result.venue, result.first_nonce) == (venue, nonce)).then(|| net.trades.len())
        };
        let (first, index) = match self {
            Self::Nonce(nonce) => return Ok((nonce, look_up(nonce).await?, None)),
            Self::Line(id, line) => (*Nonce::all_of(id).start(), line - 1),
        };
        let (mut nonce, mut trade) = (first, index as usize);
        let uncounted = loop {
            let lookup = look_up(nonce).await?;
            match trades_of(&lookup, nonce) {
                Some(count) if trade < count => return Ok((nonce, lookup, Some(trade))),
                Some(count) => (nonce, trade) = (nonce + 1, trade - count),
                None if nonce == first + index => return Ok((nonce, lookup, None)),
                None => break lookup,
            }
        };
        // Either the cycle is not netted, or one of its nets is unpaid and a later one cannot be told.
        let lookup = look_up(first + index).await?;
        Ok(match (&uncounted, trades_of(&lookup, first + index)) {
            (Lookup::Unused(_), Some(_)) => (nonce, uncounted, None),
            _ => (first + index, lookup, None),
        })
    }
}

impl FromStr for Sought {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let neither = |_| "give ID:LINE, such as 270104_00017:3, or a nonce";
        match text.split_once(':') {
            Some((id, line)) => Self::line(id, line.parse().map_err(neither)?),
            None => Ok(Self::Nonce(Nonce(text.parse().map_err(neither)?))),
        }
    }
}

/// The file for `tidewater verify`, with labels for the transaction of `nonce`, or for one of its trades.
pub async fn labelled(
    client: &Client,
    receipt: &Receipt,
    batch: &Batch,
    (nonce, trade): (Nonce, Option<usize>),
) -> Result<ReceiptFile, Error> {
    let (known, mut accounts) = (Assets::new(client.chain()), Vec::new());
    let want = |account| {
        if accounts.len() < MOST_LABELS
            && known.of(account).is_none()
            && !accounts.contains(&account)
        {
            accounts.push(account);
        }
    };
    // A cosigner's nonce, or a spare one, stands for the batch.
    let index = nonce.since(receipt.result.first_nonce) as usize;
    let asked = batch.transactions().nth(index).or_else(|| batch.transactions().next());
    match (asked, trade) {
        (Some(Transaction::Net(net)), Some(trade)) => {
            net.trade(trade).postings.iter().map(|it| it.account).for_each(want);
        }
        (Some(transaction), _) => transaction.as_ref().for_each_account(want),
        (None, _) => {}
    }
    let labels = client.labels(&accounts, receipt.certified.header.height).await?;
    // Only now, so that it has any hand-over that the labels have brought.
    let mut file = ReceiptFile::new(client.to_saved(receipt), Some(batch));
    file.labels = labels.iter().map(|label| hex::encode(label.encode())).collect();
    Ok(file)
}
