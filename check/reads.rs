//! One long-lived client of the Rust library, for `rest.py`: `reads GENESIS SECONDS`.
//! For each read it prints the highest height that it had been given before, and that read's height.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::{Client, Options};
use tidewater_types::{AccountId, Height, VenueId};

#[tokio::main]
async fn main() {
    let argument = |nth| std::env::args().nth(nth).unwrap();
    let chain = Arc::new(tidewater_settings::load_chain(argument(1).as_ref()).unwrap());
    let client = Client::connect(chain, Options::default()).await.unwrap();
    let end = Instant::now() + Duration::from_secs(argument(2).parse().unwrap());
    let mut highest = 0;
    for turn in (0..).take_while(|_| Instant::now() < end) {
        let any = client.at_least(Height(0));
        let height = match turn % 10 {
            0 => client.account(AccountId(8)).await.map(|read| read.height()),
            1..5 => any.used_nonces(VenueId(2)).await.map(|read| read.height()),
            _ => any.account(AccountId(8)).await.map(|read| read.height()),
        };
        if let Ok(Height(height)) = height {
            println!("{highest} {height}");
            highest = highest.max(height);
        }
    }
}
