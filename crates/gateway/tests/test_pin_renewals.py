"""Renewed and released pins exhaust no limit."""

import json


def test_repeated_signing_with_a_long_ttl_adds_one_pin(cluster, start_gateway, file, path):
    gateway = start_gateway(cluster, "--pin-duration", "1ms")
    for _ in range(10):
        gateway.get_json(f"/api/sign{path}?ttl=168h")
    [pin] = json.loads(cluster.run_command("pin", "ls", path, "--json"))
    assert pin["pin_count"] == 1


def test_released_pins_do_not_count_toward_the_limit(cluster, start_gateway, file, path):
    gateway = start_gateway(cluster, "--max-pin-count", "2")
    for expected_status in (200, 200, 503):
        file.write(0, b"data")
        assert gateway.send_request(f"/files{path}").status_code == expected_status
    cluster.run_command("pin", "release", path)
    assert gateway.send_request(f"/files{path}").text == "data"
