//! One stopped validator's files: its config, its key, its hand-overs and its locked data folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_hand_over::{Report, Reporting, StoppedValidator};
use tidewater_node::store_options;
use tidewater_settings::{KeyFile, OldConfig, load_chain, opening_state};
use tidewater_store::{Folder, owner_of};
use tidewater_types::{Chain, Charter, Height, SecretKey, ValidatorId};

use crate::history_folder::Reader;
use crate::operator::history::{Span, Target};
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
        if !home.stopped.has_seat() {
            let message = format!(
                "{} is of a validator that has no seat in epoch {}; it only runs `report` and \
                 `apply`",
                config.display(),
                home.chain().epoch()
            );
            return Err(Failure::new("bad_key", message));
        }
        Ok(home)
    }

    /// The same, or of one that has left, or is waiting for its seat.
    pub fn open_any(config: &Path, expected: &Expected) -> Result<Self, Failure> {
        let (file, chain) = load(config, expected)?;
        let key = KeyFile::load_for(&file.config.key_file, &chain)?;
        let validator = file.config.number_in(&chain, &key.public()).ok_or_else(|| {
            Failure::new("bad_key", "the key is no validator's; check `key_file` and `genesis`")
        })?;
        let disk = Arc::new(Folder::lock(&file.config.data_dir)?);
        Ok(Self::new(file, chain, (validator, key), disk))
    }

    /// The same, or of one whose key is gone. Its heights need no key to prove them.
    pub fn open_to_report(config: &Path, expected: &Expected) -> Result<Self, Failure> {
        let (file, chain) = load(config, expected)?;
        if !matches!(file.config.key_file.try_exists(), Ok(false)) {
            return Self::open_any(config, expected);
        }
        let disk = Arc::new(Folder::lock(&file.config.data_dir)?);
        let Some(validator) = owner_of(&*disk)? else {
            drop(disk);
            return Self::open_any(config, expected);
        };
        let stranger = SecretKey::from_seed(rand::random());
        let key = chain.last_entry(validator).map_or(stranger.public(), |entry| entry.key);
        let mut home = Self::new(file, chain, (validator, stranger), disk);
        home.stopped.options.key = key;
        Ok(home)
    }

    fn new(
        file: OldConfig,
        chain: Arc<Chain>,
        (validator, key): (ValidatorId, SecretKey),
        disk: Arc<Folder>,
    ) -> Self {
        let options = store_options(&file.config, chain.clone(), validator, key.public());
        let accounts = file.config.accounts_file.clone();
        let opening = move || opening_state(&chain, &accounts).map_err(|why| why.to_string());
        Self { file, stopped: StoppedValidator { disk, options, key, opening: Box::new(opening) } }
    }

    /// The folder's report, with what the validator has kept beside it.
    pub fn describe(&self, asked: Reporting) -> Result<Report, Failure> {
        let (remembered, chain) = (self.file.config.load_council()?, self.chain().latest());
        // No drafter could verify that proof, and so a plan would lift its suspensions in silence.
        let states = remembered.iter().map(|it| &it.proof.state);
        if let Some(later) = states
            .filter(|it| it.chain == chain.id() && !it.suspended.is_empty())
            .find(|it| it.charter.epoch > chain.epoch())
        {
            let suspended = Vec::from_iter(later.suspended.iter().map(|it| it.to_string()));
            let message = format!(
                "this validator's `epochs.json.council` is of epoch {}, and its epochs file ends \
                 with epoch {}. Ask operators and venues for a later `epochs.json`, and have all \
                 `migrate apply` it. If nobody has one, move that note and any copy in \
                 `second-disk` away, and tell the council that a restart will lose its decrees up \
                 to number {}. These venues were suspended: [{}]",
                later.charter.epoch,
                chain.epoch(),
                later.serial,
                suspended.join(", "),
            );
            return Err(Failure::new("epoch_ended", message));
        }
        Ok(Report { remembered, ..self.stopped.describe(asked, rand::random())? })
    }

    /// Adds the heights of an exported `history` that lead on from the folder's own. An operator who
    /// names a `height` vouches for those up to there.
    pub fn take_history(&self, history: &Path, height: Option<Height>) -> Result<(), Failure> {
        let (chain, disk) = (self.stopped.options.chain.clone(), self.stopped.disk.clone());
        let last = Reader::open(history, chain.clone(), None)?.last();
        let (id, key) = (self.validator(), self.stopped.options.key.clone());
        let target = Target { config: self.file.path(), chain, disk, id, key, peers: None };
        match target.restore(history, Span::Onward(height)) {
            // The command is repeated, for another plan.
            Err(Failure { code: "data_folder_sealed", .. }) if self.stopped.holds(last) => Ok(()),
            restored => restored.map(drop),
        }
    }

    /// Fails if `apply` could not write one of its files outside the log. It comes after the seal,
    /// when the old epoch can no longer run.
    pub fn try_writing(&self) -> Result<(), Failure> {
        self.file.config.try_saving_epochs()?;
        Ok(self.file.try_commenting_out()?)
    }

    pub fn sits_in(&self, charter: &Charter) -> bool {
        charter.validator_of(&self.stopped.key.public()).is_some()
    }

    pub fn chain(&self) -> &Chain {
        &self.stopped.options.chain
    }

    pub fn validator(&self) -> ValidatorId {
        self.stopped.options.validator
    }
}

fn load(config: &Path, expected: &Expected) -> Result<(OldConfig, Arc<Chain>), Failure> {
    let file = OldConfig::load(config)?;
    let chain = Arc::new(file.config.load_chain()?);
    if let Some(genesis) = &expected.genesis
        && load_chain(genesis)?.id() != chain.id()
    {
        let (config, genesis) = (config.display(), genesis.display());
        return Err(Failure::new("wrong_chain", format!("{config} is not of {genesis}'s chain")));
    }
    Ok((file, chain))
}
