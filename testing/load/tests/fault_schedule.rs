//! The schedule of random process faults.

use std::collections::BTreeSet;
use std::path::Path;

use lazypage_sim::faults::schedule::{Action, Target, list_run_faults};
use lazypage_sim::options::Variations;
use lazypage_sim::workload::Workload;

#[test]
fn data_is_destroyed_on_the_wiped_node_and_one_store_only() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/workloads/short_smoke.toml");
    let mut workload = Workload::load_file(&path).unwrap();
    workload.duration_s = 1000.0;
    let variations = Variations { process_fault_interval_s: Some(1.0), ..Variations::default() };
    for seed in 0..10 {
        workload.seed = seed;
        let faults = list_run_faults(&workload, &variations);
        let list_indexes = |action: Action| -> BTreeSet<usize> {
            let targets = faults.iter().filter(|it| it.action == action).map(|it| it.target);
            targets
                .map(|target| match target {
                    Target::Process(index) => index,
                    Target::Primary => panic!("{action:?} has no fixed target"),
                })
                .collect()
        };
        let indexes = list_indexes(Action::Rollback);
        assert_eq!(indexes, list_indexes(Action::Wipe));
        assert!(matches!(Vec::from_iter(indexes)[..], [2, 3..=5]));
    }
}
