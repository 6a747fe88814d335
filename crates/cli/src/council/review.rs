//! `tidewater council review`: what a councillor agrees to by signing.

use std::fmt;
use std::time::SystemTime;

use serde::Serialize;
use tidewater_types::{Charter, Digest, Epoch, Order, Suspension, Time};

use super::file::{NEVER, Proposal};
use super::words;

#[derive(Serialize)]
pub struct Review {
    digest: Digest,
    chain_id: Digest,
    chain_name: String,
    test: bool,
    epoch: Epoch,
    serial: u64,
    deadline: Time,
    orders: Vec<Order>,
    /// What each order does.
    in_words: Vec<String>,
    warnings: Vec<String>,
    /// Whether it can still pass after other decrees have.
    outlasts_others: bool,
    threshold: u8,
    signed_by: Vec<String>,
}

impl Review {
    pub fn of(proposal: &Proposal) -> Self {
        let (Proposal { chain, decree, .. }, state) = (proposal, proposal.state());
        let charter = &state.charter;
        let signer = |&(number, _): &(u8, _)| {
            words::member("councillor", number, &charter.councillors[usize::from(number)].name)
        };
        Self {
            digest: decree.digest(),
            chain_id: chain.id(),
            chain_name: chain.genesis().name.clone(),
            test: chain.genesis().test,
            epoch: charter.epoch,
            serial: decree.serial,
            deadline: decree.deadline,
            orders: decree.orders.clone(),
            in_words: words::orders(decree, state),
            warnings: warnings(proposal),
            outlasts_others: decree.only_suspends() && charter.rules().keeps_signed_suspensions(),
            threshold: charter.threshold,
            signed_by: decree.signatures.iter().map(signer).collect(),
        }
    }
}

/// What is allowed, and is more often a mistake or a trick than meant.
fn warnings(proposal: &Proposal) -> Vec<String> {
    let (decree, state, mut warnings) = (&proposal.decree, proposal.state(), Vec::new());
    if decree.deadline.ms < SystemTime::now().into() {
        warnings.push("By this machine's clock it has expired.".into());
    }
    for order in &decree.orders {
        let (&Order::Suspend(Suspension { venue: id, .. }) | &Order::Resume(id)) = order else {
            continue;
        };
        let venue = words::venue(&state.charter, id);
        match (order, state.suspension_of(id)) {
            (Order::Suspend(new), Some(old)) if *new == old => {
                warnings.push(format!("{venue} is suspended already."))
            }
            (Order::Suspend(_), Some(_)) => warnings.push(format!(
                "{venue} is suspended already, with the other choice for its pledgees."
            )),
            (Order::Resume(_), None) => warnings.push(format!("{venue} is not suspended.")),
            _ => {}
        }
    }
    for order in &decree.orders {
        if let Order::Version(version) = *order
            && version > proposal.chain.newest_version()
        {
            warnings.push(format!(
                "This program CANNOT RUN version {version} on this chain. Unless the validators \
                 have one that can, the decree will stay pending."
            ));
        }
    }
    if let Some(pending) = state.pending.as_ref().filter(|_| decree.changes_charter()) {
        let serial = pending.decree.serial;
        warnings.push(format!("It replaces decree {serial}, which is waiting for its epoch."));
    }
    let next = state.charter.after(decree).ok().filter(|_| decree.changes_charter());
    let lacks_auditor = |it: &Charter| it.is_private() && it.auditors.is_empty();
    if next.as_ref().is_some_and(lacks_auditor) && !lacks_auditor(&state.charter) {
        warnings.push(words::NO_AUDITOR.into());
    }
    for new in decree.listed().filter(|new| !new.name.is_ascii()) {
        warnings.push(format!("The name {} is NOT ASCII.", new.asset().shown_name()));
    }
    warnings
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { serial, chain_name, epoch, threshold, digest, .. } = self;
        let kind = if self.test { "TEST chain" } else { "chain" };
        writeln!(f, "Decree {serial} of the {kind} {chain_name:?}, in epoch {epoch}.")?;
        if self.orders.is_empty() {
            writeln!(f, "It orders nothing. It cancels every signed decree that has not passed.")?;
        } else {
            writeln!(
                f,
                "By signing it you agree to these orders, which act from the next height \
                 unless they say otherwise:\n"
            )?;
            for (number, order) in (1..).zip(&self.in_words) {
                writeln!(f, "{number:>2}. {}", order.replace('\n', "\n    "))?;
            }
            if self.outlasts_others {
                writeln!(
                    f,
                    "\nIt only suspends, so other decrees do not void it. Whoever has it can use it \
                     until it expires,\nunless the venue is suspended, resumed or given a new key \
                     first, a decree with no orders passes,\nor 16 epochs go by. So guard the signed file."
                )?;
            }
            writeln!(f)?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "WARNING: {warning}"))?;
        if self.deadline == NEVER {
            writeln!(f, "Once it is signed, any venue can hand it in. It NEVER EXPIRES.")?;
        } else {
            let until = tidewater_books::Time(self.deadline.ms);
            writeln!(f, "Once it is signed, any venue can hand it in, until {until}.")?;
            writeln!(f, "It expires sooner if the chain's clock is set back.")?;
        }
        let signers =
            if self.signed_by.is_empty() { "nobody".into() } else { self.signed_by.join(", ") };
        writeln!(f, "It needs {threshold} signatures, and is signed by {signers}.\n")?;
        write!(f, "Digest: {digest}")
    }
}
