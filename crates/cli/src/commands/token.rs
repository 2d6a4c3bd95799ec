//! `token create`, `token ls` and `token revoke`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use clap::{Args, Subcommand, ValueEnum};
use piecelog_admin::{create_restricted_token, list_tokens, revoke_token};
use piecelog_client::{Client, ClusterAccess, ErrorKind};
use piecelog_launcher::config_files::write_private_toml;
use piecelog_proto::Role;
use piecelog_proto::access::{TokenScope, TokenUser};
use piecelog_proto::membership::TokenInfo;
use piecelog_proto::namespace::{ChangeOptions, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;
use serde_json::json;

use crate::arguments::{GlobalOptions, parse_ttl};
use crate::output::{format_table, format_time, print_message};
use crate::standard_streams::is_output_closed;

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it; it cannot be shown again
    Create(CreateCommand),
    /// List the tokens, without their secret text
    #[command(alias = "list")]
    Ls,
    /// Make every node refuse a token, also on open connections
    #[command(alias = "rm")]
    Revoke {
        /// Name of the token
        name: String,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum TokenRole {
    /// Reads files and the status
    Reader,
    /// Also creates, changes and removes files and tags
    Writer,
    /// Also manages nodes, settings and tokens
    Admin,
}

#[derive(Args)]
pub struct CreateCommand {
    /// Name by which the token is listed and revoked
    name: String,
    /// What the token permits
    #[arg(long)]
    role: TokenRole,
    /// Limit the token to this directory and all below it; repeatable [default: all paths]
    #[arg(long = "path", value_name = "PREFIX", value_parser = StorePath::parse)]
    paths: Vec<StorePath>,
    /// Apply modes and ACLs for this user, who owns what the token creates and each missing PREFIX
    #[arg(long, value_name = "N", requires = "gids")]
    uid: Option<u32>,
    /// Group of the user; repeatable, and the first is the primary group
    #[arg(long = "gid", value_name = "N", requires = "uid", value_delimiter = ',')]
    gids: Vec<u32>,
    /// Time after which the token expires [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_ttl)]
    ttl: Option<Duration>,
    /// Write a client configuration with the token to this file, instead of printing the token
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl TokenCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Create(command) => command.run(client, options).await,
            Self::Ls => {
                let tokens = list_tokens(client).await?;
                let headers = ["NAME", "ROLE", "STATE", "CREATED", "EXPIRES", "USER", "PATHS"];
                options.print_report(&tokens, format_table(headers, tokens.iter().map(format_row)))
            }
            Self::Revoke { name } => {
                revoke_token(client, name.clone()).await?;
                options.print_change(&json!({ "name": name }), "");
                Ok(())
            }
        }
    }
}

impl CreateCommand {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { name, role, paths, uid, gids, ttl, output } = self;
        let role = match role {
            TokenRole::Reader => Role::Reader,
            TokenRole::Writer => Role::Writer,
            TokenRole::Admin => Role::Admin,
        };
        if let Some(path) = &output {
            ensure!(!path.exists(), "--output {path:?} already exists");
        } else {
            ensure!(!is_output_closed(), "standard output is closed: use --output");
        }
        let access = ClusterAccess::clone(&client.router().pool().get_access());
        let user = uid.map(|user_id| TokenUser { user_id, group_ids: gids });
        let scope = TokenScope { paths, user };
        let token = create_restricted_token(client, name.clone(), role, ttl, scope.clone()).await?;
        let delivery = match output {
            Some(path) => write_private_toml(&path, &ClusterAccess { token, ..access }),
            None => {
                let report = json!({ "name": name, "role": role, "token": token });
                options.print_report(&report, token.as_str())
            }
        };
        // As a cause of the error, `OutputClosed` would give the exit code 0.
        delivery.map_err(|error| {
            anyhow!("token {name:?} was created but not saved; revoke it: {error:#}")
        })?;
        if role == Role::Writer {
            create_directories(client, &scope).await;
        }
        Ok(())
    }
}

/// Gives the user of `scope` each of its paths that is missing, which the user may be unable to create.
async fn create_directories(client: &Client, TokenScope { paths, user }: &TokenScope) {
    let Some(user) = user else { return };
    let creation_owner = Some(Owner { user_id: user.user_id, group_id: user.group_ids[0] });
    for path in paths {
        let change =
            NamespaceChange::CreateDirectory { location: path.clone().into(), exist_ok: false };
        let options = ChangeOptions { creation_owner, ..Default::default() };
        match client.change_namespace_if(change, options).await {
            Err(error) if error.kind != ErrorKind::AlreadyExists => print_message(format_args!(
                "warning: the token was created, but not its directory {:?}: {error}",
                path.as_str()
            )),
            _ => {}
        }
    }
}

fn format_row(token: &TokenInfo) -> [String; 7] {
    let is_past =
        |unix_ms| SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms) < SystemTime::now();
    let state = match token.expires_unix_ms {
        _ if token.is_revoked => "revoked",
        Some(unix_ms) if is_past(unix_ms) => "expired",
        _ => "valid",
    };
    let TokenScope { paths, user } = token.scope.clone().unwrap_or_default();
    let format_user = |user: TokenUser| {
        let group_ids = Vec::from_iter(user.group_ids.iter().map(u32::to_string));
        format!("{}:{}", user.user_id, group_ids.join(","))
    };
    let paths = Vec::from_iter(paths.iter().map(StorePath::as_str));
    [
        token.name.clone(),
        token.role.to_string(),
        state.to_owned(),
        format_time(token.created_unix_ms),
        token.expires_unix_ms.map_or_else(|| "never".to_owned(), format_time),
        user.map_or_else(|| "-".to_owned(), format_user),
        if paths.is_empty() { "/".to_owned() } else { paths.join(" ") },
    ]
}
