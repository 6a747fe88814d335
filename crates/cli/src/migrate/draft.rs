//! `tidewater migrate draft`.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_hand_over::{Orders, Planner, Proposal, Report};
use tidewater_types::{CertifiedHeader, Chain, Charter, Height, Plan, ProofError, ValidatorId};

use super::files::{PLAN, RECEIPT, REPORT};
use super::orders::OrdersFile;
use super::review::{Known, Review};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// Every validator's report, also of any that has left or awaits its seat. After a fork, list
    /// one of the side to keep first.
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
    /// The height to go on from [default: the highest that the reports lead to].
    #[arg(long, value_name = "H")]
    pub height: Option<u64>,
    /// After lost disks or a fork: go on although that may undo receipts.
    #[arg(long)]
    pub give_up: bool,
    /// A saved receipt, to check that the plan keeps it. Repeat it for each venue's newest.
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// The validators that can give no report. A receipt that only they hold is then undone.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    absent: Vec<u16>,
}

/// The [`Terms`] that decide a plan, with the contents of the files that they name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    orders: Orders,
    height: Option<u64>,
    give_up: bool,
}

/// All that is needed of a saved receipt.
#[derive(Deserialize)]
struct Shown {
    certified: CertifiedHeader,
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
        let file = self.orders_file()?;
        let mut draft = Planner::new(chain, self.height.map(Height), self.give_up);
        for (path, certified) in self.receipt.iter().zip(self.receipts()?) {
            draft.show(&certified).map_err(|why| {
                let advice = match why {
                    ProofError::GivenUp { .. } => "; give that venue's newest receipt that stands",
                    _ => "",
                };
                Failure::new("bad_receipt", format!("{}: {why}{advice}", path.display()))
            })?;
        }
        for report in reports {
            draft.add(report?)?;
        }
        let counted = draft.count_awaited(&self.absent());
        let proposal = draft.finish_with(file.orders.clone()).map_err(|why| file.explain(why))?;
        let plan = proposal.plan();
        if !plan.gives_up && plan.online.is_none() {
            counted?;
            proposal.count_reports(chain)?;
        }
        plan.check(&chain.latest()).map_err(|why| Failure::new("bad_plan", why))?;
        Ok(proposal)
    }

    pub fn receipts(&self) -> Result<Vec<CertifiedHeader>, Failure> {
        self.receipt.iter().map(|path| Ok(RECEIPT.load::<Shown>(path)?.certified)).collect()
    }

    pub fn absent(&self) -> Vec<ValidatorId> {
        self.absent.iter().copied().map(ValidatorId).collect()
    }

    pub fn asked(&self) -> Result<Asked, Failure> {
        let Self { height, give_up, .. } = *self;
        Ok(Asked { orders: self.orders_file()?.orders, height, give_up })
    }

    fn orders_file(&self) -> Result<OrdersFile, Failure> {
        self.orders.as_deref().map_or_else(|| Ok(OrdersFile::default()), OrdersFile::load)
    }
}

impl Asked {
    /// What was asked for `plan`, if it gives nothing up and changes nothing.
    pub fn plainly(plan: &Plan, chain: &Chain) -> Option<Self> {
        let ending = chain.in_epoch(plan.epoch() - 1)?;
        let Charter { epoch, version, .. } = plan.charter;
        let is_plain = plan.charter == Charter { epoch, version, ..ending.charter().clone() }
            && !plan.gives_up;
        is_plain.then(Self::default)
    }
}

impl fmt::Display for Asked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} orders", self.orders.orders.len())?;
        if self.give_up {
            write!(f, ", --give-up")?;
        }
        if let Some(height) = self.height {
            write!(f, ", --height {height}")?;
        }
        Ok(())
    }
}
