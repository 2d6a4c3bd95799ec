//! The sizes of the files that are charged to each directory with a quota.

use imbl::OrdMap;
use piecelog_proto::InodeId;
use piecelog_proto::quota::{Account, QuotaRound};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// Has each account with a file or an allowance.
    pub by_directory: OrdMap<InodeId, Account>,
    pub last_round: QuotaRound,
}

impl Accounts {
    pub fn get_allowance(&self, directory: InodeId) -> u64 {
        self.by_directory.get(&directory).map_or(0, |account| account.allowance_bytes)
    }

    pub fn update_account(&mut self, directory: InodeId, update: impl FnOnce(&mut Account)) {
        let account = self.by_directory.entry(directory).or_default();
        update(account);
        if *account == Account::default() {
            self.by_directory.remove(&directory);
        }
    }

    /// Records a new size of a file of the account, whose growth uses up allowance.
    pub fn record_size(&mut self, directory: InodeId, old_size: u64, size: u64) {
        self.update_account(directory, |account| {
            account.used_bytes = account.used_bytes + u128::from(size) - u128::from(old_size);
            account.allowance_bytes =
                account.allowance_bytes.saturating_sub(size.saturating_sub(old_size));
        });
    }
}
