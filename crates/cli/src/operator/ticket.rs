//! The one-time proof that a key has never signed.
//!
//! A validator that is wrongly told "you have never signed" may sign twins, and no flag or prompt
//! keeps a tired operator from running set-up again after losing a disk. So the right to say it is
//! a file that is made only together with the key, lies in the data folder, and is used up by
//! a finished set-up or by any start. Whatever loses the log loses the ticket too. It names its own
//! time of birth, so a copy of it is void.
//!
//! A key that is delivered as a secret runs elsewhere, so its ticket can be moved, once:
//!
//! ```text
//! new folder                          where the key was made
//! setup            --- request --->   genesis vouch, which spends the ticket on that request
//! setup --voucher  <-- voucher ----
//! ```
//!
//! A request names a blank ticket in the new folder, which is lost or used up as a true one is. So
//! a voucher that is kept in a script does nothing after a lost disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub use tidewater_cli::hosting::{TICKET as NAME, use_up_ticket as use_up};
use tidewater_settings::create_folder;
use tidewater_store::StoreError;
use tidewater_types::{Domain, PublicKey};

use crate::files::{cannot_write, is_there, write_new};
use crate::output::Failure;

const REQUEST: Domain = Domain::new("tidewater/ticket-request");
const CHECK: Domain = Domain::new("tidewater/ticket-check");
const VOUCHER: Domain = Domain::new("tidewater/ticket-voucher");
/// The digits of a code. They guard against mistakes only, since the key's holder can sign anything.
const DIGITS: usize = 16;

fn born(path: &Path) -> io::Result<u64> {
    Ok(tidewater_store::File::born(&File::open(path)?)?.unwrap_or_default())
}

fn text(path: &Path, key: &PublicKey) -> io::Result<String> {
    let born = born(path)?;
    Ok(format!("`tidewater setup` removes this file. Never copy or restore it.\n{key}\n{born}\n"))
}

/// Makes a real validator's data folder, and fails where its start would. A folder that is moved later counts as a lost disk.
pub fn demand_births(data_dir: &Path) -> Result<(), Failure> {
    let born = create_folder(data_dir, 0o700)
        .and_then(|()| tidewater_store::File::born(&File::open(data_dir)?))
        .map_err(|error| cannot_write(data_dir, error))?;
    born.map(drop).ok_or_else(|| StoreError::NoTimesOfBirth.into())
}

/// Only for a key that was drawn a moment ago.
pub fn issue(data_dir: &Path, key: &PublicKey) -> Result<(), Failure> {
    create_folder(data_dir, 0o700).map_err(|error| cannot_write(data_dir, error))?;
    let path = data_dir.join(NAME);
    write_new(&path, "")?;
    let written = File::options().write(true).open(&path).and_then(|mut file| {
        file.write_all(text(&path, key)?.as_bytes())?;
        file.sync_all()
    });
    written.map_err(|error| cannot_write(&path, error))
}

/// Whether there is a ticket for `key`.
pub fn is_held(data_dir: &Path, key: &PublicKey) -> Result<bool, Failure> {
    let path = data_dir.join(NAME);
    let is_true = || Ok(fs::read(&path)? == text(&path, key)?.as_bytes());
    Ok(is_there(&path)? && is_true().map_err(|error| cannot_write(&path, error))?)
}

fn code(domain: Domain, key: &PublicKey, text: &str) -> String {
    domain.hash(format!("{key} {text}").as_bytes()).to_string()[..DIGITS].into()
}

/// What an empty data folder asks of the folder in which `key` was made.
pub fn request(data_dir: &Path, key: &PublicKey) -> Result<String, Failure> {
    let path = data_dir.join(NAME);
    // A void ticket will do as the blank, since its time of birth is this folder's own.
    if !is_there(&path)? {
        let random: u128 = rand::random();
        write_new(&path, &format!("A blank, for `tidewater setup --voucher`.\n{random}\n"))?;
    }
    let identity = || Ok(format!("{:?} {}", fs::read(&path)?, born(&path)?));
    let folder = code(REQUEST, key, &identity().map_err(|error| cannot_write(&path, error))?);
    Ok(format!("{folder}-{}", code(CHECK, key, &folder)))
}

/// Spends the ticket of `key` on `request`, and gives the voucher. Only that request can be repeated.
pub fn vouch(data_dir: &Path, key: &PublicKey, request: &str) -> Result<String, Failure> {
    if request.split_once('-').is_none_or(|(folder, check)| code(CHECK, key, folder) != check) {
        let message = "that request is mistyped, or is another key's. Nothing was changed";
        return Err(Failure::new("bad_request", message));
    }
    let (path, spent) = (data_dir.join(NAME), format!("Spent on {request}\n"));
    let spend = || {
        let mut file = File::options().append(true).open(&path)?;
        if fs::read(&path)? == text(&path, key)?.as_bytes() {
            file.write_all(spent.as_bytes())?;
        }
        file.sync_all()?;
        Ok(fs::read(&path)? == (text(&path, key)? + &spent).as_bytes())
    };
    if is_there(&path)? && spend().map_err(|error| cannot_write(&path, error))? {
        return Ok(code(VOUCHER, key, request));
    }
    let message = format!(
        "{} cannot show that the key has never signed. It is a copy, or has been set up, or has \
         vouched for another folder. If the chain has not begun, make a new key and genesis",
        data_dir.display()
    );
    Err(Failure::new("key_not_new", message))
}

/// Whether `voucher` answers this folder's request.
pub fn is_vouched(data_dir: &Path, key: &PublicKey, voucher: &str) -> Result<bool, Failure> {
    Ok(is_there(&data_dir.join(NAME))? && voucher == code(VOUCHER, key, &request(data_dir, key)?))
}
