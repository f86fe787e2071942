//! Decides what a store does about one of its copies, given the states of the others. No I/O.
//!
//! The absence of a copy elsewhere never removes one. A copy is removed only if a client deleted
//! that very put, or if the three placements hold the content (see `ranking`).

use crate::protocol::CopyState;
use crate::ranking::COPY_COUNT;

/// One of the stores that should hold an object. They are listed in rank order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PlacementState {
    /// The deciding store itself.
    Local,
    /// It did not answer.
    Unknown,
    Remote(CopyState),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Every placement has a copy.
    Keep,
    /// Some placement lacks a copy or is unknown, and this store cannot or need not help.
    Wait,
    /// Sends the content to the placements with these indexes.
    Copy(Vec<usize>),
    /// A client has deleted the object.
    Delete,
    /// The placements have the object, and this store is not one of them.
    RemoveSurplus,
}

/// `is_active` is false for a draining store, which keeps all its copies.
pub(super) fn choose_action(placements: &[PlacementState], is_active: bool) -> Action {
    use PlacementState::{Local, Remote};
    if placements.contains(&Remote(CopyState::Deleted)) {
        return Action::Delete;
    }
    let has_copy = |state: &&PlacementState| matches!(state, Local | Remote(CopyState::Present));
    if !placements.is_empty() && placements.iter().all(|state| has_copy(&state)) {
        let is_surplus =
            is_active && placements.len() == COPY_COUNT && !placements.contains(&Local);
        return if is_surplus { Action::RemoveSurplus } else { Action::Keep };
    }
    let missing_indexes: Vec<_> = (0..placements.len())
        .filter(|&index| placements[index] == Remote(CopyState::Missing))
        .collect();
    // The first placement that has a copy sends it, so that it is sent once.
    let is_sender = placements.iter().find(has_copy).is_none_or(|state| *state == Local);
    if is_sender && !missing_indexes.is_empty() {
        Action::Copy(missing_indexes)
    } else {
        Action::Wait
    }
}

#[cfg(test)]
mod tests {
    use super::PlacementState::{Local, Remote, Unknown};
    use super::*;

    const PRESENT: PlacementState = Remote(CopyState::Present);
    const MISSING: PlacementState = Remote(CopyState::Missing);

    #[test]
    fn first_holder_sends_the_missing_copies() {
        assert_eq!(choose_action(&[MISSING, Local, PRESENT], true), Action::Copy(vec![0]));
        assert_eq!(choose_action(&[PRESENT, Local, MISSING], true), Action::Wait);
        assert_eq!(choose_action(&[Unknown, MISSING, MISSING], false), Action::Copy(vec![1, 2]));
    }

    #[test]
    fn surplus_needs_three_confirmed_copies() {
        assert_eq!(choose_action(&[PRESENT; 3], true), Action::RemoveSurplus);
        assert_eq!(choose_action(&[PRESENT; 3], false), Action::Keep);
        assert_eq!(choose_action(&[PRESENT; 2], true), Action::Keep);
        assert_eq!(choose_action(&[], false), Action::Wait);
        for state in [Unknown, MISSING, Remote(CopyState::Conflicting)] {
            assert_eq!(choose_action(&[PRESENT, PRESENT, state], true), Action::Wait);
        }
    }
}
