//! `/trades`: the steps of `tidewater cosign`. A draft travels as the bytes of its file.

use std::time::Duration;

use axum::Json;
use axum::response::Response;
use bytes::Bytes;
use schemars::JsonSchema;
use serde::Deserialize;
use tidewater_client::{Consent, Draft, Error};
use tidewater_types::Wire;

use super::Shared;
use super::reply::{Body, Input, to_the_end, unless_lost};
use crate::output::Failure;
use crate::venue::cosign::review::Review;
use crate::venue::cosign::{EXPIRED, describe, parse_cosigner};
use crate::venue::desk::Open;
use crate::venue::submit::Fate;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// Each venue with its own id, as in `1:42,5:17`.
    cosigners: String,
    /// Seconds for which it can commit.
    valid_for: Option<u64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Agreement {
    /// The review's digest.
    agree: String,
    /// The longest option to give, in seconds.
    max_valid_for: Option<u64>,
    /// Signs a batch that waits for another.
    #[serde(default)]
    allow_after: bool,
    /// Lets the drafter renew an expired draft.
    #[serde(default)]
    allow_renewal: bool,
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Ending {
    /// Lets the drafter renew an expired draft.
    allow_renewal: bool,
}

pub async fn draft(gateway: Shared, open: Open, input: Input<Offer>) -> Result<Bytes, Failure> {
    let read = |offer: Offer, body: Bytes| async move {
        let transactions = gateway.read_cycle(body, Ok).await?.transactions;
        let cosigners = offer.cosigners.split(',').map(parse_cosigner);
        Ok((transactions, cosigners.collect::<Result<Vec<_>, _>>()?, offer.valid_for))
    };
    let (transactions, mut cosigners, valid_for) = input.read(&open, read).await?;
    cosigners.sort_unstable();
    let valid_for = valid_for.map_or(Draft::USUAL_LIFE, Duration::from_secs);
    let open = open.restarted();
    let drafted = open.venue.draft(open.id, transactions, &cosigners, valid_for);
    Ok(open.signed(open.before_deadline(drafted).await).await?.encode())
}

pub async fn review(gateway: Shared, Body(body): Body) -> Result<Json<Review>, Failure> {
    let (chain, reader) = (gateway.client.chain().clone(), gateway.id);
    let mut review = Review::new(&decode(&body)?, chain, reader).map_err(Error::from)?;
    // A private chain's draft proves only its drafter's accounts.
    if gateway.client.confined_to().is_some() && !review.undescribed().is_empty() {
        describe(&mut review, &gateway.client).await?;
    }
    Ok(Json(review))
}

pub async fn sign(open: Open, input: Input<Agreement>) -> Result<Bytes, Failure> {
    let read = |terms: Agreement, body| async move {
        let draft = decode(&body)?;
        if draft.batch().digest().to_string() != terms.agree {
            let message = "the body is not the draft that you agreed to; review it again";
            return Err(Failure::new("bad_draft", message));
        }
        Ok((terms, draft))
    };
    let (terms, draft) = input.read(&open, read).await?;
    let open = open.restarted();
    let consent = Consent {
        longest: terms.max_valid_for.map_or(Consent::DEFAULT.longest, Duration::from_secs),
        after: terms.allow_after,
        renewal: terms.allow_renewal,
    };
    Ok(open.cosign(&draft, consent).await?.encode())
}

pub async fn settle(open: Open, input: Input<Ending>) -> Result<Response, Failure> {
    let read = |ending, body: Bytes| async move {
        Ok((ending, (!body.is_empty()).then(|| decode(&body)).transpose()?))
    };
    let (ending, draft) = input.read(&open, read).await?;
    let open = open.restarted();
    to_the_end(async move {
        let settled = open.conclude(draft.as_slice(), ending.allow_renewal).await?;
        let fate = Fate::keep(open.venue.client(), &settled, None)?;
        let loss = fate.loss().map(|loss| match fate {
            Fate::Expired { .. } => Failure::new(loss.code, EXPIRED),
            _ => loss,
        });
        Ok(unless_lost(&fate, loss))
    })
    .await
}

fn decode(body: &Bytes) -> Result<Draft, Failure> {
    let refuse = |why| Failure::new("bad_draft", format!("the body is not a draft: {why}"));
    Draft::decode(body).map_err(refuse)
}
