//! The API's addresses, and the thread that serves them.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use axum::Router;
use futures_util::future::join_all;
use tidewater_validator::Config;
use tokio::sync::oneshot;

use crate::api::{Door, Entrance, routes};
use crate::port::Port;
use crate::{Handle, NodeConfig, NodeError};

/// Whatever can be wrong with the API's settings has been found once this exists.
pub(crate) struct Front {
    door: Arc<Door>,
    public: Port,
    operator: Option<Port>,
}

impl Front {
    pub fn claim(config: &NodeConfig, settings: &Config) -> Result<Self, NodeError> {
        let operator =
            config.operator_listen.map(|address| Port::claim("operator_listen", address));
        Ok(Self {
            door: Door::new(config, &settings.chain, settings.id, &settings.key)?,
            public: Port::claim("api_listen", config.api_listen)?,
            operator: operator.transpose()?,
        })
    }

    /// Listens, and gives the public address and a thread's work, which ends when `stopped` does.
    pub fn open<W: FnOnce(Router, &Handle) -> Router>(
        self,
        config: &NodeConfig,
        node: &Handle,
        wrap: W,
        stopped: oneshot::Receiver<()>,
    ) -> Result<(SocketAddr, impl FnOnce() -> Result<(), NodeError> + use<W>), NodeError> {
        let router = |entrance| routes(node.clone(), config, entrance);
        let public = self.public.listen()?;
        let address = public.local_addr().map_err(NodeError::System)?;
        let mut entrances = vec![(public, Entrance::Public, wrap(router(Entrance::Public), node))];
        if let Some(port) = self.operator {
            entrances.push((port.listen()?, Entrance::Operator, router(Entrance::Operator)));
        }
        Ok((address, move || serve(&self.door, entrances, stopped).map_err(NodeError::System)))
    }
}

fn serve(
    door: &Arc<Door>,
    entrances: Vec<(TcpListener, Entrance, Router)>,
    stopped: oneshot::Receiver<()>,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut serving = Vec::new();
        for (listener, entrance, router) in entrances {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            serving.push(door.clone().serve(listener, entrance, router));
        }
        tokio::select! {
            _ = join_all(serving) => {}
            _ = stopped => {}
        }
        door.close().await;
        Ok(())
    })
}
