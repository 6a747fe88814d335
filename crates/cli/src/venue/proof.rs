//! A proof of one payment: its receipt and its batch, with labels that name its assets.

use tidewater_client::{Client, Error, Sought, parse_id};
use tidewater_types::{Batch, Nonce, Receipt, Transaction, Wire};

use super::assets::Assets;
use super::receipt::ReceiptFile;

/// Each label is a read, and takes some kilobytes.
const MOST_LABELS: usize = 64;

/// A line of the cycle with this id.
pub fn line_of(id: &str, line: u64) -> Result<Sought, String> {
    parse_id(id).and_then(|id| Sought::line(id, line)).map_err(|why| why.to_string())
}

pub fn parse_sought(text: &str) -> Result<Sought, String> {
    let neither = |_| "give ID:LINE, such as 270104_00017:3, or a nonce";
    match text.split_once(':') {
        Some((id, line)) => line_of(id, line.parse().map_err(neither)?),
        None => Ok(Sought::Nonce(Nonce(text.parse().map_err(neither)?))),
    }
}

/// Why a line is [unknown](tidewater_client::LineFate::Unknown), and what to do.
pub const AMBIGUOUS: &str = "only some nets of its cycle have committed, and they do not show whether \
    its lines are trades or transactions. `tidewater paid` and `GET /cycles/ID` list what was paid";

/// The file for `tidewater verify`, with labels for the transaction at `index`, or for one of its trades.
pub async fn labelled(
    client: &Client,
    receipt: &Receipt,
    batch: &Batch,
    (index, trade): (usize, Option<usize>),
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
    match (batch.transactions().nth(index), trade) {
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
