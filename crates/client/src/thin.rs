//! For test networks: a thin uplink, which all of one client's connections share.

use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};

use tidewater_types::Budget;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep};

/// Connections take turns by this much.
const TURN_BYTES: usize = 4 << 10;
/// What the kernel would take of one connection's bytes before they can leave.
const UNSENT_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub(crate) struct ThinUplink(Arc<Mutex<Budget<Instant>>>);

impl ThinUplink {
    pub fn new(mbit: NonZeroU64) -> Self {
        let per_s = mbit.get() as usize * 125_000;
        // The burst covers what the timer oversleeps.
        Self(Arc::new(Budget::full_at(Instant::now(), per_s, per_s / 200).into()))
    }

    /// `socket`, with what is written to it held to this uplink's speed.
    pub fn apply_to(self, socket: impl AsyncRead + AsyncWrite + Send + 'static) -> DuplexStream {
        let (ours, theirs) = tokio::io::duplex(UNSENT_BYTES);
        tokio::spawn(async move {
            let (mut from_client, mut to_client) = tokio::io::split(theirs);
            let (mut from_socket, mut to_socket) = tokio::io::split(socket);
            let upload = async {
                let mut turn = vec![0; TURN_BYTES];
                while let len @ 1.. = from_client.read(&mut turn).await? {
                    self.send(len).await;
                    to_socket.write_all(&turn[..len]).await?;
                }
                std::io::Result::Ok(())
            };
            tokio::select! {
                _ = upload => {}
                _ = tokio::io::copy(&mut from_socket, &mut to_client) => {}
            }
        });
        ours
    }

    async fn send(&self, bytes: usize) {
        let wait = {
            let mut budget = self.0.lock().expect("no panic under the lock");
            budget.spend(bytes, Instant::now());
            budget.wait(Instant::now())
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_uplink() {
        let (uplink, start) = (ThinUplink::new(NonZeroU64::MIN), Instant::now());
        let upload = async || {
            let (near, mut far) = tokio::io::duplex(1 << 20);
            let (mut near, mut bytes) = (uplink.clone().apply_to(near), vec![0; 125_000]);
            near.write_all(&bytes).await.unwrap();
            far.read_exact(&mut bytes).await.unwrap();
        };
        tokio::join!(upload(), upload());
        assert!(start.elapsed().as_millis().abs_diff(2000) < 20);
    }
}
