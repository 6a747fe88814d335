//! The pest `snoop`: a venue of a private chain that tries to learn what the others do.
//!
//! It calls every route that a validator describes, with its own key, and searches all that it is
//! told. Its guesses are perfect: it reads the true height as a stranger, which a test chain allows,
//! and knows all of it but the salts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_client::{Client, Options, Remote};
use tidewater_types::api::{AccountRead, Awaited};
use tidewater_types::state::layout;
use tidewater_types::{
    Answered, BatchResult, Chain, Digest, HeightRecord, Salt, Seen, Told, ValidatorId, VenueId,
    Wire, committed, view_leaf,
};
use tidewater_validator::Evidence;

use super::target::Target;

/// The routes that any venue may read. Another that it is granted about another venue is a leak.
const PUBLIC: [&str; 8] = [
    "/health",
    "/v1/accounts/",
    "/v1/ancestors/",
    "/v1/peers",
    "/v1/assets/",
    "/v1/council",
    "/v1/epochs",
    "/v1/headers/",
];
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

pub(super) struct Snoop {
    chain: Arc<Chain>,
    venue: VenueId,
    as_itself: Remote,
    as_stranger: Remote,
}

/// Digests that a venue must never be shown, each with what it would tell.
type Guesses = HashMap<Digest, &'static str>;

impl Snoop {
    pub fn new(client: &Client, id: ValidatorId) -> Result<Self> {
        let (chain, venue) = (client.chain().clone(), client.venue().context("give --key")?);
        let as_stranger = Client::unsurveyed(chain.clone(), Options::default())?.validator(id);
        Ok(Self { chain, venue, as_itself: client.validator(id), as_stranger })
    }

    pub async fn pester(self, target: &Target) {
        loop {
            // A validator may be down, or behind.
            _ = self.search_one_height(target).await;
            tokio::time::sleep(BETWEEN_ROUNDS).await;
        }
    }

    async fn search_one_height(&self, target: &Target) -> Result<()> {
        let latest = self.as_itself.latest_header().await?.header.height;
        let mut log = self.as_stranger.span(latest, u64::MAX, Duration::from_secs(1)).await?;
        let record = loop {
            let record = log.next().await?.context("nobody traded")?;
            if !record.results.is_empty() {
                break record;
            }
        };
        drop(log);
        let guesses = self.guesses(&record).await?;
        for (path, body, is_allowed) in self.requests(&record).await? {
            target.findings().nuisance.requests += 1;
            let Ok(answer) = self.as_itself.unverified(&path, body).await else { continue };
            let mut findings = target.findings();
            findings.nuisance.granted += 1;
            findings.nuisance.read_bytes += answer.len() as u64;
            let digests = answer.array_windows().map(|&bytes| Digest(bytes));
            let told = digests.filter_map(|digest| guesses.get(&digest).copied()).next();
            let is_forbidden = !is_allowed
                || self.shows_an_account(&path, &answer)
                || path == "/v1/peers" && !tells_only_of_validators(&answer, &self.chain);
            let told = told.or(is_forbidden.then_some("what it may not read"));
            findings
                .leaks
                .extend(told.map(|told| format!("{path} told venue {} {told}", self.venue)));
        }
        Ok(())
    }

    async fn guesses(&self, record: &HeightRecord) -> Result<Guesses> {
        let mut guesses = Guesses::new();
        for (batch, result) in committed(&record.batches, &record.results) {
            if !batch.signers().contains(self.venue) {
                guesses.insert(batch.digest(), "another's batch");
                let guess = |salt| BatchResult { salt, ..result.clone() }.digest();
                guesses.extend(
                    [None, Some(Salt::default())].map(|it| (guess(it), "another's result")),
                );
            }
        }
        let others = (0..self.venue.0).map(VenueId);
        if let Some(secrets) = record.secrets() {
            guesses.insert(secrets.seed.0, "the seed");
            let views = HashMap::<_, _>::from_iter(secrets.views);
            let guess = |venue| {
                view_leaf(Salt::default(), venue, views.get(&venue).copied().unwrap_or_default())
            };
            guesses.extend(others.clone().map(|venue| (guess(venue), "another's view")));
        }
        // Only these can be its siblings in the venue tree.
        for venue in others.rev().take(layout::ARITY - 1) {
            let read =
                self.as_stranger.unverified(&format!("/v1/venues/{venue}/nonces"), None).await?;
            let leaf =
                layout::venue_digest(&tidewater_types::api::NonceRead::decode(&read)?.proof.leaf);
            guesses
                .extend([leaf, leaf.blinded(Digest::default())].map(|it| (it, "another's nonces")));
        }
        Ok(guesses)
    }

