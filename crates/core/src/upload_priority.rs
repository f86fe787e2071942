//! The priority that a writer of layers passes to object storage, as an extension of a put.

/// Whether an upload may be slowed down in favour of other traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadPriority {
    /// No request waits for the object.
    Low,
    /// The object is sent as fast as the network allows.
    #[default]
    Normal,
}
