//! Finds the rows of a COMMIT that a trigger or cascade connects, so that a resolution can omit a row
//! together with its effects.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_conflict::Groups;
use lazypage_core::script::RowRole;

use super::events::{RowKey, StatementRun};
use super::schema::Schema;
use crate::words::{has_keyword, split_before};

/// Returns the role of each row that has an event. `runs` have an event for every change.
pub fn assign_roles<'a>(
    schema: &Schema,
    runs: &'a [StatementRun],
) -> BTreeMap<(&'a str, RowKey), RowRole> {
    let iterate_triggers =
        |table| schema.triggers.iter().filter(move |it| it.0.eq_ignore_ascii_case(table));
    let mut indexes = BTreeMap::new();
    for event in runs.iter().flat_map(|run| &run.events) {
        let index = indexes.len();
        indexes.entry((&*event.table, &event.key)).or_insert(index);
    }
    let mut groups = Groups::new(indexes.len());
    let (mut causes, mut effects) = (BTreeSet::new(), BTreeSet::new());
    let mut event_counts = vec![0; indexes.len()];
    for run in runs {
        let Some(write) = run.write else { continue };
        // Otherwise an effect can precede its cause, and the statement is one group.
        let is_ordered = run.is_certain
            && iterate_triggers(&write.table)
                .all(|(_, sql)| has_keyword(split_before(sql, &["on"]).0, &["after"]));
        let (mut target_rows, mut first_index) = (BTreeSet::new(), None);
        for event in &run.events {
            let index = indexes[&(&*event.table, &event.key)];
            event_counts[index] += 1;
            let is_direct = run.has_target(&event.table) && target_rows.insert(index);
            first_index.take_if(|_| is_direct && is_ordered);
            groups.join_sets(index, *first_index.get_or_insert(index));
            // No row of a view's trigger is the effect of another.
            causes.extend((is_direct || schema.has_view(&write.table)).then_some(index));
            effects.extend((!is_direct || !run.is_certain).then_some(index));
        }
    }
    let groups_with_effects = BTreeSet::from_iter(effects.iter().map(|it| groups.find_first(*it)));
    let describe_row = |((table, key), index): ((&'a str, &RowKey), usize)| {
        let group = groups.find_first(index);
        let has_effects =
            groups_with_effects.contains(&group) || iterate_triggers(table).count() > 0;
        let role = match causes.contains(&index) {
            true if has_effects && event_counts[index] == 1 && !effects.contains(&index) => {
                RowRole::SingleCause(group)
            }
            true if has_effects => RowRole::Cause(group),
            true => RowRole::Independent,
            false => RowRole::Effect(group),
        };
        ((table, key.clone()), role)
    };
    indexes.into_iter().map(describe_row).collect()
}
