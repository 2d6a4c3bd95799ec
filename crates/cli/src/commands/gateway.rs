//! `gateway`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use piecelog_client::{Client, Environment, load_config};
use piecelog_gateway::{CertificateFiles, Gateway, GatewayOptions};
use serde_json::json;

use crate::arguments::{GlobalOptions, parse_duration};
use crate::process::{listen_for_termination, reload_on_hangup, run_service};

#[derive(Args)]
pub struct GatewayCommand {
    /// Address to bind; one that is not loopback always uses TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    #[arg(env = "PIECELOG_GATEWAY_LISTEN")]
    listen: String,
    /// Certificate chain in PEM format, which SIGHUP reloads [default: self-signed]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    #[arg(env = "PIECELOG_GATEWAY_TLS_CERTIFICATE")]
    tls_certificate: Option<PathBuf>,
    /// Private key of the certificate, in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    #[arg(env = "PIECELOG_GATEWAY_TLS_KEY")]
    tls_key: Option<PathBuf>,
    /// Time for which a version stays readable after a request for it
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5m")]
    #[arg(env = "PIECELOG_GATEWAY_PIN_DURATION")]
    pin_duration: Duration,
    /// Limit of pinned versions, which only tests change
    #[arg(long, hide = true, default_value = "65536")]
    max_pin_count: std::num::NonZeroUsize,
}

impl GatewayCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let access = load_config(options.config.as_deref())?;
        run_service(async {
            let environment = Environment::from_current_runtime();
            let client = Client::connect(environment, access, options.get_client_options()).await?;
            let gateway = Gateway::bind(client.clone(), self.into_options()).await?;
            let termination = listen_for_termination()?;
            let reloads = reload_on_hangup(|| gateway.reload_config())?;
            let url = gateway.get_base_url()?;
            options.print_report(&json!({ "url": url }), &url)?;
            tokio::select! {
                () = termination => {}
                never = reloads => match never {},
                () = gateway.run() => {}
            }
            client.close().await;
            Ok(())
        })
    }

    fn into_options(self) -> GatewayOptions {
        let files = self.tls_certificate.zip(self.tls_key);
        GatewayOptions {
            listen_address: self.listen,
            certificate_files: files.map(|(certificate_chain, private_key)| CertificateFiles {
                certificate_chain,
                private_key,
            }),
            pin_duration: self.pin_duration,
            max_pin_count: self.max_pin_count.get(),
        }
    }
}
