//! A plan on its way round the signers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::api::CouncilRead;
use tidewater_types::state::{CouncilProof, CouncilState};
use tidewater_types::{
    CertifiedHeader, Chain, Decree, HandOver, Height, Plan, ProofError, Signature, ValidatorId,
};
use tidewater_validator::{UnloggedGraph, UnloggedHeight};

use crate::council::{call_for, sift};
use crate::orders::{keys_stopped_by, pending_in};
use crate::suspensions::proved;
use crate::{Heights, Landmarks, Orders, Rebuilt, Refusal, Room, Snapshot, Testimony};

/// A plan, the signatures on it so far, and the heights that lead to its base.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The plan, with too few signatures or enough.
    pub hand_over: HandOver,
    /// The councillors' calls on the validators to sign it, in rising order of councillor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<(u8, Signature)>,
    /// Certified heights. They end with the base, or just below the rebuilt ones.
    pub heights: Heights,
    /// The heights up to the base that no log holds, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rebuilt: Option<Rebuilt>,
    /// A state at one of `heights`, if some reporter's folder has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<Snapshot>,
    /// Some earlier headers, by which a folder finds where its fork began.
    #[serde(default)]
    pub landmarks: Landmarks,
    /// The orders from which the plan's charter follows.
    #[serde(default)]
    pub orders: Orders,
    /// The highest height with payments that the drafter knew of and could not keep. It is only a
    /// warning: each signer judges by its own folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaves_out: Option<Height>,
    /// The highest such height that the drafter's reports could have given, so that a signer must
    /// consent to its loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drops: Option<Height>,
    /// The height of the newest receipt that the drafter was shown, and that the plan undoes. A
    /// signer must consent to that, since an export or a folder with no seat may still hold it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undoes_receipt: Option<Height>,
    /// Receipts that the plan is meant to keep, and that lie below `heights`. Only a signer whose
    /// log reaches back to one can check it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<Arc<CertifiedHeader>>,
    /// If it gives heights up, what the reporters signed.
    #[serde(default, rename = "statements", skip_serializing_if = "Testimony::is_empty")]
    pub testimony: Testimony,
    /// The certificates that showed the drafter a fork, since a signer's reports may lack them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fork: Vec<Arc<CertifiedHeader>>,
    /// If it gives heights up, what the council had decided at the base. A councillor has no ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub council: Option<CouncilProof>,
    /// The same after the last decree that it leaves out, and of which a report has that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_council: Option<CouncilRead>,
    /// The serial of the last decree that the drafter knows to have passed in the lost heights.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_decree: Option<u64>,
    /// The serial of the decree that the drafter knows to be waiting for its epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drops_pending: Option<u64>,
    /// The venues whose ids the upgrade to protocol 12 restricts. It is only a warning.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rooms: Vec<Room>,
}

impl Proposal {
    pub(crate) fn new(plan: Plan, heights: Heights) -> Self {
        Self {
            hand_over: HandOver { plan, validators: Vec::new(), councillors: Vec::new() },
            calls: Vec::new(),
            heights,
            rebuilt: None,
            state: None,
            landmarks: Landmarks::default(),
            orders: Orders::default(),
            leaves_out: None,
            drops: None,
            undoes_receipt: None,
            receipts: Vec::new(),
            testimony: Testimony::default(),
            fork: Vec::new(),
            council: None,
            lost_council: None,
            last_decree: None,
            drops_pending: None,
            rooms: Vec::new(),
        }
    }

    /// The plan.
    pub fn plan(&self) -> &Plan {
        &self.hand_over.plan
    }

    /// Checks the plan and its heights, but no signature on the plan. Gives the epoch that it ends.
    pub fn check(&self, chain: &Chain) -> Result<Chain, Refusal> {
        let epoch = self.plan().epoch() - 1;
        let ending = chain.in_epoch(epoch).ok_or(ProofError::UnknownEpoch(epoch))?;
        self.plan().check(&ending)?;
        if self.plan().charter.version > ending.newest_version() {
            let problem = "is for a later protocol, and only that release's program takes part";
            return Err(ProofError::BadHandOver(problem).into());
        }
        let reached = self.rebuilt.as_ref().map_or(&self.heights, |it| &it.heights).last();
        let Some(last) = self.heights.last().filter(|_| reached == Some(&self.plan().base)) else {
            return Err(ProofError::BadHandOver("does not show its base to be certified").into());
        };
        if self.plan().base.height.since(last.height) > self.plan().rebuilt {
            return Err(ProofError::BadHandOver("makes more heights again than it says").into());
        }
        self.heights.verify(chain)?;
        self.rebuilt.iter().try_for_each(|it| it.heights.check_after(last))?;
        Ok(ending)
    }

