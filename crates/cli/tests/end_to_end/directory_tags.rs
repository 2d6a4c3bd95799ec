//! The commands for directory tags.

use serde_json::json;

use crate::support::TestCluster;
use crate::version_commands::read_output;

#[test]
fn a_directory_tag_is_read_compared_cloned_and_restored() {
    let cluster = TestCluster::start_without_retention();
    let cli = &cluster.cli;
    cli.assert_failure("wait /run@step-1 --timeout 100ms", 4, "/run");
    let reader = cli.spawn("wait /run@step-*");
    let ranks = [0, 1].map(|rank| {
        cli.run_with_input(&format!("put - /run/tiles/{rank}"), "first");
        cli.spawn(&format!("tag add /run step-1 --rank {rank} --rank-count 2"))
    });
    assert_eq!(ranks.map(read_output), ["1\n"; 2]);
    assert_eq!(read_output(reader), "1\n");
    cli.run_with_input("write /run/tiles/0 --offset 0", "F");
    assert_eq!(cli.run("tag add /run step-2 --ttl 72h"), "2");
    cli.run("mv /run/tiles/1 /run/moved");
    cli.assert_failure("tag add /run step-2", 1, "already names version 2");
    assert_eq!(cli.run("tag add /run step-2 --replace --ttl 72h"), "4");
    let tags = cli.read_json("tag ls /run");
    assert_eq!(tags[0], json!({ "name": "step-1", "version": 1, "ttl_seconds": null }));
    assert!(tags[1]["ttl_seconds"].as_f64().unwrap() > 71.0 * 3600.0 && tags[2].is_null());
    let expected = json!([
        { "path": "moved", "change": "added" },
        { "path": "tiles/0", "change": "modified" },
        { "path": "tiles/1", "change": "removed" },
    ]);
    assert_eq!(cli.read_json("diff /run@step-1 /run@step-2"), expected);
    assert_eq!(cli.read_json("diff /run@step-1"), expected);

    cli.assert_failure("rm -r /run", 1, "remove its tags first");
    assert_eq!(cli.run("ls /run"), "moved\ntiles/");
    cli.run("rm -r /run/tiles");
    cli.run("rm /run/moved");
    assert_eq!(cli.run("ls /run"), "");
    assert_eq!(cli.run("ls /run@step-1/tiles"), "0\n1");
    assert_eq!(cli.run("read /run@step-1/tiles/0"), "first");
    assert_eq!(cli.run("read /run@step-*/tiles/0 --allow-stale"), "First");
    assert_eq!(cli.read_json("stat /run@step-1/tiles/1")["size"], 5);
    assert_eq!(cli.read_json("stat /run@step-1")["kind"], "directory");
    assert_eq!(cli.read_json("log /run@step-2/tiles/0")[1]["version"], 1);
    let ranges = cli.read_json("diff /run@step-1/tiles/0 /run@step-2/tiles/0");
    assert_eq!(ranges, json!([{ "offset": 0, "length": 1 }]));
    cli.assert_failure("put - /run@step-1/tiles/0", 1, "read-only");
    cli.assert_failure("read /run@step-3/tiles/0", 1, "step-3");
    cli.assert_failure("read /run@step-1/tiles", 1, r#"tag "step-1", "/tiles" is a directory"#);
    cli.assert_failure("tag add /run@step-1 other", 1, "only a live directory has tags");
    cli.run("fsck");

    cli.run("clone /run@step-1 /copies/");
    cli.run("clone /run@step-2/moved /copies/");
    cli.run("restore /run@step-2/moved");
    assert_eq!(cli.run("ls /run"), "moved");
    cli.run("restore /run@step-1 --fence");
    assert_eq!(cli.run("ls /run"), "tiles/");
    cli.run("tag rm /run step-1");
    cli.assert_failure("tag rm /run step-1", 1, "does not exist");
    for path in ["/run/tiles/0", "/copies/run/tiles/0", "/copies/moved"] {
        assert_eq!(cli.run(&format!("read {path}")), "first");
    }
}
