//! Which protocol brought in each rule.

use crate::{Chain, Charter, Genesis, Header};

/// The rules of one version of the protocol. A later version has all that an earlier one has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules(u32);

macro_rules! rules {
    ($(since $version:literal { $($(#[$doc:meta])+ $name:ident,)+ })+) => {
        impl Rules {
            $($($(#[$doc])+ #[inline] pub const fn $name(self) -> bool { self.0 >= $version })+)+
        }
    };
}

rules! {
    since 12 {
        /// This program's validators run it, and its clients pay on it.
        can_be_run,
    }
}

impl Rules {
    /// Those of `version`.
    pub const fn of(version: u32) -> Self {
        Self(version)
    }
}

impl Genesis {
    /// The rules of epoch 0.
    pub fn rules(&self) -> Rules {
        Rules(self.protocol_version)
    }
}

impl Charter {
    /// The rules of its epoch.
    pub fn rules(&self) -> Rules {
        Rules(self.version)
    }
}

impl Chain {
    /// The rules of this epoch.
    pub fn rules(&self) -> Rules {
        self.charter().rules()
    }
}

impl Header {
    /// The rules of its epoch.
    pub fn rules(&self) -> Rules {
        Rules(self.version())
    }
}
