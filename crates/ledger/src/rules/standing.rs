//! Who may move an account at one height: keepers, mandates, pledges, suspensions, holds,
//! administrators, freezes and halts.
//!
//! Invariant: a [`Standing`] is the same throughout a height, so the answers depend only on an
//! account's profile and a batch's signers.

use tidewater_types::state::{
    CouncilState, Pledge, PledgeState, Profile, Restriction, Stops, VenueSet,
};
use tidewater_types::{
    AccountId, Administration, Failure, Genesis, Rules, Signers, Timestamp, VenueId,
};

use crate::Decision;

/// What the rules need of a height's time and of the council's state.
#[derive(Clone, Default)]
pub struct Standing {
    pub(crate) now: Timestamp,
    /// The venues whose mandates wait for them to reopen.
    pub(crate) unreviewed: VenueSet,
    pub(crate) rules: Rules,
    /// Whether a failure must tell nothing of the accounts that its signers may not read.
    pub(crate) is_discreet: bool,
    suspended: VenueSet,
    honours_pledges: VenueSet,
    /// In rising order of venue.
    administrations: Vec<Administration>,
    pub(crate) stops: Stops,
}

/// The right on which an account's actor moves it.
#[derive(Clone, Copy)]
enum Right {
    /// The keeper's, or an administrator's in its place.
    Control,
    /// That of the venue to which the account is pledged.
    Pledge,
    /// The only right that a meter caps.
    Mandate(VenueId),
}

/// Why some signers may not debit or credit an account. A transaction fails for the lowest that
/// it meets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Bar {
    Unknown,
    NotAuthorised,
    Suspended,
    Restricted,
    Frozen,
    Halted,
}

impl Bar {
    pub fn failure(self, account: AccountId) -> Failure {
        match self {
            Self::Unknown => Failure::UnknownAccount(account),
            Self::NotAuthorised => Failure::NotAuthorised(account),
            Self::Suspended => Failure::Suspended(account),
            Self::Restricted => Failure::Restricted(account),
            Self::Frozen => Failure::Frozen(account),
            Self::Halted => Failure::Halted(account),
        }
    }
}

/// Who has a say over an account, apart from its mandates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Powers {
    /// Its keeper's administrator, or else its keeper.
    pub acting_keeper: VenueId,
    /// Its pledge, unless that has run out. One that is void now counts again after a `resume`.
    pub pledge: Option<Pledge>,
    /// Whether its keeper or its asset's issuer is on hold.
    pub is_held: bool,
    /// Whether its keeper is suspended.
    pub is_suspended: bool,
    /// Whether its asset is halted.
    pub is_halted: bool,
    /// The venue that can freeze it, and halt its asset.
    pub issuer: Option<VenueId>,
}

