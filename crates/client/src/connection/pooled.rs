//! A connection that lets its replica close between transactions.

use std::sync::{Arc, Weak};

use lazypage_core::{ErrorKind, Result, bail};

use super::{Connection, ConnectionOptions};
use crate::{Client, ConnectionSettings, PooledReplica, Replica, engine::Engine};

/// A [`Connection`] on a [`PooledReplica`]. It keeps that open only during a call, and while it
/// [is in a transaction](Connection::is_in_transaction) or holds a snapshot for its reads. Its settings and read tokens outlast a closing.
pub struct PooledConnection {
    connection: Connection,
    replica: PooledReplica,
    placeholder: Replica,
    /// A clone of the replica's client, with this connection's timeout and token refresher.
    client: Client,
    /// The opening of the replica that the previous call has used.
    last_engine: Weak<Engine>,
    /// The replica's count of lost histories at the first call, or at the last `VolumeRecreated`.
    lost_history_count: Option<u32>,
}

impl PooledReplica {
    /// Creates a connection, without opening the replica.
    pub fn create_connection(
        &self,
        settings: ConnectionSettings,
        options: ConnectionOptions,
    ) -> Result<PooledConnection> {
        let placeholder = self.create_placeholder()?;
        let connection = Connection::new(placeholder.with_settings(settings), options);
        Ok(PooledConnection {
            connection,
            replica: self.clone(),
            client: placeholder.engine.client.clone(),
            placeholder,
            last_engine: Weak::new(),
            lost_history_count: None,
        })
    }
}

impl PooledConnection {
    /// Sets the timeout and the token refresher of this connection's calls. `configure` receives a clone
    /// of the replica's client, and returns it with those settings.
    pub fn configure_client<E>(
        &mut self,
        configure: impl FnOnce(Client) -> Result<Client, E>,
    ) -> Result<(), E> {
        self.client = configure(self.placeholder.engine.client.clone())?;
        Ok(())
    }

    /// Runs `call` without opening the replica, for example to roll back or to change options. `call`
    /// must run no statement.
    pub fn run_local_call<T>(&mut self, call: impl FnOnce(&mut Connection) -> T) -> T {
        let output = self.client.run_as_caller(|| call(&mut self.connection));
        if !self.connection.is_in_transaction() && self.connection.transaction.held_view.is_none() {
            self.connection.replica.engine = self.placeholder.engine.clone();
        }
        output
    }

    /// Runs `call` on the connection. It opens the replica if that is closed.
    ///
    /// If the volume was replaced, one call of each connection fails with `VolumeRecreated`.
    pub fn run_call<T>(&mut self, call: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let connection = &mut self.connection;
        if Arc::ptr_eq(&connection.replica.engine, &self.placeholder.engine) {
            let result = self.client.run_as_caller(|| self.replica.acquire_replica());
            let is_reset = result.as_ref().is_err_and(|it| it.kind == ErrorKind::VolumeRecreated);
            self.lost_history_count.take_if(|_| is_reset);
            let engine = result?.engine;
            if self.last_engine.as_ptr() != Arc::as_ptr(&engine) {
                self.last_engine = Arc::downgrade(&engine);
                // Data versions of different openings are not comparable, so the reads are checked again.
                connection
                    .transaction
                    .first_data_version
                    .iter_mut()
                    .for_each(|version| *version = 0);
            }
            connection.replica.engine = engine;
        }
        let (replica, mut known_count) = (self.replica.clone(), self.lost_history_count);
        let result = self.run_local_call(|connection| {
            let count = replica.count_lost_histories(&connection.replica);
            if *known_count.get_or_insert(count) != count && !connection.is_in_transaction() {
                (known_count, connection.transaction.held_view) = (Some(count), None);
                bail!(
                    VolumeRecreated,
                    "the volume was replaced since this connection's last statement"
                );
            }
            let result = call(connection);
            if result.as_ref().is_err_and(|error| error.kind == ErrorKind::VolumeRecreated) {
                known_count = Some(replica.count_lost_histories(&connection.replica));
            }
            result
        });
        self.lost_history_count = known_count;
        result
    }
}