    /// Refuses to begin on a plan of an earlier release. Its councillors signed first and kept no
    /// notes, so it is safe only among validators who sign one plan.
    pub(crate) fn check_version(&self) -> Result<(), Refusal> {
        let problem = "is for an earlier protocol, and only that release's program signs it";
        let is_current = self.plan().charter.rules().can_be_run();
        Ok(is_current.then_some(()).ok_or(ProofError::BadHandOver(problem))?)
    }

    /// The serials of the decrees that it undoes, as far as its drafter knows.
    pub fn undone_decrees(&self, ending: &Chain) -> Option<(u64, u64)> {
        let first = self.council_at_base()?.serial + 1;
        let last = self.last_decree.max(self.lost_council(ending).map(|it| it.serial));
        last.filter(|last| *last >= first).map(|last| (first, last))
    }

    /// The serial of the pending decree that it drops.
    pub fn dropped_decree(&self, ending: &Chain) -> Option<u64> {
        self.drops_pending.max(self.pending_decree(ending, None).map(|it| it.serial))
    }

    /// The council's state after the last decree that it leaves out, if the proposal proves that.
    pub(crate) fn lost_council(&self, ending: &Chain) -> Option<Arc<CouncilState>> {
        Some(proved(self.lost_council.as_ref()?, ending)?.1)
    }

    /// The decree that was waiting for its epoch: that of the base, unless a lost one replaced it.
    pub(crate) fn pending_decree(
        &self,
        ending: &Chain,
        at_base: Option<&CouncilState>,
    ) -> Option<Decree> {
        let lost = self.lost_council(ending).filter(|_| self.plan().gives_up);
        let states = lost.as_deref().into_iter().chain(at_base.or(self.council_at_base()));
        states.filter_map(|it| pending_in(it, ending)).max_by_key(|it| it.serial).cloned()
    }

    /// The council's state at the base, if the proposal proves that.
    pub(crate) fn council_at_base(&self) -> Option<&CouncilState> {
        Some(self.council.as_ref()?.verify(self.plan().base.state).ok()?)
    }

    /// Checks as much of what the plan changes as one can who has no folder.
    pub fn check_terms(&self, ending: &Chain) -> Result<(), Refusal> {
        match self.plan().online {
            Some(_) => self.check_ending(ending),
            None => self.check_orders(ending, None),
        }
    }

    /// Checks that the orders are allowed, and that the plan does just what they say. Whoever has
    /// the council's state `at_base` gives it. Every signer checks this, so nobody else need.
    pub fn check_orders(
        &self,
        ending: &Chain,
        at_base: Option<&CouncilState>,
    ) -> Result<(), Refusal> {
        let (plan, (mut charter, suspends, honours_pledges)) =
            (self.plan(), self.orders.carry_out(ending, at_base)?);
        // A chain that cannot be run goes to the version of whichever release drafts its plan.
        if !ending.rules().can_be_run() {
            charter.version = plan.charter.version;
        }
        if (&charter, &suspends, &honours_pledges)
            != (&plan.charter, &plan.suspends, &plan.honours_pledges)
        {
            return Err(ProofError::BadHandOver("changes more or less than its orders say").into());
        }
        let Some(pending) = self.pending_decree(ending, at_base) else { return Ok(()) };
        let stays =
            |venue| charter.venue_key(venue).is_some_and(|it| Some(it) == ending.venue_key(venue));
        if keys_stopped_by(&pending).into_iter().any(|(venue, _)| stays(venue)) {
            return Err(
                ProofError::BadHandOver("keeps a key that a pending decree replaces").into()
            );
        }
        Ok(())
    }

