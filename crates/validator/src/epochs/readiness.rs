//! When a validator says in its vertices that it is **ready** for the next epoch.
//!
//! This is its own opinion, and safety needs none of it. But an epoch that begins without a working quorum
//! stalls for good, and the council cannot undo that. A quorum that says ready includes `f + 1` honest
//! validators, each of which has seen a quorum of the new committee up and caught up.

use std::time::Duration;

use tidewater_types::{ValidatorId, ValidatorSet};

use super::Instances;
use crate::Config;
use crate::context::Context;
use crate::finality::{Finality, MAX_UNCERTIFIED};

pub(crate) struct Readiness {
    config: Config,
    /// The decree for which we first lacked nothing but some joiners, and when that was.
    able_since: Option<(u64, Duration)>,
    serial: Option<u64>,
}

impl Readiness {
    pub(crate) fn new(config: &Config) -> Self {
        Self { config: config.clone(), able_since: None, serial: None }
    }

    /// The serial of the decree that our vertices name.
    pub(crate) fn serial(&self) -> Option<u64> {
        self.serial
    }

    /// Works that out again. Only the newest decree is ever named, so a later one withdraws an earlier.
    pub(crate) fn update(
        &mut self,
        instances: &Instances,
        finality: &Finality,
        linked: ValidatorSet,
        cx: &Context,
    ) -> Option<u64> {
        self.serial = None;
        let present = instances.present();
        let next = finality.charters.newest_after(present.epoch())?;
        let (serial, committee) = (next.decree.serial, next.chain.committee());
        let has_caught_up =
            |id: &ValidatorId| cx.peers.get(*id).height + MAX_UNCERTIFIED >= finality.height();
        let able: ValidatorSet =
            linked.iter().filter(has_caught_up).chain([self.config.id]).collect();
        let is_able = next.due <= finality.time()
            && instances.running.iter().map(|instance| instance.epoch()).eq([present.epoch()])
            && next.chain.check_runnable(self.config.may_rehearse).is_ok()
            && !self.config.refused_decrees.contains(&serial)
            && committee.is_quorum(committee.set() & able);
        if is_able {
            self.able_since.take_if(|(earlier, _)| *earlier != serial);
            let (_, since) = *self.able_since.get_or_insert((serial, cx.now));
            let late = committee.set() - present.committee().set() - able;
            let has_waited = cx.now >= since + self.config.tuning.await_joiners;
            self.serial = (late.is_empty() || has_waited).then_some(serial);
        }
        self.serial
    }
}
