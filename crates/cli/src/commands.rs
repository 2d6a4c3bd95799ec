//! The list of commands. Each submodule defines the arguments of a few related ones and runs them.

mod audit;
mod cluster;
mod download;
mod fsck;
mod gateway;
mod history;
mod init;
mod listing;
mod mount;
mod namespace;
mod node;
mod pin;
mod quota;
mod rotate_ca;
mod settings;
mod status;
mod sync;
mod tag;
mod token;
mod trash;
mod trees;
mod upload;
mod verification;
mod wait;

use anyhow::Result;
use clap::{CommandFactory, Subcommand};
use clap_complete::Shell;
use piecelog_bench::BenchArguments;
use piecelog_client::Client;

use crate::arguments::{Arguments, GlobalOptions};
use crate::output::print_text;

#[derive(Subcommand)]
pub enum Command {
    /// Start a temporary cluster, run and verify a small forecast cycle, and clean up
    Demo,
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create the credentials and configurations of a multi-machine cluster
    Init(init::InitCommand),
    /// Replace the certificate authority of a running cluster, in three steps
    RotateCa(rotate_ca::RotateCaCommand),
    /// Run or manage one node
    #[command(subcommand)]
    Node(node::NodeCommand),
    #[command(flatten)]
    Client(ClientCommand),
    /// Wait until a version or tag exists, and print the version
    Wait(wait::WaitCommand),
    /// Copy a tree with its tags between stores, local directories and S3
    Sync(sync::SyncCommand),
    /// Mount the store on a directory, until SIGTERM
    Mount(mount::MountCommand),
    /// Deny the reads of a mount after its exit; `mount` starts it
    #[command(name = piecelog_fuse::HOLDER_COMMAND, hide = true)]
    Holder(mount::HolderCommand),
    /// Serve files, metrics and a dashboard over HTTP, in the foreground
    Gateway(gateway::GatewayCommand),
    /// Measure a workload, and verify every byte that it reads
    Bench(BenchArguments),
    /// Verify recorded client histories against the consistency promises
    Check(verification::CheckCommand),
    /// Print the completion script for a shell
    Completions { shell: Shell },
}

/// The commands that use one client of a running cluster.
#[derive(Subcommand)]
pub enum ClientCommand {
    /// Show the nodes, groups, space and backlog of the cluster
    Status(status::StatusCommand),
    /// Verify every replica of all retained data
    Fsck(fsck::FsckCommand),
    /// Show or change the settings of the cluster
    Settings(settings::SettingsArguments),
    /// Removed; it only names its replacement
    #[command(hide = true)]
    Upgrade {
        #[arg(long)]
        redundancy: Option<String>,
    },
    /// Create, list or revoke access tokens
    #[command(subcommand)]
    Token(token::TokenCommand),
    /// List who has removed, renamed, restored, tagged or administered what
    Audit(audit::AuditCommand),
    /// Set, list or remove the quotas of directories
    #[command(subcommand)]
    Quota(quota::QuotaCommand),
    /// Create an empty file, at version 0
    Create(namespace::CreateCommand),
    /// Create a directory
    Mkdir(namespace::MakeDirectoryCommand),
    /// Show the version and size of a file
    Stat(listing::StatCommand),
    /// List a directory
    #[command(alias = "list")]
    Ls(listing::ListCommand),
    /// Remove a file or a directory; a file with tags goes to the trash
    Rm(namespace::RemoveCommand),
    /// List, restore or delete the removed files that the trash keeps
    #[command(subcommand)]
    Trash(trash::TrashCommand),
    /// Create a hard or symbolic link
    Ln(namespace::LinkCommand),
    /// Rename a file or directory
    Mv(namespace::MoveCommand),
    /// Set the size of a file, and print the new version
    Truncate(upload::TruncateCommand),
    /// Write standard input at an offset as one version, and print that version
    Write(upload::WriteCommand),
    /// Append standard input as one version, and print that version
    Append(upload::AppendCommand),
    /// Replace the content of a file with a local file as one version, and print that version
    Put(upload::PutCommand),
    /// Copy one version of a file to a local file
    Get(download::GetCommand),
    /// Write one version of a file, or a range of it, to standard output
    #[command(alias = "cat")]
    Read(download::ReadCommand),
    /// List the retained versions of a file, newest first
    Log(history::LogCommand),
    /// List ranges that cover every byte in which two versions of a file differ
    Diff(history::DiffCommand),
    /// Create a file with the content of a version, without copying data
    Clone(history::CloneCommand),
    /// Create a version with the content of an earlier one, without copying data, and print it
    Restore(history::RestoreCommand),
    /// Show or change how long the superseded versions of a file stay readable
    Retention(history::RetentionCommand),
    /// Add, list or remove the tags of a file
    #[command(subcommand)]
    Tag(tag::TagCommand),
    /// List or release the pins of all clients
    #[command(subcommand)]
    Pin(pin::PinCommand),
    /// Print the versions of a file as they appear; versions in quick succession coalesce
    Watch(wait::WatchCommand),
}

