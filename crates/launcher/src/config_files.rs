//! Stores the generated configurations of a cluster in a directory.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use piecelog_client::CONFIG_FILE_NAME;
use piecelog_rpc::parse_private_toml;
use piecelog_server::{ClusterConfigs, NodeConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

pub const AUTHORITY_FILE_NAME: &str = "ca.toml";
const NODES_DIRECTORY_NAME: &str = "nodes";

pub fn get_node_config_path(directory: &Path, node_name: &str) -> PathBuf {
    directory.join(NODES_DIRECTORY_NAME).join(format!("{node_name}.toml"))
}

/// Fails if `directory` already holds the credentials of a cluster.
pub fn write_cluster_configs(directory: &Path, configs: &ClusterConfigs) -> Result<()> {
    let client_path = directory.join(CONFIG_FILE_NAME);
    let authority_path = directory.join(AUTHORITY_FILE_NAME);
    for path in [&client_path, &authority_path, &directory.join(NODES_DIRECTORY_NAME)] {
        ensure!(!path.exists(), "{path:?} already exists; choose another directory");
    }
    configs.nodes.iter().try_for_each(|config| write_node_config(directory, config))?;
    if let Some(authority) = &configs.authority {
        write_private_toml(&authority_path, authority)?;
    }
    write_private_toml(&client_path, &configs.client)
}

pub fn write_node_config(directory: &Path, config: &NodeConfig) -> Result<()> {
    write_private_file(&get_node_config_path(directory, &config.name), &config.to_toml()?)
}

/// Reads a node configuration, and sets each `(key, value)` of `overrides` in it.
pub fn read_node_config(path: &Path, overrides: &[(String, String)]) -> Result<NodeConfig> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the node configuration {path:?}"))?;
    NodeConfig::from_toml_with_overrides(&text, overrides)
        .with_context(|| format!("invalid node configuration {path:?}"))
}

pub fn read_node_configs(directory: &Path) -> Result<Vec<NodeConfig>> {
    let directory = directory.join(NODES_DIRECTORY_NAME);
    let mut configs = Vec::new();
    for entry in directory.read_dir().with_context(|| format!("cannot list {directory:?}"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            configs.push(read_node_config(&path, &[])?);
        }
    }
    Ok(configs)
}

/// Reads a file with secrets. An error does not quote its content.
pub fn read_private_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    parse_private_toml(&text).with_context(|| format!("cannot parse {path:?}"))
}

pub fn write_private_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_private_file(path, &toml::to_string_pretty(value)?)
}

/// Replaces `path` atomically and durably with a file of mode 0600, and creates its directory.
pub(crate) fn write_private_file(path: &Path, content: &str) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no parent directory")?;
        std::fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(std::fs::File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}
