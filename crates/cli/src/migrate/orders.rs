//! A hand-over's orders. They are written as a decree's, and change anything in the charter but
//! the validators and the version.

use std::collections::HashSet;
use std::path::Path;

use tidewater_types::protocol::council::MAX_NOTICE_S;
use tidewater_types::{Chain, Charter, Contribution, Council, KeyUse, NOTICE_S, Order};

use crate::council::{load_order, read_orders};
use crate::output::Failure;

/// Changes the `charter` of the epoch after `ending` as the file at `path` says.
pub fn carry_out(path: &Path, ending: &Chain, charter: &mut Charter) -> Result<(), Failure> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let carry_out_line = |line: &str| {
        let (order, joining) = load_order(line, folder)?;
        match order {
            Order::Council { threshold, size } if !(size / 2 + 1..=size).contains(&threshold) => {
                return Err(format!(
                    "has a threshold of {threshold}, which is no majority of {size}"
                ));
            }
            // These two replace a whole group, whose members may stay on.
            Order::Council { .. } => {
                charter.councillors.clear();
                charter.parameters.0.entry(NOTICE_S.into()).or_insert(Council::default_notice_s());
            }
            Order::Auditors(_) => charter.auditors.clear(),
            Order::Admit(_) | Order::Rekey(_) | Order::Remove(_) | Order::Set(_) => {}
            _ => {
                let taken = "`admit`, `rekey`, `remove`, `council`, `auditors` and `set`";
                return Err(format!("is not an order that a hand-over takes. Those are {taken}"));
            }
        }
        check_keys(&order, &joining, ending, charter)?;
        charter.apply(&order, &joining)?;
        if charter.notice_s() > MAX_NOTICE_S {
            return Err(format!("sets `{NOTICE_S}` above {MAX_NOTICE_S}"));
        }
        let protocol = ending.protocol().with(&charter.parameters);
        protocol.map(drop).map_err(|flaw| format!("cannot be carried out: {flaw}"))
    };
    read_orders(path, carry_out_line).map(drop)
}

/// Refuses a contribution that does not fit its order, or has no key of its own.
fn check_keys(
    order: &Order,
    joining: &[Contribution],
    ending: &Chain,
    charter: &Charter,
) -> Result<(), String> {
    let Some((role, _)) = order.new_keys() else { return Ok(()) };
    let mut keys: HashSet<_> = charter.members().map(|member| member.key.to_bytes()).collect();
    for new in joining {
        return Err(if new.role.name() != role {
            format!(
                "names a contribution with the role {}, and needs the role {role}",
                new.role.name()
            )
        } else if new.usage == KeyUse::Test && !ending.genesis().test {
            "brings a test key into a real chain".into()
        } else if !keys.insert(new.key.to_bytes()) {
            format!("brings in the key {}, which a member already has", new.key)
        } else if new.free_from.is_some() && !matches!(order, Order::Rekey(_)) {
            "has a contribution with `free_from`, which only `rekey` takes".into()
        } else {
            continue;
        });
    }
    Ok(())
}
