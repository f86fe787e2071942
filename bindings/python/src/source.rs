//! Lets the Python classes treat a replica of their own and a pooled one alike.

use lazypage_client::{
    Connection, ConnectionOptions, ConnectionSettings, DeleteOptions, PooledConnection,
    PooledReplica, Replica, Result,
};

#[derive(Clone)]
pub enum ReplicaSource {
    Owned(Replica),
    Pooled(PooledReplica),
}

#[allow(clippy::large_enum_variant, reason = "each connection has one, on the heap")]
pub enum ConnectionSource {
    Owned(Connection),
    Pooled(PooledConnection),
}

impl ReplicaSource {
    pub fn acquire_replica(&self) -> Result<Replica> {
        match self {
            Self::Owned(replica) => Ok(replica.clone()),
            Self::Pooled(pooled) => pooled.acquire_replica(),
        }
    }

    pub fn find_open_replica(&self) -> Option<Replica> {
        match self {
            Self::Owned(replica) => Some(replica.clone()),
            Self::Pooled(pooled) => pooled.find_open_replica(),
        }
    }

    pub fn close(self) {
        if let Self::Pooled(pooled) = self {
            pooled.close();
        }
    }

    /// Deletes the replica, and releases its leases unless `is_offline`.
    pub fn delete(self, is_offline: bool, options: DeleteOptions) -> Result<()> {
        let replica = match self {
            Self::Owned(replica) => replica,
            Self::Pooled(pooled) => pooled.take_replica()?,
        };
        replica.set_offline(is_offline);
        replica.delete(options)
    }

    /// `user_version` replaces that of the replica.
    pub fn create_connection(
        &self,
        user_version: Option<i32>,
        options: ConnectionOptions,
    ) -> Result<ConnectionSource> {
        let mut settings = match self {
            Self::Owned(replica) => replica.get_settings().clone(),
            Self::Pooled(_) => ConnectionSettings::default(),
        };
        if user_version.is_some() {
            settings.set_user_version(user_version);
        }
        Ok(match self {
            Self::Owned(replica) => {
                ConnectionSource::Owned(Connection::new(replica.with_settings(settings), options))
            }
            Self::Pooled(pooled) => {
                ConnectionSource::Pooled(pooled.create_connection(settings, options)?)
            }
        })
    }
}

impl ConnectionSource {
    /// Like [`Self::run_call`], without opening a pooled replica. `call` must run no statement.
    pub fn run_local_call<T>(&mut self, call: impl FnOnce(&mut Connection) -> T) -> T {
        match self {
            Self::Owned(connection) => call(connection),
            Self::Pooled(pooled) => pooled.run_local_call(call),
        }
    }

    pub fn run_call<T>(&mut self, call: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        match self {
            Self::Owned(connection) => call(connection),
            Self::Pooled(pooled) => pooled.run_call(call),
        }
    }
}