    /// Refuses a plan whose review would not name the decree that is pending `at_base`.
    pub(crate) fn check_names_pending(
        &self,
        ending: &Chain,
        at_base: Option<&CouncilState>,
    ) -> Result<(), Refusal> {
        let pending = self.pending_decree(ending, at_base).map(|it| it.serial);
        let hidden = pending.filter(|_| self.dropped_decree(ending) < pending);
        hidden.map_or(Ok(()), |serial| Err(Refusal::HidesDecree(serial)))
    }

    /// All its heights up to the base. The rebuilt ones are certified once enough have signed.
    pub(crate) fn certified_heights(&self, ending: &Chain) -> Heights {
        let rebuilt = self.rebuilt.iter().flat_map(|it| it.certified(ending));
        self.heights.all().iter().cloned().chain(rebuilt).collect()
    }

    /// Those of the heights `ordered` above its certified ones that it does not make again.
    pub(crate) fn left_out_of<'a>(&self, ordered: &'a [UnloggedHeight]) -> &'a [UnloggedHeight] {
        let rebuilt = self.rebuilt.iter().flat_map(|it| it.heights.all());
        let kept = ordered.iter().zip(rebuilt).take_while(|(it, of)| it.is_ordered_in(of));
        &ordered[kept.count()..]
    }

    pub(crate) fn rebuilt_count(&self) -> u64 {
        self.rebuilt.as_ref().map_or(0, |it| it.heights.all().len() as u64)
    }

    /// The validators that gave no report.
    pub fn absent(&self, ending: &Chain) -> Vec<ValidatorId> {
        let has_reported = |id: &ValidatorId| self.plan().tokens.iter().any(|(of, _)| of == id);
        ending.charter().validator_set().iter().filter(|id| !has_reported(id)).collect()
    }

    /// How many signatures may be missing before liars could hide a payment.
    ///
    /// Any quorum will do where signers can read their graphs. Otherwise some honest signer must
    /// hold every ordered parcel. Each is on `least_acks` disks, or on `n - 2f` if it was overdue,
    /// and `f` of those may be liars'.
    pub fn safely_absent(ending: &Chain) -> usize {
        match UnloggedGraph::are_legible_in(ending) {
            true => ending.committee().max_faulty(),
            false if ending.rules().ordered_overdue_parcels() => {
                let committee = ending.committee();
                committee.quorum() - committee.max_faulty() - committee.one_honest()
            }
            false => {
                ending.protocol().least_acks(ending.committee()) - ending.committee().one_honest()
            }
        }
    }

    /// Refuses a plan that says that nothing was paid above its base, if so few `validators` sign it
    /// that `f` liars could make that false.
    pub fn count_absent(plan: &Plan, ending: &Chain, validators: usize) -> Result<(), Refusal> {
        let absent = ending.committee().size().saturating_sub(validators);
        let most = Self::safely_absent(ending);
        if absent > most && !plan.gives_up && plan.online.is_none() {
            return Err(Refusal::TooManyAbsent { absent, most });
        }
        Ok(())
    }

    /// The same by its reports, while it can still be drafted as one that admits to a loss.
    pub fn count_reports(&self, ending: &Chain) -> Result<(), Refusal> {
        match Self::count_absent(self.plan(), ending, self.plan().tokens.len()) {
            Err(Refusal::TooManyAbsent { absent, most }) => {
                Err(Refusal::TooManyUnreported { absent, most })
            }
            counted => counted,
        }
    }

    /// [Checks](Self::check) a copy that has come from a signer, and drops its false signatures. A
    /// liar could otherwise spoil a hand-over for which a quorum has already sealed its folders.
    pub fn sifted(mut self, chain: &Chain) -> Result<Self, Refusal> {
        let ending = self.check(chain)?;
        let HandOver { plan, validators, councillors } = &mut self.hand_over;
        let digest = plan.digest();
        validators.retain(|(seat, signature)| Plan::is_signed(digest, &ending, *seat, signature));
        merge(validators, &[]);
        sift(councillors, &ending, digest);
        sift(&mut self.calls, &ending, call_for(plan));
        self.council.take_if(|proof| proof.verify(plan.base.state).is_err());
        self.lost_council.take_if(|read| proved(read, &ending).is_none());
        self.rebuilt.iter_mut().for_each(|rebuilt| rebuilt.sift(&ending, plan));
        let claimed = std::mem::take(&mut self.landmarks);
        self.landmarks.merge(&claimed, chain);
        Ok(self)
    }

    /// Adds the signatures of another copy, and whatever else a liar has left out of this one or
    /// falsified. Both have been [sifted](Self::sifted).
    pub fn merge(&mut self, mut copy: Self, chain: &Chain) -> Result<(), Refusal> {
        if copy.plan() != self.plan() {
            return Err(Refusal::OtherPlan(self.plan().digest(), copy.plan().digest()));
        }
        if self.rebuilt_count() < copy.rebuilt_count() {
            std::mem::swap(self, &mut copy);
        }
        merge(&mut self.hand_over.validators, &copy.hand_over.validators);
        merge(&mut self.hand_over.councillors, &copy.hand_over.councillors);
        merge(&mut self.calls, &copy.calls);
        self.council = self.council.take().or(copy.council.take());
        self.undoes_receipt = self.undoes_receipt.max(copy.undoes_receipt);
        self.drops_pending = self.drops_pending.max(copy.drops_pending);
        let lost = [self.lost_council.take(), copy.lost_council.take()].into_iter().flatten();
        self.lost_council = lost.max_by_key(lateness);
        if self.check_orders(&self.check(chain)?, None).is_err() {
            self.orders = std::mem::take(&mut copy.orders);
        }
        self.landmarks.merge(&copy.landmarks, chain);
        // An honest signer's copy makes as many heights again as the plan says, and no copy makes more.
        if copy.rebuilt_count() < self.rebuilt_count() {
            return Ok(());
        }
        self.heights = self.heights.joined_with(&copy.heights, chain);
        if let Some((own, other)) = self.rebuilt.as_mut().zip(copy.rebuilt) {
            merge(&mut own.signatures, &other.signatures);
        }
        let is_true = |state: &Snapshot| state.advance(chain, &self.heights).is_some();
        if self.state != copy.state && !self.state.as_ref().is_some_and(is_true) {
            self.state = copy.state;
        }
        Ok(())
    }

    /// Has `chain` follow the hand-over, if enough have signed it.
    pub fn enact(&self, chain: &Chain, allow_absent: bool) -> Result<(), Refusal> {
        let (ending, HandOver { plan, validators, councillors }) =
            (self.check(chain)?, &self.hand_over);
        self.count_validators(&ending)?;
        let (found, needed) = (councillors.len(), ending.charter().threshold.into());
        // The council has signed an online plan's decree.
        if found < needed && plan.online.is_none() {
            return Err(Refusal::NotPicked { found, needed });
        }
        if !allow_absent {
            Self::count_absent(plan, &ending, validators.len())?;
        }
        chain.follow(self.hand_over.clone().into())?;
        Ok(())
    }

    /// Refuses unless a quorum has signed the plan, and enough of those have certified its base.
    pub(crate) fn count_validators(&self, ending: &Chain) -> Result<(), Refusal> {
        let (committee, signers) = (ending.committee(), self.hand_over.validators.len());
        let certifiers = self.rebuilt.as_ref().map_or(signers, |it| it.signatures.len());
        for (what, found, needed) in [
            ("validators' signatures", signers, committee.quorum()),
            ("signatures on its base", certifiers, committee.one_honest()),
        ] {
            if found < needed {
                return Err(Refusal::TooFew { what, found, needed });
            }
        }
        Ok(())
    }
}

/// What orders the council's proved states. A fork's other side may be higher, with fewer decrees.
pub(crate) fn lateness(read: &CouncilRead) -> impl Ord + use<> {
    let header = &read.certified.header;
    (read.proof.state.serial, header.epoch(), header.height)
}

/// Leaves one signature for each signer, in rising order.
pub(crate) fn merge<Id: Copy + Ord, T: Clone>(into: &mut Vec<(Id, T)>, more: &[(Id, T)]) {
    *into = BTreeMap::from_iter(into.iter().chain(more).cloned()).into_iter().collect();
}
