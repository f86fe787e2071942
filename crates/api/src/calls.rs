//! The methods of the JavaScript `Replica`, in terms of the Rust one.

use lazypage_client::{
    ConnectionSettings, DeleteOptions, ReadOptions, Replica, WriteOptions, json,
};
use lazypage_core::{Result, error};
use serde::Deserialize;
use serde_json::Value as Json;

use crate::source::Source;
use crate::write::{Write, parse_write_options};
use crate::{Caller, Dispatcher};

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Call {
    Sync {
        prefetch: Vec<Source>,
    },
    Query {
        source: Source,
        confirmed_only: bool,
    },
    Write(Write),
    BeginAttempt {
        handle: String,
        mode: Option<String>,
        based_on: Vec<String>,
        /// Delays the volume's other writers, for a migration.
        #[serde(default)]
        reserve: bool,
    },
    RunStatements {
        handle: String,
        source: Source,
        /// Returns the token of the queries on the transaction's initial view.
        #[serde(default)]
        needs_read_token: bool,
    },
    CommitAttempt {
        handle: String,
        transaction_id: String,
        /// As for [`Write`].
        #[serde(default)]
        is_resent: bool,
        /// Returns the token of the transaction's queries on the view after its write.
        #[serde(default)]
        needs_read_token: bool,
    },
    /// Returns one token with the results that the writes on `read_tokens` have left.
    RebaseReadTokens {
        read_tokens: Vec<String>,
    },
    FinishAttempt {
        handle: String,
    },
    CloseTransaction {
        handle: String,
    },
    /// Leaves a refused write to any tab, since its own has not asked for it.
    ReleaseRefusal {
        transaction_id: String,
    },
    PinQuery {
        name: String,
        source: Source,
    },
    UnpinQuery {
        name: String,
    },
    ListOutbox,
    ListConflicts,
    ResolveConflict {
        token: String,
        resolution: Json,
    },
    RetryWrite {
        transaction_id: String,
        force: bool,
    },
    DiscardWrite {
        transaction_id: String,
    },
    /// Adds a watch of `source`, or without one a subscription.
    Follow {
        handle: String,
        source: Option<Source>,
        confirmed_only: bool,
    },
    Unfollow {
        handle: String,
    },
    WaitForEvents,
    CloseEvents,
    /// A tab passes these refusals, and with `was_reset` a reset, to the application. A reply alone
    /// may find its tab closed.
    MarkRefusalsReported {
        transaction_ids: Vec<String>,
        #[serde(default)]
        was_reset: bool,
    },
    CheckSettings,
    GetStatus,
    /// Fails if the outbox prevents the deletion of the replica.
    CheckDeletable {
        discard_writes: bool,
    },
    /// Going offline waits for the pages that are on their way.
    SetOffline {
        is_offline: bool,
    },
    /// Stores the pages that followed an acknowledgement.
    FinishWrites,
}

#[derive(Deserialize)]
pub struct Request {
    #[serde(flatten)]
    call: Call,
    #[serde(flatten)]
    settings: HandleSettings,
}

/// The settings of the application's handle, which each request carries.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct HandleSettings {
    #[serde(default)]
    pragmas: Vec<String>,
    user_version: Option<i32>,
    #[serde(default)]
    is_local_only: bool,
    #[serde(default)]
    is_isolated: bool,
}

impl HandleSettings {
    /// Fails if a pragma is not a connection setting.
    pub fn build_settings(&self) -> Result<ConnectionSettings> {
        let mut settings = ConnectionSettings::default();
        for pragma in &self.pragmas {
            let describe_error =
                || error!(InvalidArgument, "{pragma:?} is not a connection setting");
            settings.run_pragma(&format!("PRAGMA {pragma}"))?.ok_or_else(describe_error)?;
        }
        settings.set_user_version(self.user_version);
        settings.set_local_only(self.is_local_only);
        settings.set_isolated(self.is_isolated);
        Ok(settings)
    }
}

