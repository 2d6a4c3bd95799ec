//! Generates the credentials and configurations of a new cluster, without any I/O.

use std::collections::BTreeMap;

use piecelog_controller::site_layout::SiteLayout;
use piecelog_controller::validation::{
    validate_log_nodes, validate_role_counts, validate_settings,
};
use piecelog_proto::{ClusterId, Result, require};
use piecelog_root_service::token::sign_token;
use piecelog_rpc::TokenClaims;
use piecelog_rpc::{CertificateAuthority, ClusterAccess, Secret};
use piecelog_runtime::Environment;

use crate::config::are_distinct;
use crate::{InitialSettings, NodeConfig};

/// The most seeds with each role. The cluster forms only when all seeds are running.
const MAX_SEEDS_PER_ROLE: usize = 32;

#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// Without credentials, as from [`NodeConfig::new`].
    pub nodes: Vec<NodeConfig>,
    pub settings: InitialSettings,
    pub uses_tls: bool,
}

impl ClusterSpec {
    /// Describes a cluster with TLS and the default settings.
    pub fn new(nodes: Vec<NodeConfig>) -> Self {
        Self { nodes, settings: InitialSettings::default(), uses_tls: true }
    }

    /// Returns the value of `log_replicas` that suits the nodes best.
    pub fn choose_default_voter_count(&self) -> usize {
        let nodes = Vec::from_iter(self.nodes.iter().map(NodeConfig::describe_node));
        piecelog_controller::voter_placement::choose_default_voter_count(&nodes)
    }
}

#[derive(Clone, Debug)]
pub struct ClusterConfigs {
    /// In the order of [`ClusterSpec::nodes`].
    pub nodes: Vec<NodeConfig>,
    /// A client configuration with the token called `admin`.
    pub client: ClusterAccess,
    /// Issues the certificates of later nodes. No node needs it.
    pub authority: Option<CertificateAuthority>,
}

/// `environment` provides the randomness of the cluster ID and the tokens.
pub fn generate_cluster_configs(
    environment: &Environment,
    spec: ClusterSpec,
) -> Result<ClusterConfigs> {
    validate_nodes(&spec.nodes)?;
    validate_settings(&spec.settings.to_cluster_settings())?;
    let nodes = Vec::from_iter(spec.nodes.iter().map(NodeConfig::describe_node));
    validate_log_nodes(nodes.iter(), spec.settings.log_replicas)?;
    describe_sites(&spec.nodes)?.validate(spec.settings.log_replicas)?;
    let authority = spec.uses_tls.then(CertificateAuthority::generate).transpose()?;
    let access = ClusterAccess {
        cluster_id: ClusterId(generate_id(environment)),
        seeds: select_seeds(&spec.nodes),
        token: Secret::generate_token(environment),
        ca_certificate: authority.as_ref().map(|authority| authority.certificate.clone()),
        site: None,
    };
    let nodes = (spec.nodes.into_iter())
        .map(|node| generate_node_config(node, &access, &spec.settings, authority.as_ref()))
        .collect::<Result<_>>()?;
    let client =
        ClusterAccess { token: sign_token(&TokenClaims::FIRST_ADMIN, &access.token), ..access };
    Ok(ClusterConfigs { nodes, client, authority })
}

/// Adds credentials to `node`. To grow a cluster, pass the `cluster` and `initial_settings` of any
/// of its nodes.
pub fn generate_node_config(
    node: NodeConfig,
    cluster: &ClusterAccess,
    initial_settings: &InitialSettings,
    authority: Option<&CertificateAuthority>,
) -> Result<NodeConfig> {
    let config = NodeConfig {
        cluster: cluster.clone(),
        tls: authority.map(CertificateAuthority::issue_node_certificate).transpose()?,
        initial_settings: initial_settings.clone(),
        ..node
    };
    config.validate()?;
    Ok(config)
}

/// Fails if only some of `nodes` have a site.
pub fn describe_sites(nodes: &[NodeConfig]) -> Result<SiteLayout<'_>> {
    SiteLayout::new(nodes.iter().map(|node| (node.name.as_str(), node.site.as_deref(), node.roles)))
}

/// Returns a random ID that is not 0 and that JSON readers represent exactly.
pub(crate) fn generate_id(environment: &Environment) -> u64 {
    (environment.generate_random() >> (u64::BITS - f64::MANTISSA_DIGITS)).max(1)
}

fn validate_nodes(nodes: &[NodeConfig]) -> Result<()> {
    let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
    require!(are_distinct(&names), "node names {names:?} must be distinct");
    let addresses: Vec<_> = nodes.iter().map(|node| &node.address).collect();
    require!(are_distinct(&addresses), "node addresses {addresses:?} must be distinct");
    validate_role_counts(nodes.iter().map(|node| node.roles))
}

/// Each site gets an equal share, so that the first groups span the sites and clients can start
/// without one of them.
fn select_seeds(nodes: &[NodeConfig]) -> Vec<String> {
    let mut counts = BTreeMap::from_iter(nodes.iter().map(|node| (&node.site, (0, 0))));
    let max_count = MAX_SEEDS_PER_ROLE.div_ceil(counts.len());
    let seeds = nodes.iter().filter(|node| {
        let (log_count, storage_count) = counts.entry(&node.site).or_default();
        *log_count += usize::from(node.roles.log);
        *storage_count += usize::from(node.roles.storage);
        (node.roles.log && *log_count <= max_count)
            || (node.roles.storage && *storage_count <= max_count)
    });
    seeds.map(|node| node.address.clone()).collect()
}
