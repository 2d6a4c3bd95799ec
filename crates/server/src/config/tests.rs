use piecelog_runtime::Environment;

use super::*;
use crate::{ClusterSpec, NodeConfig, generate_cluster_configs};

fn generate_config() -> NodeConfig {
    let nodes = ["a", "b", "c"].map(|name| NodeConfig::new(name, format!("{name}:7000"), "/data"));
    let mut spec = ClusterSpec::new(nodes.to_vec());
    spec.settings.history_size = ByteSize(1_234_567);
    generate_cluster_configs(&Environment::from_current_runtime(), spec).unwrap().nodes.remove(0)
}

#[tokio::test]
async fn a_generated_file_is_read_back_with_any_line_ending() {
    let config = generate_config();
    let text = config.to_toml().unwrap();
    assert_eq!(NodeConfig::from_toml(&text).unwrap(), config);
    let parsed = NodeConfig::from_toml(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!((parsed.name, parsed.cluster.token), (config.name, config.cluster.token));
}

#[tokio::test]
async fn overrides_replace_values_and_errors_name_the_key() {
    let text = generate_config().to_toml().unwrap();
    let parse = |key: &str, value: &str| {
        NodeConfig::from_toml_with_overrides(&text, &[(key.into(), value.into())])
    };
    assert_eq!(parse("listen_address", "[::]:1").unwrap().listen_address.unwrap(), "[::]:1");
    assert_eq!(parse("failure_domain", "7").unwrap().get_failure_domain(), "7");
    assert_eq!(parse("site", "2").unwrap().describe_node().site.unwrap(), "2");
    parse("formation_deadline", "'2027-01-10T12:00:00Z'").unwrap();
    let settings = parse("initial_settings.history_size", "1MiB").unwrap().initial_settings;
    assert_eq!(settings.history_size, ByteSize(1 << 20));
    for (key, value) in [
        ("address", "no-port"),
        ("address", "0.0.0.0:7400"),
        ("address", "[::]:7400"),
        ("address", "a:0"),
        ("adress", "a:1"),
        ("name", ""),
        ("data_directories", "[]"),
        ("roles.log", "3"),
        ("cluster.seeds", "['a:1', 'a:1', 'b:1']"),
        ("initial_settings.lease_timeout", "soon"),
        ("initial_settings.lease_timeout", "0s"),
        ("initial_settings.log_group_count", "0"),
    ] {
        let message = parse(key, value).unwrap_err().message;
        assert!(message.contains(key.rsplit('.').next().unwrap()), "{key}: {message}");
    }
}

#[tokio::test]
async fn a_syntax_error_does_not_reveal_the_token() {
    let config = generate_config();
    let token = config.cluster.token.as_str();
    let text = config.to_toml().unwrap().replace(&format!("{token}\""), token);
    let message = NodeConfig::from_toml(&text).unwrap_err().message;
    assert!(message.starts_with("line ") && !message.contains(token), "{message}");
}

#[tokio::test]
async fn an_error_omits_a_secret_under_the_wrong_key() {
    let config = generate_config();
    let (text, token) = (config.to_toml().unwrap(), config.cluster.token.as_str());
    for key in ["cluster.cluster_id", "address", "roles", "limits.scrub_rate"] {
        let error = NodeConfig::from_toml_with_overrides(&text, &[(key.into(), token.into())]);
        let message = error.unwrap_err().to_string();
        assert!(message.contains(key) && !message.contains(&token[..32]), "{message}");
    }
}
