//! The chains of four real validators on which these tests run.

use std::path::Path;

use anyhow::Result;
use tidewater_cli::testnet::{Founding, LocalNetwork};
use tidewater_node::NodeConfig;
use tidewater_types::LedgerFile;

/// The chain for a new test. It has [a past](Founding::with_a_past), and serves only its members.
pub async fn with_a_past(dir: &Path, ledger: &LedgerFile) -> Result<LocalNetwork> {
    let (strangers_may_read, strangers_may_submit) = (Some(false), Some(false));
    let base = NodeConfig { strangers_may_read, strangers_may_submit, ..NodeConfig::default() };
    start(base, Founding::default().with_a_past(), dir, ledger).await
}

/// An open chain at its genesis.
pub async fn fresh(dir: &Path, ledger: &LedgerFile) -> Result<LocalNetwork> {
    fresh_from(NodeConfig::default(), Founding::default(), dir, ledger).await
}

/// A chain at its genesis. `.ci/past` gives it a past, and lets tests that bring no key read it.
pub async fn fresh_from(
    base: NodeConfig,
    founding: Founding,
    dir: &Path,
    ledger: &LedgerFile,
) -> Result<LocalNetwork> {
    if std::env::var_os("WITH_A_PAST").is_none() {
        return start(base, founding, dir, ledger).await;
    }
    let strangers_may_read = base.strangers_may_read.or((!founding.private).then_some(true));
    start(NodeConfig { strangers_may_read, ..base }, founding.with_a_past(), dir, ledger).await
}

async fn start(
    base: NodeConfig,
    founding: Founding,
    dir: &Path,
    ledger: &LedgerFile,
) -> Result<LocalNetwork> {
    let program = Path::new(env!("CARGO_BIN_EXE_tidewater"));
    LocalNetwork::start_from(base, founding, program, dir, 4, ledger, "none").await
}
