//! The pests that have no key: `bodies`, `forged`, `pages`, `idle` and `slow-log`.
//!
//! Each is one HTTP/1.1 request, or part of one, made again as soon as its connection ends.

use std::io;
use std::time::Duration;

use tidewater_types::api::{BINARY, MAX_REQUEST_BYTES, MAX_WAIT_MS};
use tidewater_types::{Batch, BatchTerms, Chain, Nonce, SecretKey, Transaction, VenueId, Wire};
use tidewater_workload::PestKind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::target::{PAUSE, Target};

/// As many as a validator checks together.
const FORGED_BATCHES: u64 = 512;
/// A thousand connections that were refused would otherwise come back 50,000 times a second.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
const GRANTED: &[u8; 10] = b"HTTP/1.1 2";

pub(super) struct Stranger {
    kind: PestKind,
    request: Vec<u8>,
}

impl Stranger {
    pub fn new(kind: PestKind, chain: &Chain) -> Self {
        let request = match kind {
            PestKind::Bodies => post(MAX_REQUEST_BYTES, &vec![0; MAX_REQUEST_BYTES - 1]),
            PestKind::Forged => {
                let body = forged_batches(chain).encode();
                post(body.len(), &body)
            }
            PestKind::Pages => head("GET /v1/log", "Accept: application/json"),
            PestKind::SlowLog => {
                head(&format!("GET /v1/log?wait_ms={MAX_WAIT_MS}"), &format!("Accept: {BINARY}"))
            }
            PestKind::Idle
            | PestKind::Wide
            | PestKind::Noops
            | PestKind::Snoop
            | PestKind::Thief => Vec::new(),
        };
        Self { kind, request }
    }

    /// Keeps one request open for ever.
    pub async fn pester(&self, target: &Target) {
        loop {
            if !self.ask(target).await.is_ok_and(|granted| granted) {
                sleep(if self.kind == PestKind::Idle { IDLE_PAUSE } else { PAUSE }).await;
            }
        }
    }

    async fn ask(&self, target: &Target) -> io::Result<bool> {
        target.afford(self.request.len()).await;
        let socket = target.connect().await?;
        target.findings().nuisance.requests += 1;
        let mut socket = match self.kind {
            PestKind::Idle => Box::new(socket),
            _ => target.secure(socket).await?,
        };
        socket.write_all(&self.request).await?;
        socket.flush().await?;
        target.findings().nuisance.sent_bytes += self.request.len() as u64;

        let mut status = [0; GRANTED.len()];
        socket.read_exact(&mut status).await?;
        if status != *GRANTED {
            return Ok(false);
        }
        target.findings().nuisance.granted += 1;
        if self.kind == PestKind::SlowLog {
            sleep(Duration::from_millis(MAX_WAIT_MS)).await;
        } else {
            let read = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await?;
            target.findings().nuisance.read_bytes += read;
        }
        Ok(true)
    }
}

fn head(request: &str, headers: &str) -> Vec<u8> {
    format!("{request} HTTP/1.1\r\nHost: pest\r\nConnection: close\r\n{headers}\r\n\r\n").into()
}

fn post(length: usize, body: &[u8]) -> Vec<u8> {
    let headers = format!("Content-Type: {BINARY}\r\nAccept: {BINARY}\r\nContent-Length: {length}");
    [&head("POST /v1/batches", &headers), body].concat()
}

/// Batches in the name of the largest venue, each with a signature that must be checked to be seen
/// to be false.
fn forged_batches(chain: &Chain) -> Vec<Batch> {
    let nobody = SecretKey::from_seed(rand::random());
    let forge = |number| {
        let terms = BatchTerms {
            chain: chain.id(),
            venue: VenueId(0),
            first_nonce: Nonce((1 << 62) + number),
            deadline: None,
            after: None,
        };
        Batch::sign(chain, &nobody, terms, &[Transaction::Noop {}]).expect("it is well-formed")
    };
    (0..FORGED_BATCHES).map(forge).collect()
}