impl Dispatcher {
    pub(crate) fn run_request(&self, request: Request, caller: &dyn Caller) -> Result<Json> {
        let replica = &self.replica.with_settings(request.settings.build_settings()?);
        match request.call {
            Call::Sync { prefetch } => {
                let scripts = prefetch.into_iter().map(Source::into_script);
                let report =
                    replica.sync_without_delivery(&scripts.collect::<Result<Vec<_>>>()?)?;
                Ok(json::convert_sync_report(&report))
            }
            Call::Query { source, confirmed_only } => {
                // Otherwise it would miss a commit that the preceding write has seen.
                if request.settings.is_local_only && replica.is_read_delayed() {
                    return Err(error!(NotResident, "a newer snapshot is arriving"));
                }
                let options = ReadOptions { confirmed_only };
                Ok(json::convert_query_result(
                    &replica.query_script(&source.into_call_script()?, options)?,
                ))
            }
            Call::Write(write) => self.run_write(replica, write, caller),
            Call::BeginAttempt { handle, mode, based_on, reserve } => {
                let options = WriteOptions { reserve, ..parse_write_options(mode, based_on)? };
                self.transactions.begin_attempt(replica, &handle, &options)
            }
            Call::RunStatements { handle, source, needs_read_token } => {
                self.transactions.run_statements(&handle, source, needs_read_token)
            }
            Call::CommitAttempt { handle, transaction_id, is_resent, needs_read_token } => {
                let id = transaction_id.parse()?;
                self.commit_attempt(replica, &handle, id, is_resent, needs_read_token, caller)
            }
            Call::RebaseReadTokens { read_tokens } => {
                let token = parse_write_options(None, read_tokens)?.based_on.unwrap_or_default();
                Ok(replica.rebase_read_token(token).to_string().into())
            }
            Call::FinishAttempt { handle } => Ok(self.transactions.finish_attempt(&handle).into()),
            Call::CloseTransaction { handle } => {
                self.transactions.close_transaction(&handle);
                Ok(Json::Null)
            }
            Call::ReleaseRefusal { transaction_id } => {
                self.kept_refusals.lock().remove(&transaction_id.parse()?);
                Ok(Json::Null)
            }
            Call::PinQuery { name, source } => {
                replica.pin_query(&name, &source.into_script()?).map(Json::from)
            }
            Call::UnpinQuery { name } => replica.unpin_query(&name).map(Json::from),
            Call::ListOutbox => Ok(json::convert_outbox(&replica.list_outbox_without_delivery())),
            Call::ListConflicts => {
                let conflicts = replica.list_conflicts_without_delivery()?;
                Ok(conflicts.iter().map(json::convert_write_conflict).collect())
            }
            Call::ResolveConflict { token, resolution } => {
                let resolution = json::parse_resolution(&resolution)?;
                replica.resolve_conflict(&token.parse()?, &resolution).map(Json::from)
            }
            Call::RetryWrite { transaction_id, force } => {
                let retry_write = if force { Replica::force_write } else { Replica::retry_write };
                Ok(retry_write(replica, transaction_id.parse()?)?.to_string().into())
            }
            Call::DiscardWrite { transaction_id } => {
                replica.discard_write(transaction_id.parse()?).map(Json::from)
            }
            Call::SetOffline { is_offline } => {
                replica.set_offline(is_offline);
                Ok(Json::Null)
            }
            Call::CheckSettings => Ok(Json::Null),
            Call::CheckDeletable { discard_writes } => replica
                .check_deletable(DeleteOptions { discards_writes: discard_writes })
                .map(Json::from),
            Call::GetStatus => Ok(self.describe_status()),
            Call::Follow { handle, source, confirmed_only } => {
                let script = source.map(Source::into_script).transpose()?;
                let query = script.map(|script| (script, ReadOptions { confirmed_only }));
                self.followers.add_follower(replica, handle, query).map(Json::from)
            }
            Call::Unfollow { handle } => {
                self.followers.remove_follower(&handle);
                Ok(Json::Null)
            }
            Call::WaitForEvents => Ok(self.followers.wait_for_events()),
            Call::CloseEvents => {
                self.followers.close_stream();
                Ok(Json::Null)
            }
            Call::MarkRefusalsReported { transaction_ids, was_reset } => {
                let ids =
                    transaction_ids.iter().map(|id| id.parse()).collect::<Result<Vec<_>>>()?;
                replica.mark_refusals_reported(&ids);
                if was_reset {
                    replica.mark_reset_reported();
                }
                Ok(Json::Null)
            }
            Call::FinishWrites => {
                replica.wait_for_own_writes();
                Ok(Json::Null)
            }
        }
    }
}
