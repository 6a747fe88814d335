//! Playing a plan on a chain that runs parts of the next protocol.

use tidewater_types::Preview;
use tidewater_workload::Behaviour;

use crate::plan::{Plan, Traitor};

impl Plan {
    /// The same network, load and incidents under `preview`.
    ///
    /// A liar whose lie is made of the released core's messages falls silent instead, under the
    /// next core. It still counts among the `f`.
    pub fn previewing(mut self, preview: Preview) -> Self {
        self.protocol.preview = preview;
        if preview.core {
            for traitor in self.traitors.values_mut().filter(|it| !it.suits_the_next_core()) {
                *traitor =
                    Traitor::Liar(Behaviour::Silent, traitor.defects_at().unwrap_or_default());
            }
        }
        self
    }
}

impl Traitor {
    pub(super) fn suits_the_next_core(self) -> bool {
        matches!(
            self,
            Self::Twin | Self::Mortal | Self::Liar(Behaviour::Silent | Behaviour::Censor, _)
        )
    }
}
