//! The local side of `put` and `get`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use assert_cmd::Command;
use assert_cmd::assert::Assert;
use predicates::str::contains;

use crate::support::{TestCluster, get_binary_path};

/// Runs `script` in the cluster's directory, with the `piecelog` binary as `$0`.
fn run_script(cluster: &TestCluster, script: &str) -> Assert {
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(get_binary_path()).current_dir(cluster.directory());
    shell.env("PIECELOG_CONFIG", cluster.get_client_config_path()).assert()
}

#[test]
fn put_refuses_a_link_to_a_closed_standard_input() {
    let cluster = TestCluster::start();
    run_script(&cluster, "printf saved | \"$0\" put /dev/stdin /file").success();
    for path in ["/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"] {
        let assertion = run_script(&cluster, &format!("\"$0\" put {path} /file <&-"));
        assertion.code(1).stderr(contains("standard input is closed"));
    }
    assert_eq!(cluster.cli.read_bytes("read /file"), b"saved");
    run_script(&cluster, "\"$0\" put /dev/null /file <&-").success();
    assert_eq!(cluster.cli.read_bytes("read /file"), b"");
}

#[test]
fn token_that_cannot_be_printed_is_an_error() {
    let cluster = TestCluster::start();
    let assertion = run_script(&cluster, "\"$0\" token create plots --role reader >&-");
    assertion.code(1).stderr(contains("standard output is closed"));
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = cluster.cli.build_process("token create plots --role reader");
    let output = command.stdout(writer).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("created but not saved"));
}

#[test]
fn get_keeps_the_owner_and_clears_setuid_and_setgid() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "new");
    let path = cluster.get_local_path("program");
    fs::write(&path, "old").unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&path, Some(1234), Some(5678)).unwrap();
    }
    fs::set_permissions(&path, Permissions::from_mode(0o6775)).unwrap();
    let old = fs::metadata(&path).unwrap();
    cluster.cli.run(&format!("get /file {path}"));
    let new = fs::metadata(&path).unwrap();
    assert_eq!((new.uid(), new.gid(), new.mode() & 0o7777), (old.uid(), old.gid(), 0o775));
}

#[test]
fn get_replaces_no_symbolic_link() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "new");
    run_script(&cluster, "ln -s target link && ln -s loop loop").success();
    for name in ["link", "loop"] {
        let assertion = run_script(&cluster, &format!("\"$0\" get /file {name}"));
        assertion.code(1).stderr(contains("symbolic link"));
    }
    run_script(&cluster, "test -L link && test -L loop && test ! -e target").success();
    run_script(&cluster, "echo old > target && \"$0\" get /file link && test -L link").success();
    assert_eq!(fs::read(cluster.get_local_path("target")).unwrap(), b"new");
}

#[test]
fn get_replaces_a_file_although_fchmod_fails() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "new");
    let source =
        "#include <errno.h>\nint fchmod(int fd, unsigned mode) { errno = EPERM; return -1; }";
    fs::write(cluster.get_local_path("fchmod.c"), source).unwrap();
    run_script(&cluster, "cc -shared -fPIC fchmod.c -o fchmod.so && echo old > copy").success();
    run_script(&cluster, "LD_PRELOAD=./fchmod.so \"$0\" get /file copy").success().stderr("");
    assert_eq!(fs::read(cluster.get_local_path("copy")).unwrap(), b"new");
}

#[test]
fn get_keeps_the_acl_of_the_replaced_file_and_inherits_none() {
    use piecelog_proto::namespace::{ACCESS_ACL_NAME, DEFAULT_ACL_NAME};
    use rustix::fs::{XattrFlags, getxattr, setxattr};

    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "new");
    // The tag and the permissions of the owner, a named user, the group, the mask and the others.
    let entries = [(1, 6, !0), (2, 6, 1500), (4, 0, !0), (16, 6, !0), (32, 0, !0)];
    let words = entries.iter().flat_map(|&(tag, permissions, id)| [tag | permissions << 16, id]);
    let acl = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    run_script(&cluster, "mkdir output && touch output/shared output/private").success();
    let path = |name: &str| cluster.get_local_path(&format!("output/{name}"));
    setxattr(path("shared"), ACCESS_ACL_NAME, &acl, XattrFlags::empty()).unwrap();
    setxattr(path(""), DEFAULT_ACL_NAME, &acl, XattrFlags::empty()).unwrap();
    for (name, expected) in [("shared", Some(&acl[..])), ("private", None)] {
        cluster.cli.run(&format!("get /file {}", path(name)));
        let mut buffer = [0; 256];
        let length = getxattr(path(name), ACCESS_ACL_NAME, &mut buffer[..]).ok();
        assert_eq!(length.map(|length| &buffer[..length]), expected, "{name}");
    }
}

#[test]
fn get_omits_the_selector_from_the_local_name() {
    let cluster = TestCluster::start();
    for path in ["/grid", "/user@host"] {
        cluster.cli.run_with_input(&format!("put - {path}"), "data");
    }
    cluster.cli.run("tag add /grid step-1");
    let output_directory = cluster.get_local_path("output");
    for source in ["/grid@step-*", "/grid@1 --allow-stale", "/user@host", "/user@host@1"] {
        cluster.cli.run(&format!("get {source} {output_directory}/"));
    }
    run_script(&cluster, "ls output").success().stdout("grid\nuser@host\n");
}
