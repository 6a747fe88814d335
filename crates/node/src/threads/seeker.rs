//! The thread that asks validators' APIs for hand-overs while this one certifies nothing.
//!
//! A validator that has slept through changes of epoch may know no key that is still in use, and so can
//! make no link. A hand-over proves itself, so it may come from anyone, and no server is authenticated.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::header::ACCEPT;
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rand::seq::IteratorRandom;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tidewater_types::api::{BINARY, EpochsPage, MAX_HAND_OVERS};
use tidewater_types::{Epoch, Epochs, MAX_BATCH_BYTES, Wire};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::{Inbox, Input};
use crate::Handle;

/// How long nothing is certified before it asks, how long it then waits for answers, and how long it
/// rests before it asks again.
const PERIOD: Duration = Duration::from_secs(2);
/// How many validators of the latest known epoch are asked each time, beside the seeds.
const ASKED: usize = 4;
/// A decree fits a batch, and a quorum's signatures take much less.
const MAX_PAGE_BYTES: usize = MAX_HAND_OVERS * 2 * MAX_BATCH_BYTES;

type Failure = Box<dyn Error + Send + Sync>;

/// Runs until `stopped` ends.
pub(crate) fn run(
    node: &Handle,
    seeds: &[String],
    ordering: &Inbox,
    stopped: oneshot::Receiver<()>,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tls = connector().map_err(io::Error::other)?;
    let seek_while_stalled = async {
        loop {
            sleep(PERIOD).await;
            while node.recent().grew_at().is_none_or(|at| at.elapsed() >= PERIOD)
                && seek(node, seeds, &tls, ordering).await
            {}
        }
    };
    runtime.block_on(async {
        tokio::select! {
            () = seek_while_stalled => {}
            _ = stopped => {}
        }
    });
    // A lookup of a name cannot be cut short.
    runtime.shutdown_background();
    Ok(())
}

/// Gives the validator the hand-overs that some others have and it lacks, and says whether there were any.
async fn seek(node: &Handle, seeds: &[String], tls: &TlsConnector, ordering: &Inbox) -> bool {
    let mut epochs = Epochs::clone(&node.epochs().all());
    let (latest, known) = (epochs.latest().clone(), epochs.epoch());
    let others = latest.validators().filter(|(id, _)| *id != node.id());
    let urls = others.map(|(_, entry)| &entry.api).sample(&mut rand::rng(), ASKED);
    let ask = async |url: &String| match timeout(PERIOD, fetch(url, known, tls)).await {
        Ok(Ok(page)) => page.hand_overs,
        failed => {
            tracing::debug!(url, ?failed, "could not ask for hand-overs");
            Vec::new()
        }
    };
    for hand_overs in join_all(seeds.iter().chain(urls).map(ask)).await {
        _ = hand_overs.into_iter().try_for_each(|hand_over| epochs.push(hand_over).map(drop));
    }
    epochs.since(known).iter().for_each(|new| ordering.send(Input::HandOver(new.clone())));
    epochs.epoch() > known
}

async fn fetch(api: &str, from: Epoch, tls: &TlsConnector) -> Result<EpochsPage, Failure> {
    let url: Uri = format!("{}/v1/epochs?from={from}", api.trim_end_matches('/')).parse()?;
    let (host, port) = url.host().zip(url.port_u16()).ok_or("the URL lacks a host or a port")?;
    let host = host.trim_matches(['[', ']']).to_owned();
    let socket = TcpStream::connect((&*host, port)).await?;
    match url.scheme_str() {
        Some("https") => get(tls.connect(host.try_into()?, socket).await?, url).await,
        _ => get(socket, url).await,
    }
}

async fn get(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    url: Uri,
) -> Result<EpochsPage, Failure> {
    let (mut requests, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await?;
    let request = Request::get(url).header(ACCEPT, BINARY).body(Empty::<Bytes>::new())?;
    let answer = async {
        let body = requests.send_request(request).await?.into_body();
        Ok(EpochsPage::decode(&Limited::new(body, MAX_PAGE_BYTES).collect().await?.to_bytes())?)
    };
    tokio::spawn(connection);
    answer.await
}

fn connector() -> Result<TlsConnector, rustls::Error> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anyone(provider)))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

/// Takes any certificate. Nothing secret is sent, and nothing that comes back is believed unchecked.
#[derive(Debug)]
struct Anyone(Arc<CryptoProvider>);

impl ServerCertVerifier for Anyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}