impl Command {
    /// Returns whether the command serves requests until it is stopped.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Node(node::NodeCommand::Run(_)) | Self::Gateway(_) | Self::Mount(_))
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Demo => verification::run_demo(options),
            Self::Cluster(command) => command.run(options),
            Self::Init(command) => command.run(options),
            Self::RotateCa(command) => command.run(),
            Self::Node(command) => command.run(options),
            Self::Client(command) => {
                options.run_with_client(async |client| command.run(client, options).await)
            }
            Self::Mount(command) => command.run(options),
            Self::Holder(command) => command.run(),
            Self::Wait(command) => command.run(options),
            Self::Sync(command) => command.run(options),
            Self::Gateway(command) => command.run(options),
            Self::Bench(arguments) => verification::run_benchmark(arguments, options),
            Self::Check(command) => command.run(options),
            Self::Completions { shell } => print_completions(shell),
        }
    }
}

impl ClientCommand {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Status(command) => command.run(client, options).await,
            Self::Fsck(command) => command.run(client, options).await,
            Self::Settings(command) => command.run(client, options).await,
            Self::Upgrade { .. } => anyhow::bail!(
                "`upgrade` was removed, because the nodes enable a new format by themselves; \
                 use `piecelog settings --redundancy` to change the redundancy"
            ),
            Self::Token(command) => command.run(client, options).await,
            Self::Audit(command) => command.run(client, options).await,
            Self::Quota(command) => command.run(client, options).await,
            Self::Create(command) => command.run(client, options).await,
            Self::Mkdir(command) => command.run(client, options).await,
            Self::Stat(command) => command.run(client, options).await,
            Self::Ls(command) => command.run(client, options).await,
            Self::Rm(command) => command.run(client, options).await,
            Self::Trash(command) => command.run(client, options).await,
            Self::Ln(command) => command.run(client, options).await,
            Self::Mv(command) => command.run(client, options).await,
            Self::Truncate(command) => command.run(client, options).await,
            Self::Write(command) => command.run(client, options).await,
            Self::Append(command) => command.run(client, options).await,
            Self::Put(command) => command.run(client, options).await,
            Self::Get(command) => command.run(client, options).await,
            Self::Read(command) => command.run(client, options).await,
            Self::Log(command) => command.run(client, options).await,
            Self::Diff(command) => command.run(client, options).await,
            Self::Clone(command) => command.run(client, options).await,
            Self::Restore(command) => command.run(client, options).await,
            Self::Retention(command) => command.run(client, options).await,
            Self::Tag(command) => command.run(client, options).await,
            Self::Pin(command) => command.run(client, options).await,
            Self::Watch(command) => command.run(client, options).await,
        }
    }
}

fn print_completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "piecelog", &mut script);
    print_text(&String::from_utf8(script)?)
}
