//! What a councillor remembers of its signatures, and what that makes it demand of a restart.
//!
//! The reports may show nothing of a decree whose height is lost. So each right that a decree ends
//! gets a note, and each note that a plan does not honour is an [`Objection`] with its own name.
//!
//! Invariants:
//! - A waiver silences one objection, to one plan.
//! - A signature silences none, since its decree may never pass. Only a proved state does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::state::CouncilState;
use tidewater_types::{
    Chain, Decree, Digest, Epoch, HandOver, Header, Order, Pledgees, PublicKey, Suspension, VenueId,
};

use crate::offices::Tenure;
use crate::orders::{keys_stopped_by, pending_in, state_in};
use crate::pool::Pool;
use crate::suspensions::{Suspensions, proved};
use crate::{Proposal, Refusal};

/// What one councillor has signed on one chain. It must be saved before a signature is shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notes {
    /// The plan that it has picked, by the digest of the hand-over or the genesis before it.
    pub(crate) plans: BTreeMap<Digest, Digest>,
    /// The suspensions that it has signed.
    suspensions: Vec<Note<Suspended>>,
    /// The venues that it has agreed to resume.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    resumptions: Vec<Note<Named>>,
    /// What it has agreed to for any office.
    #[serde(default)]
    appointments: Vec<Note<Tenure>>,
    /// The venues whose keys it has agreed to replace or remove.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    keys: Vec<Note<Rekeyed>>,
    /// The epoch and the serial of each decree that it has signed to change the charter.
    #[serde(default)]
    endings: BTreeSet<(Epoch, u64)>,
    /// The names of the objections that it has waived, by the plan's digest.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    waived: BTreeMap<Digest, BTreeSet<String>>,
    /// Those that it waives for the next plan that it is shown.
    #[serde(skip)]
    waiving: BTreeSet<String>,
}

