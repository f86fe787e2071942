//! Tests on clusters of real processes. They form one executable, to keep the link time low.

mod support;
