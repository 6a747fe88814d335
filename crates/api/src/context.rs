//! What a handler knows of the validator, and of its caller.

use tidewater_settings::NodeTimers;

use crate::handle::Handle;
use crate::party::Policy;
use crate::quota::Quota;
use crate::server::Credential;

/// What all requests share.
pub(crate) type Shared = (Handle, Policy, NodeTimers);

/// What every request has at hand.
#[derive(Clone)]
pub(crate) struct Api {
    pub node: Handle,
    pub policy: Policy,
    pub timers: NodeTimers,
    /// Its caller's.
    pub quota: Quota,
    /// See [`Caller`](crate::server::Caller).
    pub credential: Option<Credential>,
}
