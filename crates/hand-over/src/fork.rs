//! The account numbers that both sides of a fork may have given out.
//!
//! Those of the kept side are in use, so they cannot be retired. The plan names them instead, and no
//! client repeats a lost payment to one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{AccountId, CertifiedHeader, Chain, Header, Height, Outcome};

use crate::{Heights, Report};

/// Truly certified headers of any side, each with the certificate that showed it.
#[derive(Clone, Default)]
pub(crate) struct Sides(BTreeMap<Height, Vec<(Header, Arc<CertifiedHeader>)>>);

impl Sides {
    pub(crate) fn add_reported(&mut self, report: &Report, chain: &Chain) {
        let records = report.heights.all().iter().chain(report.stranded.all());
        (records.map(|it| &it.certified))
            .chain(report.landmarks.all())
            .chain(&report.certificates)
            .chain(report.council.iter().map(|(it, _)| it))
            .for_each(|it| self.add(it, chain));
    }

    /// Takes a header, unless it is false.
    pub(crate) fn add(&mut self, certified: &Arc<CertifiedHeader>, chain: &Chain) {
        for header in [certified.header, *certified.signed_header()] {
            let mut known = self.0.get(&header.height).into_iter().flatten();
            if known.all(|(it, _)| *it != header) && certified.verify_unanchored(chain).is_ok() {
                self.0.entry(header.height).or_default().push((header, certified.clone()));
            }
        }
    }

    /// The certificates from which anyone finds the fork that these show, if they show one.
    pub(crate) fn proof(&self, kept: &Heights) -> Vec<Arc<CertifiedHeader>> {
        let rivals = self.lowest_rival(kept).into_iter().flat_map(|it| &self.0[&it.height]);
        rivals.map(|(_, certified)| certified.clone()).collect()
    }

    /// The `disputes_from` of a plan with the `kept` heights.
    pub(crate) fn disputed_from(&self, chain: &Chain, kept: &Heights) -> Option<AccountId> {
        let lowest = self.lowest_rival(kept)?;
        let since = kept.all().iter().filter(|it| it.height() >= lowest.height);
        // A drafter may have taken the outcomes out of a height.
        if follows(lowest, kept) != Some(true) || since.clone().any(|it| it.verify_parts().is_err())
        {
            // Nothing shows where the sides parted, so that may have been as soon as the epoch began.
            return chain
                .in_epoch(lowest.epoch())?
                .fewest_accounts()
                .try_into()
                .ok()
                .map(AccountId);
        }
        let outcomes = since.flat_map(|it| &it.results).flat_map(|it| it.outcomes.iter());
        let number = |outcome| match outcome {
            Outcome::Opened(it) | Outcome::Metered(it) | Outcome::Listed { account: it, .. } => {
                Some(it)
            }
            _ => None,
        };
        // With none, the plan still says that it has looked into the fork.
        outcomes.filter_map(number).min().or(Some(AccountId(u32::MAX)))
    }

    /// Beyond the `kept` heights, any two headers of one height show a fork, whichever side is kept.
    fn lowest_rival(&self, kept: &Heights) -> Option<&Header> {
        self.0.values().find_map(|all| {
            let is_rival = |it: &&Header| match kept.get(it.height) {
                Some(own) => own.header() != *it,
                None => all.len() > 1 || follows(it, kept) == Some(false),
            };
            all.iter().map(|(it, _)| it).filter(is_rival).min_by_key(|it| follows(it, kept))
        })
    }
}

/// Whether the parent of `header` is among the `kept` heights, if they have that height.
fn follows(header: &Header, kept: &Heights) -> Option<bool> {
    kept.get(header.height - 1).map(|parent| parent.header().digest() == header.previous)
}
