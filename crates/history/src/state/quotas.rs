//! Charges files to accounts, and refuses the commands that would exceed an allowance.

use piecelog_proto::log::{Change, CreateHistory, RequestHeader, VersionSelector};
use piecelog_proto::publication::VersionAction;
use piecelog_proto::quota::{Account, ByteLimit, UpdateAccounts};
use piecelog_proto::{Error, FileId, InodeId, Result, RpcError, format_error};

use super::LogState;
use crate::file::File;
use crate::{Command, CommitInline};

/// A command needs `byte_count` bytes of allowance, which its account lacks.
#[derive(Clone, Debug)]
pub struct Shortage {
    pub account: InodeId,
    pub byte_count: u64,
    /// Identifies the request of a client. It settles nothing.
    pub header: Option<RequestHeader>,
    /// The file that grows, unless the command adds it to the account.
    pub file: Option<FileId>,
    /// The size that the command gives `file`, unless it is an append.
    pub target_size: Option<u64>,
}

impl LogState {
    pub fn list_accounts(&self) -> Vec<(InodeId, Account)> {
        self.context.accounts.by_directory.iter().map(|(&id, &account)| (id, account)).collect()
    }

    /// Returns the shortage for which a command was last refused. It is not replicated state.
    pub fn take_shortage(&mut self) -> Option<Shortage> {
        self.last_shortage.take()
    }

    /// Must precede each command. A refusal stores no result.
    #[inline]
    pub(super) fn check_allowance(&mut self, command: &Command) -> Result<(), RpcError> {
        let Some(shortage) = self.find_shortage(command) else { return Ok(()) };
        self.last_shortage = Some(shortage);
        Err(RpcError::describe_missing_allowance())
    }

    #[inline]
    pub fn find_shortage(&self, command: &Command) -> Option<Shortage> {
        let (account, byte_count) = match command {
            Command::CreateChargedFile(request) => self.find_clone_growth(request)?,
            Command::RestoreFile(request) => {
                let (account, file) = (request.account?, self.files.get(&request.file.id)?);
                let is_new = request.revision > file.trash_revision;
                let is_charged = is_new && file.versions.account != Some(account);
                (account, is_charged.then(|| get_size(&file))?)
            }
            _ if self.context.accounts.by_directory.is_empty() => return None,
            _ => return self.find_commit_shortage(command),
        };
        let shortage =
            Shortage { account, byte_count, header: None, file: None, target_size: None };
        (byte_count > self.context.accounts.get_allowance(account)).then_some(shortage)
    }

    /// Returns `shortage` with the growth that its command needs now, unless it no longer lacks any.
    pub fn refresh_shortage(&self, shortage: Shortage) -> Option<Shortage> {
        let mut byte_count = shortage.byte_count;
        if let Some(id) = shortage.file {
            let file = self.get_file(id).ok()?;
            let file = Some(file).filter(|file| file.versions.account == Some(shortage.account))?;
            byte_count = (shortage.target_size)
                .map_or(byte_count, |size| size.saturating_sub(get_size(&file)));
        }
        let is_lacking = byte_count > self.context.accounts.get_allowance(shortage.account)
            && !shortage.header.as_ref().is_some_and(|header| self.has_result(header));
        is_lacking.then_some(Shortage { byte_count, ..shortage })
    }

    /// Fails if the command of `shortage` has exceeded `limit`, which was measured after `shortage`
    /// was found. The bytes that other commits have added to its file are already in `limit`.
    pub fn check_shortage(&self, shortage: &Shortage, limit: &ByteLimit) -> Result<()> {
        let Some(current) = self.refresh_shortage(shortage.clone()) else { return Ok(()) };
        let account = self.context.accounts.by_directory.get(&shortage.account);
        let used_bytes = account.map_or(0, |account| account.used_bytes);
        // The file may have been larger during the measurement than before and after it.
        let freed_bytes = limit.account_bytes.map_or(0, |bytes| bytes.saturating_sub(used_bytes));
        let byte_count =
            current.byte_count.saturating_sub(freed_bytes.try_into().unwrap_or(u64::MAX));
        limit.check_growth(byte_count.min(shortage.byte_count))
    }

    fn has_result(&self, header: &RequestHeader) -> bool {
        self.find_response(header.lease.id, header.sequence).is_some()
    }

    fn find_clone_growth(&self, request: &CreateHistory) -> Option<(InodeId, u64)> {
        let (source, version) =
            request.clone_source.filter(|_| !self.is_allocated(request.file.id))?;
        let selector = VersionSelector::Number(version);
        let source = self.get_readable_file(source.id, &selector).ok()?;
        Some((request.account?, source.select_version(&selector).ok()?.size))
    }

