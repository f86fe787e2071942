//! A statement of a script, with what it is compared with.

use std::rc::Rc;

use lazypage_core::format::legacy::Layout;
use lazypage_core::script::{Expectation, Statement};

use super::{Location, PreparedStatement};
use crate::schema::Schema;

/// One statement that is about to run.
pub struct Step<'a> {
    pub statement: &'a Statement,
    pub prepared: Rc<PreparedStatement>,
    pub location: Location<'a>,
    /// The expectation to verify.
    pub expected: Option<&'a Expectation>,
    pub computes_digests: bool,
    pub keeps_samples: bool,
    /// Loaded if the statement can change rows, or is recorded in `checked` mode.
    pub schema: Option<Rc<Schema>>,
    pub seed: u64,
}

impl Step<'_> {
    /// Returns whether its changes must be digested as in release 0.2.0, which recorded them.
    pub fn uses_version2_rules(&self) -> bool {
        self.expected.is_some_and(|expected| expected.layout == Layout::Version2)
    }
}