    /// Each path, its body if it is a `POST`, and whether a venue may be granted it.
    async fn requests(&self, record: &HeightRecord) -> Result<Vec<(String, Option<Bytes>, bool)>> {
        let description = self.as_itself.unverified("/openapi.json", None).await?;
        let description: Value = serde_json::from_slice(&description)?;
        let (height, victim) = (record.height(), &record.results[0]);
        let account = rand::random_range(0..self.chain.genesis().account_count());
        let awaited = Vec::from_iter(record.batches.iter().take(64).map(Awaited::of));
        let mut requests = vec![
            ("/v1/batches".into(), Some(record.batches[..1].to_vec().encode()), true),
            ("/v1/answers".into(), Some(awaited.encode()), true),
        ];
        let kinds = ["label", "page"].map(|kind| format!("/v1/accounts/{account}?as={kind}"));
        requests.extend(kinds.map(|path| (path, None, true)));
        for route in description["paths"].as_object().context("it has no paths")?.keys() {
            let names_a_venue = route.contains("{venue}");
            for venue in [victim.venue, self.venue].into_iter().take(1 + usize::from(names_a_venue))
            {
                let fill = |part: &str| match part {
                    "{venue}" => venue.to_string(),
                    "{nonce}" => victim.first_nonce.to_string(),
                    "{account}" => account.to_string(),
                    "{height}" => height.to_string(),
                    "log" | "views" => format!("{part}?from_height={height}&limit=1"),
                    _ if part.starts_with('{') => "0".into(),
                    _ => part.into(),
                };
                let is_allowed = names_a_venue && venue == self.venue
                    || PUBLIC.iter().any(|public| route.starts_with(public));
                requests.push((
                    Vec::from_iter(route.split('/').map(fill)).join("/"),
                    None,
                    is_allowed,
                ));
            }
        }
        Ok(requests)
    }

    /// Whether an answer tells of an account over which this venue has no right.
    fn shows_an_account(&self, path: &str, answer: &Bytes) -> bool {
        if !path.starts_with("/v1/accounts/") {
            return false;
        }
        match Seen::<AccountRead, Answered>::decode(answer) {
            Ok(Seen::Part(Answered { answer: Told::Page(page), .. })) => {
                page.iter().any(|run| run.profile.venue != self.venue)
            }
            Ok(Seen::Part(Answered { answer: Told::Account(account), .. })) => {
                account.is_some_and(|it| it.venue != self.venue && it.mandates != [self.venue])
            }
            _ => true,
        }
    }
}

/// Whether an answer of `/v1/peers` has attendances, proofs of twins, a version, and nothing else.
fn tells_only_of_validators(answer: &[u8], chain: &Chain) -> bool {
    let Ok(told) = serde_json::from_slice::<Value>(answer) else { return false };
    let list = |name: &str| told[name].as_array().into_iter().flatten();
    let attendance = list("attendance").map(
        |it| json!({"validator": it["validator"].as_u64(), "percent": it["percent"].as_u64()}),
    );
    let evidence = list("evidence")
        .filter_map(|it| serde_json::from_value::<Evidence>(it.clone()).ok())
        .filter(|it| chain.in_epoch(it.epoch).is_none() || it.verify(chain).is_ok())
        .map(|Evidence { validator, epoch, round, proof }| {
            json!({"validator": validator, "epoch": epoch, "round": round, "proof": proof})
        });
    told == json!({
        "attendance": Vec::from_iter(attendance),
        "evidence": Vec::from_iter(evidence),
        "newest_protocol": told["newest_protocol"].as_u64(),
    })
}
