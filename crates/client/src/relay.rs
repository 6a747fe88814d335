//! Passing another program's requests to one validator over mutual TLS.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, stream};
use hyper::{Request, Response};
use tidewater_types::api::{Identity, MAX_WAIT_MS};
use tidewater_types::{Chain, DecodeError, ValidatorId};
use tokio::time::timeout;

use crate::connection::Body;
use crate::link::Link;
use crate::{Distance, Error, Fault};

/// Longer than any request may ask a validator to wait.
const PATIENCE: Duration = Duration::from_millis(2 * MAX_WAIT_MS);

/// A way to one validator, in one member's name. Unlike a [`Client`](crate::Client), it verifies
/// nothing that the validator says.
pub struct Relay {
    link: Link,
    identity: Identity,
}

impl Relay {
    /// A relay to a validator of the committee. It dials when it is first asked.
    pub fn new(chain: Arc<Chain>, id: ValidatorId, identity: Identity) -> Result<Self, Error> {
        let link = Link::new(chain.clone(), id, Distance::default(), None).ok_or_else(|| {
            Error::BadUrl(id, chain.last_entry(id).map(|it| it.api).unwrap_or_default())
        })?;
        link.require_proof();
        Ok(Self { link, identity })
    }

    /// Sends a request, of whose URL only the path and the query count.
    pub async fn send(
        &self,
        mut request: Request<Bytes>,
    ) -> Result<Response<impl Stream<Item = Result<Bytes, Fault>> + use<>>, Fault> {
        let mut connection = self.link.connect(Some(&self.identity)).await?;
        let path = request.uri().path_and_query().map(|path| path.as_str());
        let path = path.filter(|path| path.starts_with('/')).unwrap_or("/");
        let url = self.link.url(connection.security, path).parse();
        *request.uri_mut() = url.map_err(|_| DecodeError::Invalid("URL"))?;
        // A machine that lost power never says that the connection is dead.
        let answer = timeout(PATIENCE, connection.send(request)).await;
        let (head, body) = answer.inspect_err(|_| self.link.close()).or(Err(Fault::TimedOut))??;
        let next = async |mut body: Body| Ok(body.chunk().await?.map(|chunk| (chunk, body)));
        Ok(Response::from_parts(head, stream::try_unfold(body, next)))
    }
}
