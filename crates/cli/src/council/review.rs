//! `tidewater council review`: what a councillor agrees to by signing.

use std::fmt;

use serde::Serialize;
use tidewater_books::Time;
use tidewater_types::{Chain, Digest, Epoch, Order, PublicKey, Timestamp, Unrunnable};

use super::file::Proposal;
use super::words;

#[derive(Serialize)]
pub struct Review {
    digest: Digest,
    chain_id: Digest,
    chain_name: String,
    test: bool,
    epoch: Epoch,
    /// The digest of the latest hand-over that the decree's file has, or the chain id.
    hand_over: Digest,
    serial: u64,
    valid_until: Timestamp,
    orders: Vec<Order>,
    /// What each order does.
    in_words: Vec<String>,
    /// The next epoch, if the decree makes one.
    new_epoch: Option<NewEpoch>,
    warnings: Vec<String>,
    threshold: u8,
    signed_by: Vec<String>,
}

#[derive(Serialize)]
struct NewEpoch {
    notice_s: u64,
    validators: usize,
    max_faulty: usize,
}

impl Review {
    pub fn of(proposal: &Proposal) -> Self {
        let Proposal { decree, epochs, state, next, .. } = proposal;
        let (chain, charter) = (epochs.latest(), &state.charter);
        let new_epoch = |next: &Chain| NewEpoch {
            notice_s: charter.notice_s(),
            validators: next.committee().size(),
            max_faulty: next.committee().max_faulty(),
        };
        let signer = |&(number, _): &(u8, _)| {
            words::member("councillor", number, &charter.councillors[usize::from(number)].name)
        };
        Self {
            digest: decree.digest(),
            chain_id: chain.id(),
            chain_name: chain.genesis().name.clone(),
            test: chain.genesis().test,
            epoch: chain.epoch(),
            hand_over: decree.hand_over,
            serial: decree.serial,
            valid_until: decree.valid_until,
            orders: decree.orders.clone(),
            in_words: words::orders(decree, state),
            new_epoch: next.as_ref().map(new_epoch),
            warnings: warnings(proposal),
            threshold: charter.threshold,
            signed_by: decree.signatures.iter().map(signer).collect(),
        }
    }
}

/// What is allowed, and is more often a mistake than meant.
fn warnings(Proposal { decree, epochs, state, next, .. }: &Proposal) -> Vec<String> {
    let (chain, mut warnings) = (epochs.latest(), Vec::new());
    if decree.valid_until < Time::now().0 {
        warnings.push("By this machine's clock it has expired.".into());
    }
    for order in &decree.orders {
        if let Order::Resume(id) = *order
            && !decree.orders.contains(&Order::Rekey(id))
            && state.pending.iter().any(|one| one.decree.orders.contains(&Order::Rekey(id)))
        {
            let venue = words::venue(&state.charter, id);
            warnings.push(format!(
                "The new key of {venue} is still pending. This resumes its OLD key."
            ));
        }
    }
    let Some(next) = next else { return warnings };
    if let Some(pending) = state.pending.last() {
        warnings.push(format!(
            "Decree {} is pending, and only one of the two will take effect: this one, unless the \
             validators are already changing to the other.",
            pending.decree.serial
        ));
    }
    let [before, after] = [chain, next].map(|chain| chain.committee().max_faulty());
    if after < before {
        warnings.push(format!(
            "The chain will bear {after} faulty validators, and bears {before} now."
        ));
    }
    if let Err(Unrunnable::Version(version)) = next.check_runnable(true) {
        warnings.push(format!(
            "This program lacks version {version}, so it cannot check the parameters."
        ));
    }
    let earlier = (0..chain.epoch().0).filter_map(|epoch| epochs.chain(Epoch(epoch)));
    for key in decree.contributions.iter().map(|one| &one.key).filter(|key| !has_key(chain, key)) {
        if let Some(last) = earlier.clone().rfind(|old| has_key(old, key)) {
            warnings.push(format!(
                "The key {key} was retired after epoch {}. Was it stolen?",
                last.epoch()
            ));
        }
    }
    warnings
}

fn has_key(chain: &Chain, key: &PublicKey) -> bool {
    let charter = chain.charter();
    charter.validator_of(key).is_some()
        || charter.venue_of(key).is_some()
        || charter.councillor_of(key).is_some()
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.test { "TEST chain" } else { "chain" };
        writeln!(
            f,
            "Decree {} of the {kind} {:?}, in epoch {}.",
            self.serial, self.chain_name, self.epoch
        )?;
        if self.orders.is_empty() {
            writeln!(f, "It orders nothing. It uses up its serial, so that no other decree can.")?;
        } else {
            writeln!(f, "By signing it you agree to:\n\n{}", words::numbered(&self.in_words, ""))?;
        }
        if let Some(NewEpoch { notice_s, validators, max_faulty }) = self.new_epoch {
            writeln!(
                f,
                "What does not say \"at once\" waits for epoch {}. That begins when {} of notice \
                 have passed\nand the validators are ready. It will have {validators} validators, \
                 of which {max_faulty} may fail.",
                self.epoch + 1,
                words::duration(notice_s)
            )?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "WARNING: {warning}"))?;
        writeln!(
            f,
            "Once it is signed, any venue can hand it in, until {}.",
            Time(self.valid_until)
        )?;
        let signers =
            if self.signed_by.is_empty() { "nobody".into() } else { self.signed_by.join(", ") };
        writeln!(f, "It needs {} signatures, and is signed by {signers}.\n", self.threshold)?;
        write!(f, "Digest  {}", self.digest)
    }
}
