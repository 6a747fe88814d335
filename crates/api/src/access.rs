//! Access control: who may call each route, and how much of a private chain each caller sees.
//!
//! Invariant: a route can be added only with its [`Access`], so none is open by oversight. That
//! is checked when a request comes, and again when its answer is ready. The charter is read at each
//! use, so nobody keeps a right by keeping a connection, or by making its own request wait.

use axum::Router;
use axum::extract::RawPathParams;
use axum::middleware::{Next, from_fn_with_state};
use axum::routing::MethodRouter;
use tidewater_types::api::Code;
use tidewater_types::{Header, PublicKey, VenueId};

use super::party::Party;
use super::{Api, Refusal, Shared};

/// Who may call a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Access {
    /// Anyone. It tells nothing of any venue.
    Anyone,
    /// Whoever may submit. Its handler checks that, and answers by the caller's [`Sight`].
    Submitters,
    /// Whoever may read. It tells only what every venue may know.
    Readers,
    /// Whoever may read. Its handler answers by the caller's [`Sight`].
    BySight,
    /// Whoever may read, and sees the venue that the path names.
    OwnVenue,
    /// Whoever may read, and sees everything.
    Auditors,
    /// The same, but its handler lets a suspended key have some heights.
    Heights,
}

/// What a caller may see of a private height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sight {
    Everything,
    Venue(VenueId),
    Nothing,
}

impl Sight {
    /// Whether it takes in what is `venue`'s own.
    pub fn covers(self, venue: VenueId) -> bool {
        self == Self::Everything || self == Self::Venue(venue)
    }
}

/// Routes that each have an [`Access`].
pub(super) struct Routes {
    router: Router<Shared>,
    shared: Shared,
}

impl Routes {
    pub fn new(shared: Shared) -> Self {
        Self { router: Router::new(), shared }
    }

    #[expect(clippy::disallowed_methods, reason = "this is the one way to add a route")]
    pub fn add(&mut self, path: &str, access: Access, handlers: MethodRouter<Shared>) {
        assert_eq!(path.contains("{venue}"), access == Access::OwnVenue, "{path}");
        let guard = move |api: Api, path: Result<RawPathParams, _>, request, next: Next| async move {
            let path = path.ok();
            let named = path.iter().flatten().find(|(name, _)| *name == "venue");
            let venue = named.and_then(|(_, number)| number.parse().ok()).map(VenueId);
            api.check(access, venue)?;
            let response = next.run(request).await;
            api.check(access, venue).map(|()| response)
        };
        let handlers = handlers.route_layer(from_fn_with_state(self.shared.clone(), guard));
        self.router = std::mem::take(&mut self.router).route(path, handlers);
    }

    pub fn finish(self) -> Router<Shared> {
        self.router
    }
}

impl Api {
    /// What the caller may see of a private height.
    pub(super) fn sight(&self) -> Sight {
        let chain = self.node.chain();
        let sees_all = match self.quota.party() {
            _ if self.lapse().is_some() || self.lacks_proof() => false,
            Party::Venue(venue) | Party::Reader(venue) => return Sight::Venue(venue),
            Party::Operator => true,
            Party::Auditor(key) => {
                chain.latest().charter().has_auditor(&PublicKey::from_bytes(key))
            }
            Party::Validators | Party::Stranger(_) => self.policy.strangers_see_private,
        };
        if sees_all { Sight::Everything } else { Sight::Nothing }
    }

    /// What the caller may see of one height. Heights that were open stay so.
    pub(super) fn sight_at(&self, header: &Header) -> Sight {
        let epoch = self.node.chain().in_epoch(header.epoch());
        let is_open = epoch.is_some_and(|epoch| !epoch.charter().is_private());
        if is_open { Sight::Everything } else { self.sight() }
    }

    /// Whether the caller may read `venue`'s accounts, views and receipts on a private chain.
    pub(super) fn reads_as(&self, venue: VenueId) -> bool {
        match self.sight() {
            Sight::Everything => true,
            Sight::Venue(reader) => {
                self.node.ledger().council().is_some_and(|it| it.reads_as(reader, venue))
            }
            Sight::Nothing => false,
        }
    }

    /// Refuses a caller who may not read `venue`'s receipts.
    pub(super) fn check_reads_as(&self, venue: VenueId) -> Result<(), Refusal> {
        self.check_key(|own| own == venue)?;
        if !self.node.chain().is_private() || self.reads_as(venue) {
            Ok(())
        } else if matches!(self.sight(), Sight::Venue(_)) && self.is_ledger_of_an_ended_epoch() {
            // The hand-over may have admitted the venue, or given it a new key.
            Err(Refusal::not_ready("has yet to execute the first height of the new epoch"))
        } else if self.sight() == Sight::Venue(venue) {
            Err(self.forbid("a suspended key reads only its used nonces"))
        } else {
            Err(self.forbid(&format!("only venue {venue} and auditors may read that")))
        }
    }

    fn is_ledger_of_an_ended_epoch(&self) -> bool {
        let latest = self.node.chain().latest().epoch_id();
        self.node.ledger().council().is_none_or(|council| council.hand_over != latest)
    }

    /// A proof from the state shows the neighbouring accounts.
    pub(super) fn check_state_proof(&self, header: &Header) -> Result<(), Refusal> {
        self.check_key(|_| false)?;
        let sees_all = self.sight_at(header) == Sight::Everything;
        sees_all.then_some(()).ok_or_else(|| self.forbid("only auditors get proofs from the state"))
    }

    /// Whether the caller has only named a member, on a chain where members see more than strangers.
    fn lacks_proof(&self) -> bool {
        self.credential.is_some_and(|it| !it.is_proved())
            && !self.policy.strangers_see_private
            && self.node.chain().is_private()
    }

    pub(super) fn forbid(&self, rule: &str) -> Refusal {
        if self.lacks_proof() {
            return unproved();
        }
        let party = self.quota.party();
        Refusal::new(
            Code::NotPermitted,
            format!("this chain is private, and you are {party}: {rule}"),
        )
    }

    fn check(&self, access: Access, venue: Option<VenueId>) -> Result<(), Refusal> {
        if !matches!(access, Access::Anyone | Access::Readers) && self.lacks_proof() {
            return Err(unproved());
        }
        if matches!(access, Access::Anyone | Access::Submitters) {
            return Ok(());
        }
        self.policy.check_read(self.quota.party())?;
        self.check_key(|_| access != Access::Auditors)?;
        if !self.node.chain().is_private() {
            return Ok(());
        }
        match (access, self.sight(), venue) {
            (Access::Readers | Access::BySight, ..) | (_, Sight::Everything, _) => Ok(()),
            // Even a suspended key needs its nonces, to prove that a cycle is unpaid.
            (Access::OwnVenue, Sight::Venue(own), Some(named)) if own == named => Ok(()),
            (Access::OwnVenue, _, Some(named)) => self.check_reads_as(named),
            (Access::OwnVenue, _, None) => Err(self.forbid("that names no venue of yours")),
            _ => Err(self.forbid("only auditors and this validator's operator may read that")),
        }
    }
}

fn unproved() -> Refusal {
    let advice = "this chain is private, and a header proves nothing; show your key by mutual TLS";
    Refusal::new(Code::CredentialRequired, advice)
}

#[cfg(test)]
pub(crate) mod tests;
