//! One stopped validator's files: its config, its key, its hand-overs and its locked data folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_hand_over::StoppedValidator;
use tidewater_node::store_options;
use tidewater_settings::{KeyFile, OldConfig, load_chain, opening_state};
use tidewater_store::Folder;
use tidewater_types::{Chain, ValidatorId};

use crate::output::Failure;

/// A check that the config is of the chain that was meant.
#[derive(clap::Args)]
pub struct Expected {
    /// The chain's genesis file [default: the one that the config names].
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
}

pub struct Home {
    pub file: OldConfig,
    pub stopped: StoppedValidator<'static>,
}

impl Home {
    /// Of a validator that sits in the latest epoch that it knows.
    pub fn open(config: &Path, expected: &Expected) -> Result<Self, Failure> {
        let home = Self::open_any(config, expected)?;
        if home.chain().charter().validator_of(&home.stopped.key.public()).is_none() {
            let message = format!(
                "{} is of a validator that has no seat in epoch {}; it only runs `apply`",
                config.display(),
                home.chain().epoch()
            );
            return Err(Failure::new("bad_key", message));
        }
        Ok(home)
    }

    /// The same, or of one that has left, or is waiting for its seat.
    pub fn open_any(config: &Path, expected: &Expected) -> Result<Self, Failure> {
        let file = OldConfig::load(config)?;
        let chain = Arc::new(file.config.load_chain()?);
        if let Some(genesis) = &expected.genesis
            && load_chain(genesis)?.id() != chain.id()
        {
            let (config, genesis) = (config.display(), genesis.display());
            return Err(Failure::new(
                "wrong_chain",
                format!("{config} is not of {genesis}'s chain"),
            ));
        }
        let key = KeyFile::load_for(&file.config.key_file, &chain)?;
        let validator = file.config.number_in(&chain, &key.public()).ok_or_else(|| {
            Failure::new("bad_key", "the key is no validator's; check `key_file` and `genesis`")
        })?;
        let disk = Arc::new(Folder::lock(&file.config.data_dir)?);
        let options = store_options(&file.config, chain.clone(), validator);
        let accounts = file.config.accounts_file.clone();
        let opening = move || opening_state(&chain, &accounts).map_err(|why| why.to_string());
        Ok(Self {
            file,
            stopped: StoppedValidator { disk, options, key, opening: Box::new(opening) },
        })
    }

    /// Fails if `apply` could not write one of its files outside the log. It comes after the seal,
    /// when the old epoch can no longer run.
    pub fn try_writing(&self) -> Result<(), Failure> {
        self.file.config.try_saving_epochs()?;
        Ok(self.file.try_commenting_out()?)
    }

    pub fn chain(&self) -> &Chain {
        &self.stopped.options.chain
    }

    pub fn validator(&self) -> ValidatorId {
        self.stopped.options.validator
    }
}