impl Standing {
    /// That of a chain which begins with these `decisions` in force, at the time `now`.
    pub fn founded(
        genesis: &Genesis,
        decisions: &[Decision],
        now: Timestamp,
    ) -> Result<Self, &'static str> {
        let mut council = CouncilState::first(genesis, &vec![0; genesis.assets.len()]);
        decisions.iter().try_for_each(|it| it.clone().carry_into(&mut council))?;
        let mut standing = Self { now, ..Self::default() };
        standing.follow(&council);
        Ok(standing)
    }

    /// For one who reviews an account, by the same rules that judge its debits.
    pub fn powers_over(&self, profile: &Profile) -> Powers {
        Powers {
            acting_keeper: self.acting_keeper(profile),
            pledge: match self.pledge_state(profile) {
                PledgeState::Unpledged | PledgeState::Lapsed(_) => None,
                PledgeState::InForce(it) | PledgeState::Disputed(it) | PledgeState::Void(it) => {
                    Some(it)
                }
            },
            is_held: self.is_held(profile),
            is_suspended: self.suspended.contains(profile.venue),
            is_halted: self.stops.halted_since(profile.asset).is_some(),
            issuer: self.stops.issuer(profile.asset),
        }
    }

    pub(crate) fn follow(&mut self, council: &CouncilState) {
        self.rules = council.charter.rules();
        self.is_discreet = council.charter.is_private() && self.rules.keeps_reasons_private();
        self.suspended = council.suspended.clone();
        self.stops = Stops::of(council);
        self.honours_pledges = council.honours_pledges.clone();
        self.administrations = council.administrations.clone();
    }

    #[inline]
    pub(super) fn has_suspensions(&self) -> bool {
        !self.suspended.is_empty() || self.stops.has_holds() || !self.unreviewed.is_empty()
    }

    /// Whether the account's keeper or its asset's issuer is held.
    #[inline]
    pub(crate) fn is_held(&self, profile: &Profile) -> bool {
        self.stops.has_holds() && self.stops.holds_on(profile.venue, profile.asset).next().is_some()
    }

    /// How the issuer has stopped the account's debits, if it has.
    #[inline(always)]
    pub(super) fn issuers_bar(&self, profile: &Profile) -> Option<Bar> {
        let halted = self.stops.halted_since(profile.asset).map(|_| Bar::Halted);
        if profile.frozen { Some(Bar::Frozen) } else { halted }
    }

    /// Whether `venue` keeps or administers the account, or is named in its mandates or its pledge.
    pub(crate) fn has_claim(&self, venue: VenueId, profile: &Profile) -> bool {
        profile.may_be_debited_by(venue)
            || profile.restriction.pledge().is_some_and(|pledge| { pledge.venue } == venue)
            || self.administration(profile).is_some_and(|one| one.by == venue)
    }

    /// Whether the account's keeper is suspended, or the account is held.
    ///
    /// Nearly every debit that meets a hold is dropped with its batch. The rest, whose right or
    /// funder is only as old as this height, fail as under a suspension.
    #[inline]
    pub(crate) fn is_suspended(&self, profile: &Profile) -> bool {
        self.suspended.contains(profile.venue) || self.is_held(profile)
    }

    #[inline]
    fn administration(&self, profile: &Profile) -> Option<Administration> {
        let found = self.administrations.binary_search_by_key(&profile.venue, |one| one.venue);
        found.ok().map(|at| self.administrations[at])
    }

    #[inline]
    pub(crate) fn pledge_state(&self, profile: &Profile) -> PledgeState {
        self.stops.pledge_state(profile, self.now)
    }

    /// The account's restriction, where a pledge that is not in force counts as none.
    #[inline]
    pub(crate) fn restriction(&self, profile: &Profile) -> Restriction {
        use PledgeState::*;
        match self.pledge_state(profile) {
            Void(_) | Lapsed(_) => Restriction::None,
            Unpledged | InForce(_) | Disputed(_) => profile.restriction,
        }
    }

    /// The account's pledgee, or else its keeper's administrator, or else its keeper.
    #[inline]
    pub(super) fn controller(&self, profile: &Profile) -> VenueId {
        match self.pledge_state(profile).binding() {
            Some(pledge) => pledge.venue,
            None => self.acting_keeper(profile),
        }
    }

    /// The administrator of the account's keeper, or else its keeper.
    #[inline]
    pub(crate) fn acting_keeper(&self, profile: &Profile) -> VenueId {
        self.administration(profile).map_or(profile.venue, |one| one.by)
    }

    #[inline]
    fn right(&self, profile: &Profile, signers: &Signers) -> Option<Right> {
        let controls = signers.control(self.controller(profile), profile.venue, self.rules);
        if self.pledge_state(profile).binding().is_some() {
            controls.then_some(Right::Pledge)
        } else if controls {
            Some(Right::Control)
        } else {
            signers.iter().find(|&signer| profile.mandates.contains(signer)).map(Right::Mandate)
        }
    }

    /// Whether `venue` is the account's suspended keeper, and not its own administrator. Pledges
    /// outlast some suspensions, so with a new key it could otherwise leave by way of one.
    pub(super) fn is_shut_out(&self, venue: VenueId, profile: &Profile) -> bool {
        venue == profile.venue
            && self.rules.spares_pledgees()
            && self.suspended.contains(venue)
            && self.administration(profile).is_none_or(|one| one.by != venue)
    }

    fn outlasts_suspension(&self, right: Right, profile: &Profile) -> bool {
        let is_administered = self.administration(profile).is_some();
        match right {
            _ if self.is_held(profile) => false,
            _ if self.is_shut_out(self.controller(profile), profile) => false,
            Right::Control => is_administered,
            Right::Pledge => is_administered || self.honours_pledges.contains(profile.venue),
            Right::Mandate(_) => false,
        }
    }

    /// Whether a restart may have lost the end of this account's mandates, and its keeper has yet
    /// to say.
    #[inline]
    pub(super) fn are_mandates_in_doubt(&self, profile: &Profile) -> bool {
        self.unreviewed.contains(profile.venue)
    }

    /// Whether a failure must tell these signers nothing of the account's balance or restriction.
    #[inline]
    pub(super) fn hides(&self, profile: &Profile, signers: &Signers) -> bool {
        self.is_discreet && !signers.iter().any(|signer| profile.may_be_debited_by(signer))
    }

    /// Whether the account refuses credits, and is hidden. That is no [`Bar`], since it may fail
    /// only a transaction that would otherwise succeed: one that is sure to fail is a free probe.
    #[inline]
    pub(super) fn declines(&self, profile: &Profile, signers: &Signers) -> bool {
        matches!(profile.restriction, Restriction::All) && self.hides(profile, signers)
    }

    /// Why these signers may not add `delta` to the account. Only its sign matters.
    #[inline]
    pub(super) fn bar(&self, profile: &Profile, signers: &Signers, delta: i64) -> Option<Bar> {
        if delta > 0 {
            let is_closed = matches!(profile.restriction, Restriction::All);
            return (is_closed && !self.hides(profile, signers)).then_some(Bar::Restricted);
        }
        let Some(right) = self.right(profile, signers) else { return Some(Bar::NotAuthorised) };
        if self.is_suspended(profile) && !self.outlasts_suspension(right, profile)
            || matches!(right, Right::Mandate(_)) && self.are_mandates_in_doubt(profile)
        {
            return Some(Bar::Suspended);
        }
        let is_restricted = match profile.restriction {
            Restriction::None => false,
            Restriction::Debits | Restriction::All => true,
            Restriction::Pledged(pledge) => matches!(right, Right::Pledge) && pledge.disputed,
        };
        is_restricted.then_some(Bar::Restricted).or(self.issuers_bar(profile))
    }

    /// The meter that moves when these signers add `delta` to an account: its actor's, if there is
    /// one. Only the sign of `delta` matters.
    ///
    /// In a co-signed batch a credit moves no meter. The money may be a cosigner's, and it would
    /// give the actor room to take that money out again.
    #[inline(always)]
    pub(super) fn meter(
        &self,
        profile: &Profile,
        signers: &Signers,
        delta: i64,
    ) -> Option<AccountId> {
        profile.metering.as_ref()?;
        if delta > 0 && !signers.cosigners.is_empty() {
            return None;
        }
        profile.meter(self.mandate_holder(profile, signers)?)
    }

    /// The account's actor, if that acts by a mandate.
    #[inline(always)]
    pub(super) fn mandate_holder(&self, profile: &Profile, signers: &Signers) -> Option<VenueId> {
        match self.right(profile, signers)? {
            Right::Control | Right::Pledge => None,
            Right::Mandate(holder) => Some(holder),
        }
    }
}