    /// Returns `None` for a command that fails anyway, or makes no charged file larger.
    fn find_commit_shortage(&self, command: &Command) -> Option<Shortage> {
        let find_shortage = |header: &RequestHeader,
                             id,
                             is_append: bool,
                             find_size: &dyn Fn(&File) -> Option<u64>| {
            let file = self.get_file(id).ok()?;
            let (account, size) = (file.versions.account?, find_size(&file)?);
            let byte_count = size.saturating_sub(get_size(&file));
            if byte_count <= self.context.accounts.get_allowance(account) || self.has_result(header)
            {
                return None;
            }
            let header = Some(RequestHeader { settled: Default::default(), ..*header });
            let target_size = (!is_append).then_some(size);
            Some(Shortage { account, byte_count, header, file: Some(id), target_size })
        };
        match command {
            Command::Commit(commit) | Command::CommitInline(CommitInline { commit, .. }) => {
                let is_append = matches!(commit.change, Change::Append { .. });
                let find_size = |file: &File| find_min_size(file, &commit.change);
                find_shortage(&commit.header, commit.file.id, is_append, &find_size)
            }
            Command::CommitStep(step) => {
                let is_append = step.finishes_append();
                find_shortage(&step.header, step.file.id, is_append, &|_| step.find_end())
            }
            Command::BoundedChange { change, max_version: Some(_) }
                if matches!(change.action, VersionAction::Restore { .. }) =>
            {
                let find_size =
                    |file: &File| Some(file.select_version(&change.selector).ok()?.size);
                find_shortage(&change.header, change.file.id, false, &find_size)
            }
            _ => None,
        }
    }

    pub(super) fn create_charged_file(&mut self, request: CreateHistory) -> Result<()> {
        let CreateHistory { file, clone_source, retention, account } = request;
        let is_new = !self.is_allocated(file.id);
        match clone_source {
            Some((source, version)) => self.clone_file(source.id, version, file.id, retention)?,
            None => self.create_file(file.id, retention),
        }
        if is_new {
            self.charge_file(file.id, account);
            self.files.pack_file(file.id);
        }
        Ok(())
    }

    /// Moves a stored file to `account`, whose allowance that uses up.
    pub(super) fn charge_file(&mut self, id: FileId, account: Option<InodeId>) {
        let file = self.files.get_mut(&id).expect("the file is stored");
        file.versions.set_account(account, &mut self.context.accounts);
    }

    pub(super) fn update_accounts(&mut self, request: UpdateAccounts) -> Result<()> {
        let UpdateAccounts { round, assignments, reductions, grant, additions, .. } = request;
        let last_round = self.context.accounts.last_round;
        if round < last_round {
            return Err(format_error!(Conflict, "{round:?} precedes {last_round:?}"));
        } else if round == last_round {
            return Ok(());
        }
        self.context.accounts.last_round = round;
        for (id, account) in assignments {
            if self
                .get_file(id)
                .is_ok_and(|file| !file.is_trashed && file.versions.account != account)
            {
                let was_packed = !self.files.unpacked.contains_key(&id);
                self.charge_file(id, account);
                was_packed.then(|| self.files.pack_file(id));
            }
        }
        let accounts = &mut self.context.accounts;
        for (directory, max_bytes) in reductions {
            accounts.update_account(directory, |account| {
                account.allowance_bytes = account.allowance_bytes.min(max_bytes);
            });
        }
        if let Some((directory, byte_count)) = grant {
            accounts.update_account(directory, |account| account.allowance_bytes = byte_count);
        }
        for (directory, byte_count) in additions {
            accounts.update_account(directory, |account| {
                account.allowance_bytes = account.allowance_bytes.saturating_add(byte_count);
            });
        }
        Ok(())
    }

    /// Gives each request that has no result its error.
    pub(super) fn fail_requests(&mut self, requests: Vec<(RequestHeader, Error)>) {
        for (header, error) in requests {
            let _response = self.execute_once(&header, |_| Err(error));
        }
    }
}

fn get_size(file: &File) -> u64 {
    file.versions.get_latest_info().size
}

/// Returns the size of `file` after `change` if that is larger, and otherwise at most the current size.
fn find_min_size(file: &File, change: &Change) -> Option<u64> {
    let end = match change.get_record() {
        Some(record) => {
            // An inline record has no piece yet, so only its rows can be validated.
            record.runs.iter().try_for_each(|run| run.rows.validate()).ok()?;
            record.runs.iter().map(|run| run.rows.get_bounds().end).max().unwrap_or(0)
        }
        None => 0,
    };
    match change {
        Change::Write { .. } => Some(end),
        Change::Append { .. } => get_size(file).checked_add(end),
        Change::Truncate { size } | Change::Replace { size, .. } => Some(end.max(*size)),
        Change::Restore { selector, .. } => Some(file.select_version(selector).ok()?.size),
    }
}
