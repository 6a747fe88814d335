//! The file of a hand-over's orders, which are written as a decree's.

use std::path::{Path, PathBuf};

use tidewater_hand_over::{Orders, Refusal};
use tidewater_types::Flaw;

use crate::council::{load_order, read_orders};
use crate::output::Failure;

#[derive(Default)]
pub struct OrdersFile {
    pub orders: Orders,
    path: PathBuf,
    /// The number of each order's line.
    lines: Vec<usize>,
}

impl OrdersFile {
    pub fn load(path: &Path) -> Result<Self, Failure> {
        let (folder, mut contributions) = (path.parent().unwrap_or(Path::new("")), Vec::new());
        let read = |line: &str| {
            let (order, joining) = load_order(line, folder)?;
            contributions.extend(joining);
            Ok(order)
        };
        let (lines, orders) = read_orders(path, read)?.into_iter().unzip();
        Ok(Self { orders: Orders { orders, contributions }, path: path.into(), lines })
    }

    /// Names the line, if the refusal is of one of these orders.
    pub fn explain(&self, refusal: Refusal) -> Failure {
        let (Refusal::BadOrders(Flaw { key, problem }), [_, ..]) = (&refusal, &self.lines[..])
        else {
            return refusal.into();
        };
        let at = key.strip_prefix("orders.").and_then(|at| at.parse::<usize>().ok());
        let place = match at.and_then(|at| self.lines.get(at)) {
            Some(line) => format!("line {line} of"),
            None => format!("the {key} in"),
        };
        let file = self.path.display();
        Failure::new(refusal.code(), format!("{place} {file} {problem}. Nothing was drafted"))
    }
}
