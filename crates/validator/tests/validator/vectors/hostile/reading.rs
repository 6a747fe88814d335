//! What the Rust library makes of a case, as a line that the other languages must write too.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tidewater_types::api::{AccountRead, Answer, Lookup, NonceRead, Reply, ReplyDecoder};
use tidewater_types::*;

use super::forge::{ACCOUNT, NONCE, VENUE};

/// Fails if the bytes are refused. `asked` are the batches that an answer or a reply may be about.
pub fn read(chain: &Chain, asked: &[Batch], kind: &str, bytes: Bytes) -> Result<String> {
    Ok(match kind {
        "batch" => {
            let batch = Batch::parse(bytes)?;
            Batch::verify_all(std::slice::from_ref(&batch), chain).map_err(|(_, why)| why)?;
            let (venue, (first, last)) = (batch.terms().venue, batch.nonces().into_inner());
            format!("venue {venue} nonces {first}-{last} digest {}", batch.digest())
        }
        "header" => {
            let certified = CertifiedHeader::decode(&bytes)?;
            certified.verify(chain)?;
            header(&certified)
        }
        "receipt" => {
            let one = Receipt::decode(&bytes)?;
            one.verify(chain)?;
            receipt(&one)
        }
        "account" => {
            let read = AccountRead::decode(&bytes)?;
            let found = read.verify(chain, AccountId(ACCOUNT))?;
            format!("{} {}", header(&read.certified), found.map_or("unopened".into(), account))
        }
        "nonces" => {
            let read = NonceRead::decode(&bytes)?;
            read.verify(chain, VenueId(VENUE))?;
            nonces(&read)
        }
        "committed" | "unused" => {
            let lookup = Lookup::decode(&bytes)?;
            lookup.verify(chain, VenueId(VENUE), Nonce(NONCE))?;
            match lookup {
                Lookup::Committed(one) => receipt(&one),
                Lookup::Unused(read) => nonces(&read),
            }
        }
        "answered" | "expired" => answer(chain, &asked[0], &Answer::decode(&bytes)?)?,
        "replies" => replies(chain, asked, &bytes)?,
        "record" => {
            let record = HeightRecord::decode(&bytes)?;
            record.verify(chain)?;
            record.verify_results()?;
            let results = record.results.iter().map(|one| format!("; {}", result(one)));
            header(&record.certified) + &results.collect::<String>()
        }
        _ => bail!("there is no kind {kind}"),
    })
}

fn replies(chain: &Chain, asked: &[Batch], bytes: &[u8]) -> Result<String> {
    let (mut decoder, mut said) = (ReplyDecoder::new(asked.to_vec()), Vec::new());
    decoder.push(bytes);
    while let Some((index, reply)) = decoder.pop()? {
        said.push(match reply {
            Reply::Final(one) => format!("{index} {}", answer(chain, &asked[index], &one)?),
            Reply::NotFinal(_) => "not final".into(),
        });
    }
    ensure!(decoder.is_between_replies(), "the response is cut short");
    Ok(said.join("; "))
}

fn answer(chain: &Chain, batch: &Batch, answer: &Answer) -> Result<String> {
    answer.verify(chain, batch)?;
    Ok(match answer {
        Answer::Committed(one) => format!("committed {}", receipt(one)),
        Answer::Superseded(one) => format!("superseded {}", receipt(one)),
        Answer::Expired(read) => format!("expired {}", nonces(read)),
    })
}

fn header(certified: &CertifiedHeader) -> String {
    format!("height {} time {}", certified.header.height, certified.header.timestamp)
}

fn receipt(receipt: &Receipt) -> String {
    format!("{} {}", header(&receipt.certified), result(&receipt.result))
}

fn result(result: &BatchResult) -> String {
    let BatchResult { venue, first_nonce, first_position, outcomes, .. } = result;
    let outcomes: Vec<_> = outcomes.iter().map(outcome).collect();
    format!("venue {venue} nonce {first_nonce} position {first_position}: {}", outcomes.join(", "))
}

fn outcome(outcome: Outcome) -> String {
    match outcome {
        Outcome::Ok => "ok".into(),
        Outcome::Drew(draws) => draws.iter().fold("ok".into(), |said, one| {
            format!("{said} drew {} {} {}", one.account, one.funder, one.amount)
        }),
        Outcome::Opened(account) => format!("opened {account}"),
        Outcome::Swept(amount) => format!("swept {amount}"),
        Outcome::Metered(meter) => format!("metered {meter}"),
        Outcome::RoomChanged(delta) => format!("room_changed {delta}"),
        Outcome::Listed { asset, account } => format!("listed {asset} {account}"),
        Outcome::Netted(netted) => format!("netted {}", netted.trades.len()),
        Outcome::Failed(failure) => match failure.account() {
            Some(account) => format!("{} {account}", failure.code()),
            None => failure.code().into(),
        },
    }
}

fn account(account: Account) -> String {
    let Account { balance, asset, venue, funder, mandates, restriction, .. } = account;
    let funder = funder.map_or("none".into(), |funder| funder.to_string());
    let mandates: String = mandates.iter().map(|venue| format!(" {venue}")).collect();
    format!(
        "balance {balance} asset {asset} keeper {venue} funder {funder} restriction {} mandates{mandates}",
        restriction.code()
    )
}

fn nonces(read: &NonceRead) -> String {
    let runs = read.proof.leaf.used.runs().map(|run| format!(" {}-{}", run.start(), run.end()));
    format!("{} used{}", header(&read.certified), runs.collect::<String>())
}
