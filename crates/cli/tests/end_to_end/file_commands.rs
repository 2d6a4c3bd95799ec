//! The commands that create, list, write and read files.

use std::fs;
use std::io::Read;

use piecelog_client::ErrorKind;
use serde_json::{Value, json};

use crate::support::{TestCluster, assert_bytes_equal, generate_data, get_binary_path};

#[test]
fn each_change_creates_one_readable_version() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run("create /run7/grid.nc");
    assert_eq!(cli.run_with_input("write /run7/grid.nc --offset 2", "hello"), "1");
    assert_eq!(cli.run_with_input("write /run7/grid.nc --offset 4", "LLO!"), "2");
    let report = cli.run_with_input("append /run7/grid.nc --json", "end");
    let expected = json!({ "path": "/run7/grid.nc", "version": 3, "offset": 8, "length": 3 });
    assert_eq!(report.parse::<Value>().unwrap(), expected);
    assert_eq!(cli.run("truncate /run7/grid.nc --size 5"), "4");

    let contents = ["", "\0\0hello", "\0\0heLLO!", "\0\0heLLO!end", "\0\0heL"];
    for (version, expected) in contents.into_iter().enumerate() {
        assert_eq!(cli.run(&format!("read /run7/grid.nc@{version}")), expected);
        let status = cli.read_json(&format!("stat /run7/grid.nc@{version}"));
        assert_eq!(
            (&status["version"], &status["size"]),
            (&json!(version), &json!(expected.len()))
        );
    }
    assert_eq!(cli.run("read /run7/grid.nc --offset 2 --length 2"), "he");
    assert_eq!(cli.run("read /run7/grid.nc --offset 3 --length 1MiB"), "eL");
    assert_eq!(cli.run("read /run7/grid.nc --offset 40KB"), "");
    assert_eq!(cli.run("cat /run7/grid.nc --offset 2 --length 2"), "he");
    assert_eq!(cli.run("list /run7"), "grid.nc");
    assert!(cli.run("stat /run7/grid.nc").contains("version:  4"));
}

#[test]
fn final_slash_means_a_directory() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    for name in ["a", "b"] {
        cli.run_with_input(&format!("put - /{name}"), name);
        let report = cli.read_json(&format!("mv /{name} /run/ --replace"));
        assert_eq!(report["target"], format!("/run/{name}"));
    }
    cli.run("mv /run/ /archive/");
    assert_eq!(cli.run("ls /archive/run/"), "a\nb");
    cli.run("clone /archive/run/a /");
    let output_directory = cluster.get_local_path("output");
    cli.run(&format!("get /a {output_directory}/"));
    cli.assert_failure(&format!("get /archive/run/b {output_directory}/a/"), 1, "directory");
    assert_eq!(fs::read(format!("{output_directory}/a")).unwrap(), b"a");

    let creations = "create /new/, put - /new/, append /new/ --create, create /a/ --exist-ok";
    for command_line in creations.split(", ") {
        cli.assert_failure(command_line, 1, "is a directory");
    }
    for command_line in ["mv /archive/run/b /a/ --replace", "clone /a /a/", "read /a/@1"] {
        cli.assert_failure(command_line, 1, "is a file");
    }
    let file_commands = "rm /a/, rm -r /a/, mv /a/ /new, write /a/ --offset 0, append /a/, \
        put - /a/, truncate /a/ --size 0, read /a/, get /a/ -, stat /a/, ls /a/, log /a/, \
        diff /a/, clone /a/ /new, restore /a/ --fence, retention /a/, tag add /a/ x, tag ls /a/, \
        tag rm /a/ x, wait /a/, watch /a/, fsck /a/";
    for command_line in file_commands.split(", ") {
        cli.assert_failure(command_line, 1, "not a directory");
    }
    let error = cluster.connect().rename("/a", "/new/", true).unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotADirectory);
    assert_eq!((cli.run("ls").as_str(), cli.run("read /a").as_str()), ("a\narchive/", "a"));
}

