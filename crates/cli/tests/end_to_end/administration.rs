//! `init`, `node`, `settings` and `token`.

use piecelog_admin::fetch_settings;
use piecelog_launcher::PortAllocator;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::{Cli, TestCluster, wait_until};

#[test]
fn initialized_cluster_runs_grows_and_shrinks() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path().display();
    let cli = Cli::new(temporary.path().join("client.toml"));
    let mut ports = PortAllocator::default();
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| {
        let address = ports.allocate_address().unwrap();
        format!("--node {address},name={name},domain=rack-{name},data={directory}/{name}")
    });
    let start_node = |name| cli.spawn(&format!("node run {directory}/nodes/{name}.toml"));

    cli.run(&format!("init --dir {directory} --log-groups 2 {a} {b} {c}"));
    cli.assert_failure(&format!("init --dir {directory} {a} {b} {c}"), 1, "already exists");
    let mut node_a = cli.spawn(&format!("node run {directory}/nodes/a.toml --new-cluster"));
    let [mut node_b, _node_c] = ["b", "c"].map(start_node);
    assert_eq!(cli.run_with_input("put - /file", "saved"), "1");
    let status = cli.read_json("status");
    assert_eq!(status["nodes"][0]["failure_domain"], "rack-a");
    assert_eq!(status["raft_groups"].as_array().unwrap().len(), 3);
    cli.assert_failure("node drain a", 1, "at least 3 nodes");
    cli.assert_failure("node drain z", 1, "no node has the name");

    cli.assert_failure(&format!("init --dir {directory} --add {a}"), 1, "already exists");
    cli.run(&format!("init --dir {directory} --add {d}"));
    let _node_d = start_node("d");
    wait_until("d joins", || cli.read_json("status")["nodes"][3]["is_up"] == true);
    cli.run("node drain a");
    assert_eq!(cli.read_json("status")["nodes"][0]["state"], "draining");
    cli.run("node remove a");
    assert!(node_a.0.wait().unwrap().success());

    kill_process(Pid::from_child(&node_b.0), Signal::TERM).unwrap();
    assert!(node_b.0.wait().unwrap().success());
    assert_eq!(cli.run_with_input("append /file", "!"), "2");
    assert_eq!(cli.run("read /file"), "saved!");
}

#[test]
fn init_chooses_five_voters_given_five_domains() {
    let temporary = TempDir::new().unwrap();
    let cli = Cli::without_cluster();
    let build_command_line = |name: &str, domains: &str, options: &str| {
        let nodes = domains.chars().zip(1..).map(|(domain, port)| {
            format!("--node 127.0.0.1:{port},name=node-{port},domain={domain}")
        });
        let directory = temporary.path().join(name);
        format!("init {options}--dir {} {}", directory.display(), Vec::from_iter(nodes).join(" "))
    };
    for (name, domains, options, expected) in [
        ("five", "abcde", "", 5),
        ("four", "abcdd", "", 3),
        ("lowered", "abcde", "--log-replicas 3 ", 3),
        ("raised", "abcdd", "--log-replicas 5 ", 5),
    ] {
        cli.run(&build_command_line(name, domains, options));
        let text = std::fs::read_to_string(temporary.path().join(name).join("nodes/node-1.toml"));
        assert!(text.unwrap().contains(&format!("log_replicas = {expected}")), "{name}");
    }
    for (options, expected) in
        [("--log-replicas 4 ", "must be 3 or 5"), ("--log-replicas 5 ", "would have 4")]
    {
        cli.assert_failure(&build_command_line("refused", "abcd", options), 1, expected);
    }
}

#[test]
fn init_states_which_losses_a_layout_survives_and_refuses_one_without_a_third_site() {
    let (temporary, cli) = (TempDir::new().unwrap(), Cli::without_cluster());
    let init = format!("init --dir {}", temporary.path().display());
    let halls = "--node a1.invalid,site=a --node a2.invalid,site=a --node b1.invalid,site=b --node b2.invalid,site=b";
    cli.assert_failure(&format!("{init} {halls}"), 1, "at least three sites");
    cli.assert_failure(&format!("{init} {halls} --node c.invalid,role=log"), 1, "have no site");
    let mut command =
        cli.build_command(&format!("{init} {halls} --node c.invalid,site=c,role=log"));
    let output = command.assert().success().get_output().stderr.clone();
    assert!(str::from_utf8(&output).unwrap().contains("survives the loss of any one node or site"));
    cli.assert_failure(&format!("{init} --add --node d.invalid"), 1, "have no site");
}

