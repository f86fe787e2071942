//! Property tests of the decoders.
