//! What the search for attacks has found, played again. `crates/sim/attacks` has the files.

use std::fs;
use std::path::Path;

use rayon::prelude::*;
use tidewater_sim::Count;
use tidewater_sim::attack::Attack;

/// With this seed, the liars of ten validators include both leaders. With those of the files they
/// include one, or none.
const LIARS_LEAD: u64 = 21;

#[test]
fn every_attack_that_was_found_is_safe_and_within_bounds() {
    let folder = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("attacks")).unwrap();
    let paths: Vec<_> = folder.map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    paths.par_iter().for_each(|path| {
        let found = Attack::load(path).unwrap();
        for attack in [Attack { seed: LIARS_LEAD, ..found.clone() }, found] {
            let figures = attack.play();
            assert!(figures.tally.of(Count::Lies) > 0, "{path:?} told no lie");
            assert_eq!(figures.violation, None, "{path:?}");
            assert!(figures.are_within(attack.bounds()), "{path:?}: {figures:?}");
        }
    });
}

#[test]
fn the_attack_on_links_is_within_bounds_whichever_leaders_are_drawn() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("attacks/links-10-0.toml");
    let found = Attack::load(&path).unwrap();
    (0..20).into_par_iter().for_each(|renamings| {
        for attack in [found.clone(), Attack { seed: LIARS_LEAD, ..found.clone() }] {
            let figures =
                attack.play_with(|plan| (plan.version_in_id, plan.renamings) = (11, renamings));
            assert!(figures.violation.is_none() && figures.unanswered == 0, "{figures}");
            assert!(figures.are_within(attack.bounds()), "{renamings}: {figures}");
        }
    });
}
