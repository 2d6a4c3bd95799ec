//! A gateway at its limit of pinned versions.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::support::TestCluster;

const MAX_PIN_COUNT: usize = 65_536;
const THREAD_COUNT: usize = 256;

fn fetch_status_line(mut stream: &TcpStream, target: &str, token: &str) -> String {
    let request =
        format!("HEAD {target} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    Vec::from_iter(lines.take_while(|line| !line.is_empty())).remove(0)
}

#[test]
fn released_pins_do_not_count_toward_the_limit_of_a_gateway() {
    let cluster = TestCluster::start();
    let (client, token) = (cluster.connect(), cluster.load_access().token);
    let file = client.create("/busy", false).unwrap();
    cluster.cli.run("retention /busy --retention 1h");
    client.create("/other", false).unwrap();
    let mut gateway = cluster.cli.spawn("gateway --listen 127.0.0.1:0");
    let url = BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let connect = || TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let assert_status = |stream: &TcpStream, target: &str, expected: &str| {
        let line = fetch_status_line(stream, target, token.as_str());
        assert!(line.contains(expected), "{target}: {line}");
    };
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let versions = (0..MAX_PIN_COUNT / THREAD_COUNT).map(|_| file.truncate(0).unwrap());
                let (versions, stream) = (Vec::from_iter(versions), connect());
                for version in versions {
                    assert_status(&stream, &format!("/api/sign/busy?version={version}"), "200");
                }
            });
        }
    });
    assert_status(&connect(), "/files/other", "503");
    cluster.cli.run("pin release /busy");
    assert_status(&connect(), "/files/other", "307");
}