/// One thing that a decree does, if it passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Note<T> {
    #[serde(flatten)]
    what: T,
    epoch: Epoch,
    serial: u64,
    /// Several decrees may have one serial. An earlier release did not note which.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    decree: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Suspended {
    order: Suspension,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Named {
    venue: VenueId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Rekeyed {
    venue: VenueId,
    /// Its new key, unless it is left with none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key: Option<PublicKey>,
}

/// A reason to refuse a plan, which only the councillor's own word can overrule.
struct Objection {
    name: String,
    /// The serial of its decree, if it is about one.
    serial: Option<u64>,
    refusal: Refusal,
}

impl<T> Note<T> {
    fn place(&self) -> (Epoch, u64) {
        (self.epoch, self.serial)
    }

    /// It ends with the start of the digest that `council review` shows.
    fn name(&self, subject: &str) -> String {
        match self.decree {
            Some(digest) => format!("{subject}-{}", &digest.to_string()[..12]),
            None => format!("{subject}-{}.{}", self.epoch, self.serial),
        }
    }
}

fn note<T: PartialEq>(notes: &mut Vec<Note<T>>, what: T, decree: &Decree, epoch: Epoch) {
    let new = Note { what, epoch, serial: decree.serial, decree: Some(decree.digest()) };
    if !notes.contains(&new) {
        notes.push(new);
    }
}

/// The objections of the notes on each subject, but for those that a later one has replaced.
///
/// A later note counts for that only if it is `settled`: a proved state is at least as late, and so
/// shows what became of both. It does not show that of a note which `outlasts` it, whose decree
/// could still pass afterwards.
fn of_the_latest<'a, T: 'a>(
    notes: impl Iterator<Item = &'a Note<T>>,
    (waived, settled): (&BTreeSet<String>, (Epoch, u64)),
    subject: impl Fn(&T) -> String,
    outlasts: impl Fn(&Note<T>) -> bool,
    object: impl Fn(&Note<T>, String) -> Option<Refusal>,
) -> Vec<Objection> {
    let named = notes.map(|it| (it, it.name(&subject(&it.what))));
    let standing = Vec::from_iter(named.filter(|(_, name)| !waived.contains(name)));
    let mut latest = BTreeMap::new();
    for (it, _) in standing.iter().filter(|(it, _)| it.place() <= settled) {
        let place = latest.entry(subject(&it.what)).or_insert(it.place());
        *place = it.place().max(*place);
    }
    let objection = |(it, name): (&Note<T>, String)| {
        let is_replaced = latest.get(&subject(&it.what)).is_some_and(|place| *place > it.place());
        let refusal = object(it, name.clone()).filter(|_| !is_replaced || outlasts(it))?;
        Some(Objection { name, serial: Some(it.serial), refusal })
    };
    standing.into_iter().filter_map(objection).collect()
}

impl Notes {
    /// Notes a decree of this `epoch` that the councillor signs.
    pub fn add_decree(&mut self, decree: &Decree, epoch: Epoch) {
        self.endings.extend(decree.changes_charter().then_some((epoch, decree.serial)));
        for (venue, key) in keys_stopped_by(decree) {
            note(&mut self.keys, Rekeyed { venue, key }, decree, epoch);
        }
        for order in &decree.orders {
            if let Some(tenure) = Tenure::given_by(order) {
                // A later order of the same decree replaces it.
                let digest = Some(decree.digest());
                self.appointments
                    .retain(|it| (it.what.office, it.decree) != (tenure.office, digest));
                note(&mut self.appointments, tenure, decree, epoch);
            }
            match *order {
                Order::Suspend(order) => {
                    note(&mut self.suspensions, Suspended { order }, decree, epoch);
                }
                Order::Resume(venue) => note(&mut self.resumptions, Named { venue }, decree, epoch),
                _ => {}
            }
        }
    }

    /// Overrules the objection with this name to the next plan, on the councillor's word that its
    /// decree never took effect, or that a later one has replaced it.
    ///
    /// A decree's serial stands for its objection about a new epoch. If there is none, it stands
    /// for its only objection.
    pub fn waive(&mut self, name: impl ToString) {
        self.waiving.insert(name.to_string());
    }

    /// Refuses a plan under which somebody could act whom a decree has stopped.
    pub(crate) fn check_decrees(
        &mut self,
        proposal: &Proposal,
        ending: &Chain,
    ) -> Result<(), Refusal> {
        let (plan, asked) = (proposal.plan(), std::mem::take(&mut self.waiving));
        if !plan.gives_up {
            return Ok(());
        }
        let mut waived = self.waived.get(&plan.digest()).cloned().unwrap_or_default();
        let (serials, names): (Vec<_>, Vec<_>) =
            asked.into_iter().partition(|it| it.parse::<u64>().is_ok());
        // A command that is repeated must not waive the next objection of the same serial.
        let bare = self.objections(proposal, ending, &BTreeSet::new())?;
        for serial in serials.iter().map(|it| it.parse().ok()) {
            let mut all = Vec::from_iter(bare.iter().filter(|it| it.serial == serial));
            all.dedup_by_key(|it| &it.name);
            let is_of_an_epoch =
                |it: &Objection| matches!(it.refusal, Refusal::MayHaveBegun { .. });
            let meant = all.iter().find(|it| is_of_an_epoch(it) || all.len() == 1);
            waived.extend(meant.map(|it| it.name.clone()));
        }
        waived.extend(names);
        if let Some(first) = self.objections(proposal, ending, &waived)?.into_iter().next() {
            return Err(first.refusal);
        }
        if !waived.is_empty() {
            self.waived.insert(plan.digest(), waived);
        }
        Ok(())
    }

    fn objections(
        &self,
        proposal: &Proposal,
        ending: &Chain,
        waived: &BTreeSet<String>,
    ) -> Result<Vec<Objection>, Refusal> {
        let (plan, at_base) = (proposal.plan(), proposal.council_at_base());
        let after = state_in(ending, at_base)?.after_hand_over(plan)?;
        let later =
            Vec::from_iter(proposal.lost_council.iter().filter_map(|it| proved(it, ending)));
        if !later.is_empty() {
            Suspensions::undone(ending, (&plan.base, at_base), &Pool::default(), &later, |_| true)
                .check(plan, ending)?;
        }
        let last = later.first().map(|(_, state)| &**state).or(at_base);
        let settled = last.map(|it| (it.charter.epoch, it.serial)).unwrap_or_default();
        // The base's serial shows nothing: a fork that nobody has reported uses serials again.
        let may_be_lost = |epoch: Epoch| epoch >= plan.base.epoch();
        let has_new_key = |venue: VenueId, epoch| {
            let key = plan.charter.venues.get(venue.index()).map(|it| &it.key);
            ending.in_epoch(epoch).is_some_and(|it| it.venue_key(venue) != key)
        };

        let endings = self.endings.iter().filter(|(epoch, _)| *epoch == ending.epoch());
        let mut all = Vec::from_iter(endings.map(|&(_, serial)| {
            let name = format!("epoch-{serial}");
            let refusal = Refusal::MayHaveBegun { serial, name: name.clone() };
            Objection { name, serial: Some(serial), refusal }
        }));

        // One of an earlier epoch may have passed only after the base, unless that is proved to
        // have ended it.
        let was_waiting = |it: &Note<Suspended>| match at_base {
            Some(base) => base.could_suspend(it.what.order.venue, it.epoch, it.serial),
            None => ending.charter().rules().keeps_signed_suspensions(),
        };
        // One that was signed in advance outlasts any `resume` or suspension that never passed.
        let outlasts = |it: &Note<Suspended>| {
            last.is_some_and(|state| state.could_suspend(it.what.order.venue, it.epoch, it.serial))
        };
        let is_lifted = |it: &Note<Suspended>| {
            let Suspension { venue, .. } = it.what.order;
            let lifts = |by: &Note<Named>| {
                by.what.venue == venue && it.place() < by.place() && by.place() <= settled
            };
            self.resumptions.iter().any(lifts) && !outlasts(it)
        };
        let lost = (self.suspensions.iter())
            .filter(|it| (may_be_lost(it.epoch) || was_waiting(it)) && !is_lifted(it));
        let subject = |it: &Suspended| format!("suspension-{}", it.order.venue);
        all.extend(of_the_latest(lost, (waived, settled), subject, outlasts, |it, name| {
            let Suspension { venue, pledgees } = it.what.order;
            let is_kept = after.suspended.contains(venue)
                && (has_new_key(venue, it.epoch) || after.suspended_keys.contains(venue))
                && (pledgees == Pledgees::Keep || !after.honours_pledges.contains(venue));
            (!is_kept).then_some(Refusal::DropsSuspension { venue, serial: it.serial, name })
        }));

        let lost = self.appointments.iter().filter(|it| may_be_lost(it.epoch));
        all.extend(of_the_latest(
            lost,
            (waived, settled),
            |it| it.office.name(),
            |_| false,
            |it, name| {
                let former = it.what.exceeded_in(&after);
                let (office, venue) = (it.what.office.in_words(), at_base.and(former));
                (at_base.is_none() || former.is_some_and(|venue| after.has_working_key(venue)))
                    .then_some(Refusal::RestoresOffice { office, venue, serial: it.serial, name })
            },
        ));

        // The hand-over that ended an earlier epoch has said what became of its keys.
        let lost = self.keys.iter().filter(|it| it.epoch == ending.epoch());
        all.extend(of_the_latest(
            lost,
            (waived, settled),
            |it| format!("key-{}", it.venue),
            |_| false,
            |it, name| {
                let venue = it.what.venue;
                (after.has_working_key(venue) && !has_new_key(venue, it.epoch))
                    .then_some(Refusal::RestoresKey { venue, serial: it.serial, name })
            },
        ));

        let states = at_base.into_iter().chain(last);
        let withdrawn = states.flat_map(|it| self.withdrawn_keys(it, settled.1, proposal, ending));
        all.extend(withdrawn.chain(former_council(proposal, ending, &later)));
        all.retain(|it| !waived.contains(&it.name));
        Ok(all)
    }

    /// The plan may take a key from the decree that is pending in `state`. A later decree that
    /// changes the charter replaces that one, as when the key turns out to be an impostor's.
    fn withdrawn_keys(
        &self,
        state: &CouncilState,
        settled: u64,
        proposal: &Proposal,
        ending: &Chain,
    ) -> Vec<Objection> {
        let Some(pending) = pending_in(state, ending) else { return Vec::new() };
        // A decree up to `settled` has replaced it only if a proof shows so.
        let proved = proposal.pending_decree(ending, None).map_or(0, |it| it.serial);
        let may_replace =
            |serial| serial > pending.serial && (serial > settled || serial == proved);
        let later = self.endings.iter().filter(|it| it.0 == ending.epoch() && may_replace(it.1));
        let mut all = Vec::new();
        for (venue, key) in keys_stopped_by(pending) {
            if key.is_none() || proposal.plan().charter.venue_key(venue) != key.as_ref() {
                continue;
            }
            let what = Rekeyed { venue, key };
            for &(epoch, serial) in later.clone() {
                if !self.keys.iter().any(|it| it.what == what && it.place() == (epoch, serial)) {
                    let name = format!("new-key-{venue}-{serial}");
                    let refusal = Refusal::InstallsKey { venue, serial, name: name.clone() };
                    all.push(Objection { name, serial: Some(serial), refusal });
                }
            }
        }
        all
    }
}

/// Any two majorities of one council share a councillor, whose notes then speak. Those of two
/// councils need not. So a plan that loses a former council's heights must prove what that had
/// decided by its end, as one of the `lost` states.
fn former_council(
    proposal: &Proposal,
    ending: &Chain,
    lost: &[(Header, Arc<CouncilState>)],
) -> Option<Objection> {
    let plan = proposal.plan();
    let council_in = |epoch| {
        let chain = ending.in_epoch(epoch).expect("earlier epochs are known");
        (chain.charter().threshold, chain.charter().councillors.clone())
    };
    let replaces_the_council = |epoch: Epoch| {
        let former = council_in(epoch - 1);
        former.0 > 0 && former != council_in(epoch)
    };
    let mut plans = ending.hand_overs().into_iter().take(ending.epoch().0 as usize);
    let last = plans.rfind(|it| replaces_the_council(it.plan.epoch()))?;
    let (end, epoch) = (last.plan.base, last.plan.epoch());
    let is_proved = |(header, _): &(Header, _)| {
        header.epoch() >= epoch || header.next_position() >= end.next_position()
    };
    let is_lost = plan.base.epoch() < epoch && plan.base.next_position() < end.next_position();
    // The councillors of an earlier restart have judged that loss, and it has kept their demands.
    let has_judged = |it: &Arc<HandOver>| {
        it.plan.gives_up && it.plan.epoch() > epoch && it.plan.base == plan.base
    };
    let is_lost =
        is_lost && !ending.hand_overs().iter().take(ending.epoch().0 as usize).any(has_judged);
    let name = format!("council-{epoch}");
    let refusal = Refusal::FormerCouncil { epoch, name: name.clone() };
    let objection = Objection { name, serial: None, refusal };
    (is_lost && !lost.iter().any(is_proved)).then_some(objection)
}
