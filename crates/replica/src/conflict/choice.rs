//! What the application has chosen for each row that a conflict has listed.

use lazypage_core::script::{Statement, tokens::tokenize};

use super::{Resolution, RowCause, RowConflict, listing::Listing, rewrite::Rewriting};

/// The conflict that is being resolved.
#[derive(Clone, Copy)]
pub(super) struct Choice<'a> {
    pub listing: &'a Listing,
    pub resolution: &'a Resolution,
}

impl Choice<'_> {
    /// Returns the listed row that has `cause` and the key of `row`, with its resolution.
    pub fn find_row(
        &self,
        row: &RowConflict,
        cause: RowCause,
    ) -> Option<(&RowConflict, &Resolution)> {
        let mut rows = self.listing.conflict.rows.iter().enumerate();
        let (index, listed) =
            rows.find(|(_, it)| it.cause == cause && it.has_key(&row.table, &row.key))?;
        Some((listed, self.resolution.select_for_row(index)))
    }

    /// Returns whether the side effect `row` of `statement` overwrites a value that is to stay. The
    /// trigger of a kept change may still update a value that no statement assigns, such as a counter.
    pub fn protects_row(
        &self,
        row: &RowConflict,
        statement: &Statement,
        rewriting: &Rewriting,
    ) -> bool {
        // An UPDATE of a view, or of a virtual table, has only side effects.
        let is_indirect_update = rewriting.changes.is_empty()
            && tokenize(&statement.sql).any(|token| token.is_keyword("UPDATE"));
        let causes = [RowCause::Assigned]
            .into_iter()
            .chain(is_indirect_update.then_some(RowCause::SideEffect));
        let mut listed_rows = causes.filter_map(|cause| self.find_row(row, cause));
        listed_rows.any(|(listed, resolution)| {
            let mut changed = row.columns.iter().filter(|column| column.mine != column.theirs);
            *resolution == Resolution::KeepTheirs
                && changed.any(|it| listed.find_column(&it.name).is_some())
        })
    }
}
