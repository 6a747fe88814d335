//! Which protocol brought in each rule.
//!
//! Invariant: a released protocol's part never changes. A new rule goes under the unreleased one.

use crate::protocol::{OLDEST_VERSION, VERSION};
use crate::{Chain, Charter, Genesis, Header, Preview};

/// The rules of one version of the protocol. A later version has all that an earlier one has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules(u32);

macro_rules! rules {
    ($(since $version:literal { $($(#[$doc:meta])+ $name:ident,)+ })+) => {
        impl Rules {
            $($($(#[$doc])+ #[inline] pub const fn $name(self) -> bool { self.0 >= $version })+)+
        }
    };
}

rules! {
    since 10 {
        /// A hand-over can begin an epoch of it.
        can_be_handed_over_to,
        /// A lack of funds names every short account, with its shortfall.
        names_shortfalls,
    }
    since 11 {
        /// A net may come in slices.
        has_slices,
        /// A net repays the draws that it turns out not to need.
        repays_needless_draws,
        /// A cosigner lends no right to another signer's account that it controls.
        withholds_control,
        /// A dropped withdrawal or revocation bars its ids.
        bars_ids,
        /// A venue's leaf records the nonces that a freeing erases.
        keeps_erased_nonces,
        /// A key that an offline hand-over replaces brings a new quota of accounts.
        renews_quotas,
        /// A plan may rebuild heights. One that gives heights up begins a history, and may retire or
        /// dispute account numbers, end read keys, and suspend only a venue's accounts.
        guards_give_ups,
        /// The second core of a test chain ordered an overdue parcel on fewer acknowledgements.
        ordered_overdue_parcels,
    }
    since 12 {
        /// This program's validators run it, and its clients pay on it.
        can_be_run,
        /// Vertices carry notes, so that a decree can end an epoch and a chain can be private. No
        /// chain has a [`crate::Preview`], which alone gave it those before.
        has_notes,
        /// A header's `resume` leaves out a private height's secrets.
        omits_secrets,
        /// A key that a decree replaces brings a new quota too.
        renews_quotas_by_decree,
        /// A charter's parameters can replace the genesis's quota.
        sets_quotas,
        /// A setback leaves a pending decree no more than its whole notice to wait.
        bounds_notices,
        /// No decree changes both the version and the validators.
        upgrades_alone,
        /// Each venue has a ceiling, and no id is ever freed.
        has_ceilings,
        /// A pledge that has lapsed is neither made nor revived.
        lapses_are_final,
        /// A suspension may let pledgees keep their rights, and its venue gains none by a pledge.
        spares_pledgees,
        /// A restart holds each venue until it reopens.
        has_holds,
        /// A large state has fewer checkpoints.
        spaces_checkpoints,
        /// A batch whose `after` is unused waits for it, and what waits outlasts an online epoch.
        keeps_early_batches,
        /// On a private chain a failure, and the answer to a mandate's holder, tell nothing of a
        /// funder, a restriction or a pledge that is not the signers' to read.
        keeps_reasons_private,
        /// A primary's score stands still while it leads, so the first ones leave at the review.
        freezes_leaders_scores,
        /// An issuer can halt its asset and freeze an account, and the council can let it list.
        empowers_issuers,
        /// A decree that only suspends outlasts the decrees that do not decide on its venues.
        keeps_signed_suspensions,
        /// A vertex can refuse its vote to leaders that it cites.
        has_refusals,
    }
    since 13 {
        /// Books number a private height's movements for each keeper, as its view does. They once
        /// counted other venues' too, and users have stored those numbers.
        counts_lines_by_keeper,
        /// A view proves a net's reference where a trade's own stands in its place.
        shows_nets_references,
        /// The path of an answer begins with a digest of the venues that it covers.
        answers_say_whom_they_cover,
        /// An epoch's first height gathers its batches under that epoch's charter.
        gathers_in_its_own_epoch,
        /// After any halt a pledge lasts a day, as after a freeze.
        gives_a_day_after_halts,
        /// A pledge that would be void fails.
        refuses_void_pledges,
        /// A height leaves out a pledgee's debit unless a right clock held it before the pledge's
        /// end. To show that, a parcel may have a deadline of its own.
        lists_only_in_time,
        /// A full height keeps room for each carrier's lightest parcels with deadlines.
        keeps_room_for_deadlines,
        /// A height leaves out the batches that would cost it far more than their weight.
        rations_dear_batches,
        /// A draw spends the room that its actor has on the funder.
        draws_spend_room,
        /// A decree that has waited is released only as a batch with its deadline would be.
        dates_waiting_decrees,
        /// Only the slices of one net are netted together.
        joins_only_slices,
        /// A debit of a meter or a retired number meets no hold.
        holds_only_accounts,
        /// No mandate acts until the account's keeper has reopened, even if its hold is lifted.
        mandates_await_reopening,
        /// A validator canvasses its peers for its callers. An older program would take those
        /// messages for nonsense.
        validators_canvass,
    }
}

/// Protocol 9's, whose state has no charter to name a version.
impl Default for Rules {
    fn default() -> Self {
        Self(OLDEST_VERSION)
    }
}

impl Rules {
    /// Those of `version`.
    pub const fn of(version: u32) -> Self {
        Self(version)
    }

    /// Whether an epoch with these rules and this `preview` can be private.
    pub(crate) fn allows_privacy(self, preview: Preview) -> bool {
        self.has_notes() || !preview.is_none()
    }
}

impl Genesis {
    /// The rules of epoch 0.
    pub fn rules(&self) -> Rules {
        Rules(self.protocol_version)
    }
}

impl Charter {
    /// The rules of its epoch.
    pub fn rules(&self) -> Rules {
        Rules(self.version)
    }

    /// The version after an offline hand-over that orders none. It rises only if it must, since
    /// validators and auditors that have an older program would stop.
    pub fn version_handed_on(&self) -> u32 {
        if self.rules().can_be_run() { self.version } else { VERSION }
    }
}

impl Chain {
    /// The rules of this epoch.
    pub fn rules(&self) -> Rules {
        self.charter().rules()
    }
}

impl Header {
    /// The rules of its epoch.
    pub fn rules(&self) -> Rules {
        Rules(self.version())
    }
}
