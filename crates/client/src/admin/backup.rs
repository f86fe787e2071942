//! The requests of `lazypage backup`.

use lazypage_core::{
    Result, error,
    wire::{AdminReply, BackupOperation, ClusterOperation, Frame, Request},
};
use serde::de::DeserializeOwned;

use super::Admin;

impl Admin {
    fn send_backup_operation(&self, operation: BackupOperation) -> Result<Vec<Frame>> {
        self.send_request(Request::Cluster(ClusterOperation::Backup(operation)), true)
    }

    /// Sends one step of a backup or a restore, and returns the values of its `Json` replies.
    #[doc(hidden)]
    pub fn run_backup_step<T: DeserializeOwned>(
        &self,
        operation: BackupOperation,
    ) -> Result<Vec<T>> {
        let frames = self.send_backup_operation(operation)?;
        let values = frames.iter().filter_map(|frame| match frame {
            Frame::Admin(AdminReply::Json(json)) => Some(serde_json::from_str(json)),
            _ => None,
        });
        let values: Result<_, _> = values.collect();
        values.map_err(|cause| error!(Internal, "the reply is invalid: {cause}"))
    }

    /// Sends one step of a backup, and returns the concatenation of its `Bytes` replies.
    #[doc(hidden)]
    pub fn read_backup_bytes(&self, operation: BackupOperation) -> Result<Vec<u8>> {
        let mut content = Vec::new();
        for frame in self.send_backup_operation(operation)? {
            if let Frame::Admin(AdminReply::Bytes(bytes)) = frame {
                content.extend_from_slice(&bytes);
            }
        }
        Ok(content)
    }
}
