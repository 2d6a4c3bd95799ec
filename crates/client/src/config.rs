//! Locates, parses and reloads the client configuration file.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use piecelog_proto::{ErrorKind, Result, format_error};
use piecelog_rpc::{
    ClusterAccess, ClusterRouter, ConnectionPool, Secret, check_reloadable_file, parse_private_toml,
};
use piecelog_runtime::library_threads::spawn_thread;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The name of the client configuration in the directory of a cluster.
pub const CONFIG_FILE_NAME: &str = "client.toml";

const CONFIG_VARIABLE: &str = "PIECELOG_CONFIG";
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the directory of the local cluster that is used when no other is named.
pub fn get_default_cluster_directory() -> Result<PathBuf> {
    let data_directory = get_path_variable("XDG_DATA_HOME")
        .or_else(|| Some(env::home_dir()?.join(".local/share")))
        .ok_or_else(|| format_error!(InvalidArgument, "neither XDG_DATA_HOME nor HOME is set"))?;
    Ok(data_directory.join("piecelog/cluster"))
}

/// Returns `path`, else `PIECELOG_CONFIG`, else the configuration of the default local cluster.
/// The result is absolute, so that it stays valid when the working directory changes.
pub fn find_config_path(path: Option<&Path>) -> Result<PathBuf> {
    let path = match path.map(Path::to_owned).or_else(|| get_path_variable(CONFIG_VARIABLE)) {
        Some(path) => path,
        None => get_default_cluster_directory()?.join(CONFIG_FILE_NAME),
    };
    std::path::absolute(&path).map_err(|error| {
        format_error!(InvalidArgument, "invalid client configuration path {path:?}: {error}")
    })
}

/// Reads the configuration file that [`find_config_path`] selects.
pub fn load_config(path: Option<&Path>) -> Result<ClusterAccess> {
    let path = find_config_path(path)?;
    let text = fs::read_to_string(&path).map_err(|error| {
        format_error!(
            InvalidArgument,
            "cannot read the client configuration {path:?}: {error}; start a local cluster with \
             `piecelog cluster up`, or set {CONFIG_VARIABLE}"
        )
    })?;
    parse_private_toml(&text).map_err(|reason| {
        format_error!(InvalidArgument, "invalid client configuration {path:?}: {reason}")
    })
}

/// Like [`load_config`], but refuses a pipe, and values with which no connection can succeed.
pub(crate) fn load_config_again(path: &Path) -> Result<ClusterAccess> {
    check_reloadable_file(path)?;
    let access = load_config(Some(path))?;
    if access.seeds.is_empty() || access.token.as_str().is_empty() {
        return Err(format_error!(InvalidArgument, "seeds or token is empty in {path:?}"));
    }
    Ok(access)
}

/// Applies every change of the file at `path` to `pool`, and logs each new error once.
pub(crate) async fn watch_config(pool: ConnectionPool, path: PathBuf) {
    let mut history =
        AccessHistory { accepted: ClusterAccess::clone(&pool.get_access()), rejected_token: None };
    let mut last_message = None;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let result = match load_config_in_thread(path.clone()).await {
            Ok(access) => apply_config(&pool, access, &mut history).await,
            Err(error) => Err(error),
        };
        let message = result.err().map(|error| error.message);
        if let Some(text) = message.as_ref().filter(|_| message != last_message) {
            tracing::warn!("keeping the current configuration: {text}");
        }
        last_message = message;
    }
}

struct AccessHistory {
    /// The last configuration whose token is known to have been valid.
    accepted: ClusterAccess,
    rejected_token: Option<Secret>,
}

/// A new token closes the working connections, so one that the cluster rejects is not applied.
/// If no seed answers, it applies until the cluster rejects it.
async fn apply_config(
    pool: &ConnectionPool,
    access: ClusterAccess,
    history: &mut AccessHistory,
) -> Result<()> {
    if access.token != history.accepted.token {
        let probe = ConnectionPool::new(pool.environment().clone(), &access, Default::default())?;
        let deadline = Instant::now() + RELOAD_INTERVAL;
        match ClusterRouter::new(probe).fetch_first_map(deadline).await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => {
                history.rejected_token = Some(access.token);
                return pool.set_access(history.accepted.clone()).and(Err(error));
            }
            Err(error) if history.rejected_token.as_ref() == Some(&access.token) => {
                return Err(error);
            }
            Err(_) => return pool.set_access(access),
            Ok(_) => {}
        }
    }
    pool.set_access(access.clone())?;
    history.accepted = access;
    Ok(())
}

/// Avoids Tokio's blocking pool, which panics if the process cannot create a thread, and whose
/// shutdown would wait for a read from an unresponsive file system.
async fn load_config_in_thread(path: PathBuf) -> Result<ClusterAccess> {
    let (sender, receiver) = oneshot::channel();
    spawn_thread("piecelog-config", move || drop(sender.send(load_config_again(&path))))
        .map_err(|error| format_error!(Unavailable, "cannot start the reload thread: {error}"))?;
    receiver.await.expect("the reload thread always sends a result")
}

fn get_path_variable(name: &str) -> Option<PathBuf> {
    env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: &str = "cluster_id = 7\nseeds = [\"127.0.0.1:7400\"]\ntoken = \"secret\"\n\
                          ca_certificate = \"\"\"\nfirst\nsecond\n\"\"\"\n";

    fn parse_config(text: &str) -> Result<ClusterAccess> {
        parse_private_toml(text)
    }

    #[test]
    fn line_endings_and_a_byte_order_mark_change_nothing() {
        let text = format!("\u{feff}{}", CONFIG.replace('\n', "\r\n"));
        assert_eq!(parse_config(&text).unwrap(), parse_config(CONFIG).unwrap());
    }

    #[test]
    fn errors_name_the_key_but_not_the_token() {
        for (old, new, key) in [
            ("7\n", "\"x\"\n", "cluster_id"),
            ("token", "tokn", "tokn"),
            ("token =", "token", "line 3"),
        ] {
            let message = parse_config(&CONFIG.replace(old, new)).unwrap_err().message;
            assert!(message.contains(key) && !message.contains("secret"), "{message}");
        }
    }
}
