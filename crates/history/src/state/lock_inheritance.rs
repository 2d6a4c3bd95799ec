//! Passes the locks of a killed client to its successor.

use piecelog_proto::RpcError;
use piecelog_proto::log::locks::InheritLocks;

use super::LogState;
use crate::Output;
use crate::leases::StoredResult;

impl LogState {
    pub(super) fn inherit_locks(&mut self, request: &InheritLocks) -> Result<Output, RpcError> {
        let (previous, successor) = (request.previous, request.header.lease.id);
        let lease = self.context.leases.get(previous.id);
        lease.map_or(Ok(()), |lease| lease.check_secret(previous))?;
        self.execute_once(&request.header, |state| {
            let lease = state.context.leases.get(previous.id).filter(|_| previous.id != successor);
            if let Some(files) = lease.map(|lease| lease.locked_files.clone()) {
                for id in files {
                    state.update_stored_file(id, |file, context| {
                        file.locks.move_locks(id, previous.id, successor, &mut context.leases)
                    });
                }
                state.end_lease(previous.id);
            }
            Ok(StoredResult::Succeeded(Output::Done))
        })
    }
}
