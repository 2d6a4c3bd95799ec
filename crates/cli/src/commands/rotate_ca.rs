//! `rotate-ca`: replaces the certificate authority in the files that `init` generated.
//!
//! The files before and after each step work together, so they can be distributed to a running
//! cluster. A step that was interrupted can be run again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use piecelog_client::{CONFIG_FILE_NAME, load_config};
use piecelog_launcher::config_files::{
    AUTHORITY_FILE_NAME, read_node_configs, read_private_toml, write_node_config,
    write_private_toml,
};
use piecelog_rpc::CertificateAuthority;
use serde::{Deserialize, Serialize};

use crate::output::print_message;

const ROTATION_FILE_NAME: &str = "ca-rotation.toml";

#[derive(Args)]
pub struct RotateCaCommand {
    /// Step to perform; run all three in order, and distribute the files after each
    step: Step,
    /// Directory with the files that `init` generated
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Step {
    /// Generate the next CA, and make all configurations trust both
    Trust,
    /// Give every node a certificate from the next CA
    Issue,
    /// Make all configurations trust only the next CA
    Finish,
}

/// The state of an incomplete rotation.
#[derive(Serialize, Deserialize)]
struct Rotation {
    is_issued: bool,
    next_authority: CertificateAuthority,
}

impl RotateCaCommand {
    pub fn run(self) -> Result<()> {
        let rotation_path = self.directory.join(ROTATION_FILE_NAME);
        let read_rotation =
            || read_private_toml::<Rotation>(&rotation_path).context("run the step `trust` first");
        match self.step {
            Step::Trust => {
                if !rotation_path.exists() {
                    let next_authority = CertificateAuthority::generate()?;
                    write_private_toml(
                        &rotation_path,
                        &Rotation { is_issued: false, next_authority },
                    )?;
                }
                trust_both_authorities(&self.directory, &read_rotation()?.next_authority)?;
            }
            Step::Issue => {
                let rotation = read_rotation()?;
                issue_certificates(&self.directory, &rotation.next_authority)?;
                write_private_toml(&rotation_path, &Rotation { is_issued: true, ..rotation })?;
            }
            Step::Finish => {
                let Rotation { is_issued, next_authority } = read_rotation()?;
                ensure!(is_issued, "run the step `issue` first");
                set_trusted_certificates(&self.directory, &next_authority.certificate)?;
                write_private_toml(&self.directory.join(AUTHORITY_FILE_NAME), &next_authority)?;
                std::fs::remove_file(&rotation_path)?;
            }
        }
        print_message("Copy the configurations to the nodes, and send SIGHUP to each.");
        if !matches!(self.step, Step::Issue) {
            print_message(format_args!(
                "Give all clients the ca_certificate of {CONFIG_FILE_NAME}."
            ));
        }
        Ok(())
    }
}

/// Returns the CA for new node certificates, which is the next one once the step `issue` has run.
pub fn read_issuing_authority(directory: &Path) -> Result<CertificateAuthority> {
    let path = directory.join(ROTATION_FILE_NAME);
    match path.exists().then(|| read_private_toml(&path)).transpose()? {
        Some(Rotation { is_issued: true, next_authority }) => Ok(next_authority),
        _ => read_private_toml(&directory.join(AUTHORITY_FILE_NAME)),
    }
}

fn trust_both_authorities(directory: &Path, next: &CertificateAuthority) -> Result<()> {
    let current: CertificateAuthority = read_private_toml(&directory.join(AUTHORITY_FILE_NAME))?;
    set_trusted_certificates(directory, &(current.certificate + &next.certificate))
}

fn set_trusted_certificates(directory: &Path, certificates: &str) -> Result<()> {
    let client_path = directory.join(CONFIG_FILE_NAME);
    let mut access = load_config(Some(&client_path))?;
    access.ca_certificate = Some(certificates.to_owned());
    write_private_toml(&client_path, &access)?;
    for mut config in read_node_configs(directory)? {
        config.cluster.ca_certificate = Some(certificates.to_owned());
        write_node_config(directory, &config)?;
    }
    Ok(())
}

fn issue_certificates(directory: &Path, authority: &CertificateAuthority) -> Result<()> {
    let configs = read_node_configs(directory)?;
    for config in &configs {
        let trusted = config.cluster.ca_certificate.as_deref().unwrap_or_default();
        ensure!(
            trusted.contains(&authority.certificate),
            "{} does not trust the next CA; run the step `trust` again",
            config.name
        );
    }
    for mut config in configs {
        config.tls = Some(authority.issue_node_certificate()?);
        write_node_config(directory, &config)?;
    }
    Ok(())
}
