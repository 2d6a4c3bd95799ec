"""Repeated requests for one version add few pins."""

import json


def test_repeated_signing_with_a_long_ttl_adds_one_pin(cluster, start_gateway, file, path):
    gateway = start_gateway(cluster, "--pin-duration", "1ms")
    for _ in range(10):
        gateway.get_json(f"/api/sign{path}?ttl=168h")
    [pin] = json.loads(cluster.run_command("pin", "ls", path, "--json"))
    assert pin["pin_count"] == 1
