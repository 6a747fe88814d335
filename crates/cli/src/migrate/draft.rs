//! `tidewater migrate draft`.

use std::path::PathBuf;

use tidewater_hand_over::{Draft, Proposal, Report};
use tidewater_types::{Chain, Height, Preview};

use super::files::{PLAN, REPORT};
use super::orders;
use super::review::{Known, Review};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The reports of a quorum, and best of all. After a fork, list one of the side to keep first.
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// Where to write the plan.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    known: Known,
    #[command(flatten)]
    pub format: Format,
}

/// What the drafter chooses.
#[derive(clap::Args)]
pub struct Terms {
    /// Orders, one a line, that change the venues, the council, the auditors or parameters.
    #[arg(long, value_name = "FILE")]
    orders: Option<PathBuf>,
    /// The height to go on from [default: the highest reported].
    #[arg(long, value_name = "H")]
    height: Option<u64>,
    /// After lost disks or a fork: go on although that may undo receipts.
    #[arg(long)]
    give_up: bool,
    /// On a test chain, the previews that the new epoch runs [default: the same].
    #[arg(long, value_name = "PARTS")]
    preview: Option<Preview>,
}

pub fn run(options: &Options) -> Result<Review, Failure> {
    let chain = options.known.load()?;
    let reports = options.reports.iter().map(|path| REPORT.load(path));
    Review::of(&PLAN.save(&options.out, || options.terms.draft(&chain, reports))?, &chain)
}

impl Terms {
    pub fn draft(
        &self,
        chain: &Chain,
        reports: impl Iterator<Item = Result<Report, Failure>>,
    ) -> Result<Proposal, Failure> {
        let mut draft = Draft::new(chain, self.height.map(Height), self.give_up);
        for report in reports {
            draft.add(report?)?;
        }
        let mut proposal = draft.finish()?;
        let plan = &mut proposal.hand_over.plan;
        plan.preview = self.preview.unwrap_or(plan.preview);
        if let Some(path) = &self.orders {
            orders::carry_out(path, &chain.latest(), &mut plan.charter)?;
        }
        plan.check(&chain.latest()).map_err(|why| Failure::new("bad_plan", why))?;
        Ok(proposal)
    }
}