#[test]
fn new_cluster_flag_forms_a_cluster_and_is_refused_afterwards() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path().display();
    let cli = Cli::new(temporary.path().join("client.toml"));
    let mut ports = PortAllocator::default();
    let nodes = ["a", "b", "c"].map(|name| {
        let address = ports.allocate_address().unwrap();
        format!("--node {address},name={name},data={directory}/{name}")
    });
    cli.run(&format!("init --dir {directory} --log-groups 1 {}", nodes.join(" ")));
    let options = "--new-cluster --set formation_deadline=2020-01-01T00:00:00Z";
    let command_lines =
        ["a", "b", "c"].map(|name| format!("node run {directory}/nodes/{name}.toml {options}"));
    let nodes = command_lines.each_ref().map(|command_line| cli.spawn(command_line));
    assert_eq!(cli.run_with_input("put - /file", "saved"), "1");
    wait_until("a stores the map", || temporary.path().join("a/cluster-map").exists());
    drop(nodes);
    cli.assert_failure(&command_lines[0], 1, "without --new-cluster");
}

#[test]
fn a_data_directory_never_depends_on_the_working_directory() {
    let cluster = TestCluster::start();
    let (cli, directory) = (&cluster.cli, cluster.directory().display());
    let run = format!("node run {}", cluster.nodes()[0].config_file.display());
    for path in ["~/piecelog", "$HOME/piecelog"] {
        for command_line in [
            format!("init --dir {directory} --add --node localhost:1,data={path}"),
            format!("init --dir {directory} --add --node localhost:1 --data-dir={path}"),
            format!("cluster down --dir={path}"),
            format!("{run} --data-dir={path}"),
        ] {
            cli.assert_failure(&command_line, 2, "give an absolute path");
        }
        let mut command = cli.build_command(&run);
        command.env("PIECELOG_NODE_SET", format!("data_directories=['{path}']"));
        command.assert().code(1).stderr(predicates::str::contains("give an absolute path"));
    }
}

#[test]
fn a_local_cluster_is_not_formed_again_without_its_data() {
    let mut cluster = TestCluster::start();
    (0..3).for_each(|index| cluster.wipe_node(index).unwrap());
    let message = cluster.start().unwrap_err().to_string();
    assert!(message.contains("all data directories"), "{message}");
}

#[test]
fn flags_and_variables_override_the_node_configuration() {
    let cluster = TestCluster::start();
    let command_line = format!("node run {}", cluster.nodes()[0].config_file.display());
    cluster.cli.assert_failure(&format!("{command_line} --set adress=x"), 1, "adress");
    cluster.cli.assert_failure(&format!("{command_line} --listen nowhere"), 1, "listen_address");
    let mut command = cluster.cli.build_command(&command_line);
    command.env("PIECELOG_NODE_SET", "roles.log=false;roles.storage=false");
    command.assert().code(1).stderr(predicates::str::contains("both false"));
}

#[test]
fn settings_change_one_value_at_a_time() {
    let cluster = TestCluster::start();
    cluster.cli.run("settings --retention 5m");
    cluster.cli.run("settings --lease-timeout 30s");
    let settings = cluster.cli.read_json("settings");
    assert_eq!(settings["retention_seconds"], 300.0);
    assert_eq!(settings["lease_timeout_seconds"], 30.0);
    assert_eq!(settings["history_bytes"], 256 << 20);
}

#[test]
fn settings_are_current_despite_an_outdated_cluster_map() {
    let cluster = TestCluster::start();
    let client = cluster.connect();
    cluster.cli.run("settings --retention 5m");
    let settings = client.run_operation(fetch_settings).unwrap();
    assert_eq!(settings.retention.window.as_secs(), 300);
}

#[test]
fn token_permits_its_role_until_it_is_revoked() {
    let cluster = TestCluster::start();
    let admin = &cluster.cli;
    let [reader, writer] = ["reader", "writer"].map(|role| {
        let config = cluster.get_local_path(role);
        assert_eq!(admin.run(&format!("token create {role} --role {role} --output {config}")), "");
        Cli::new(config)
    });
    assert_eq!(writer.run_with_input("put - /file", "saved"), "1");
    assert_eq!(reader.run("read /file"), "saved");
    reader.assert_failure("write /file --offset 0", 1, "role");
    writer.assert_failure("token ls", 1, "role");

    let token = admin.run("token create plots --role reader --ttl 72h");
    let listing = admin.run("token ls");
    assert!(listing.contains("plots") && !listing.contains(&token), "{listing}");
    admin.run("token revoke reader");
    wait_until("the token is refused", || reader.build_command("ls").ok().is_err());
    assert_eq!(writer.run("read /file"), "saved");
}

#[test]
fn the_removed_upgrade_command_names_its_replacement() {
    let cluster = TestCluster::start();
    cluster.cli.assert_failure("upgrade --redundancy replicated", 1, "settings --redundancy");
}

#[test]
fn token_is_created_with_a_configuration_from_a_pipe() {
    let cluster = TestCluster::start();
    let (config, output) = (cluster.get_client_config_path(), cluster.get_local_path("plots.toml"));
    let command = format!("token create plots --role reader --output {output}");
    Cli::new("/dev/stdin").run_with_input(&command, std::fs::read(config).unwrap());
    assert_eq!(Cli::new(output).run("ls /"), "");
}
