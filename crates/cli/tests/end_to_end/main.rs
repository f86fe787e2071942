//! Tests on clusters of real processes. They form one executable, to keep the link time low.

mod support;
mod transfer_load;

mod forks;
mod garbage_collection;

mod backup;
mod cluster_commands;
mod conformance;
mod copied_nodes;
mod deletion;
mod documentation;
mod feed;
mod first_flight;
mod history;
mod import_export;
mod monitoring;
mod object_storage;
mod offload;
mod operations;
mod outbox_conversion;
mod raw_pages;
mod rebuild;
mod restored_servers;
mod reused_names;
mod revocations;
mod s3;
mod security;
mod sql_commands;
mod stored_formats;
mod topology;