#[test]
fn paths_are_listed_moved_and_removed() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    assert_eq!(cli.run("ls"), "");
    cli.run_with_input("append /run/a --create", "first");
    cli.run("create /run/a --exist-ok");
    cli.run("create /run/b");
    cli.run("mkdir /run/empty");
    cli.assert_failure("create /run/a", 1, "already exists");
    assert_eq!(cli.run("ls /run"), "a\nb\nempty/");
    assert_eq!(cli.run("ls /run/a"), "a");
    assert_eq!(cli.run("ls -l /run").lines().count(), 4);
    let entries = cli.read_json("ls /run/");
    assert_eq!((&entries[0]["path"], &entries[0]["size"]), (&json!("/run/a"), &json!(5)));
    assert_eq!(entries[2], cli.read_json("stat /run/empty"));

    cli.assert_failure("mv /run/a /run/b", 1, "already exists");
    cli.run("mv /run/a /run/b --replace");
    cli.run("mv /run /archive/run");
    assert_eq!(cli.run("read /archive/run/b"), "first");
    cli.assert_failure("rm /archive/run", 1, "not empty");
    cli.run("rm /archive/run/b");
    cli.run("rm /archive/run/empty");
    assert_eq!(cli.read_json("ls /archive/run"), json!([]));
    cli.assert_failure("read /archive/run/b", 1, "/archive/run/b");

    cli.run("create /archive/run/nested/c");
    cli.run("create /kept");
    cli.assert_failure("rm -r //", 1, "root directory");
    cli.run("rm -r /archive/");
    assert_eq!(cli.run("ls"), "kept");
}

#[test]
fn names_stay_text() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_with_input("put - /grid", "version 1 of grid");
    cli.run_with_input("put - /grid@1", "another file");
    cli.run("create /münchen\x1b[2J\n");
    assert_eq!(cli.run("read /grid@1"), "another file");
    assert_eq!(cli.run("read /grid@1@0"), "");
    assert_eq!(cli.run("ls"), "grid\ngrid@1\nmünchen\\u{1b}[2J\\n");
    assert_eq!(cli.read_json("ls")[2]["name"], "münchen\x1b[2J\n");
}

#[test]
fn put_and_get_replace_whole_files() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let [input, output, directory] =
        ["input", "output", "directory"].map(|name| cluster.get_local_path(name));
    let contents = [generate_data(1, 10_000_001), generate_data(2, 4 << 20), generate_data(3, 0)];
    for (version, data) in (1..).zip(&contents) {
        fs::write(&input, data).unwrap();
        assert_eq!(cli.run(&format!("put {input} /run/")), version.to_string());
        assert_eq!(cli.run(&format!("get /run/input {output}")), version.to_string());
        assert_bytes_equal(&fs::read(&output).unwrap(), data);
    }
    for output in ["-", "/dev/fd/1"] {
        assert_bytes_equal(&cli.read_bytes(&format!("get /run/input@1 {output}")), &contents[0]);
    }
    fs::create_dir(&directory).unwrap();
    cli.run(&format!("get /run/input@2 {directory}"));
    assert_bytes_equal(&fs::read(format!("{directory}/input")).unwrap(), &contents[1]);
}

#[test]
fn failed_transfer_changes_nothing() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let local = cluster.get_local_path("local");
    cli.assert_failure(&format!("put {local} /file"), 1, "No such file");
    cli.assert_failure(
        &format!("put {} /file", cluster.directory().display()),
        1,
        "is a directory",
    );
    assert_eq!(cli.run("ls"), "");

    cli.run("create /file");
    fs::write(&local, "unchanged").unwrap();
    cli.assert_failure(&format!("get /file@9 {local}"), 1, "version 9");
    assert_eq!(fs::read_to_string(&local).unwrap(), "unchanged");
}

#[test]
fn closed_output_ends_a_read_without_an_error() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", generate_data(0, 1 << 20));
    let mut reader = cluster.cli.spawn("read /file");
    reader.0.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    assert!(reader.0.wait().unwrap().success());
}

#[test]
fn closed_output_fails_a_get() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", generate_data(0, 1 << 20));
    let mut reader = cluster.cli.spawn("get /file -");
    reader.0.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    assert_eq!(reader.0.wait().unwrap().code(), Some(1));
}

#[test]
fn get_syncs_the_data_before_the_rename_and_the_directory_after_it() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "saved");
    let mut command = assert_cmd::Command::new("strace");
    command.args(["--follow-forks", "--trace=/sync$|^rename"]).arg(get_binary_path());
    command.args(["get", "/file", &cluster.get_local_path("copy")]);
    let expected = predicates::str::is_match(r"(?s)fdatasync\(.*rename.*fsync\(").unwrap();
    command.env("PIECELOG_CONFIG", cluster.get_client_config_path());
    command.assert().success().stderr(expected);
}
