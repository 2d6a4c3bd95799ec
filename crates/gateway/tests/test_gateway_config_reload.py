"""A gateway follows the changes of its configuration file."""

import requests
from cluster_fixtures import wait_until


def test_gateway_adopts_new_credentials(private_cluster, start_gateway):
    private_cluster.run_command("create", "/grid")
    gateway = start_gateway(private_cluster)
    signed_url = gateway.get_json("/api/sign/grid")["url"]
    assert requests.get(signed_url).ok
    headers = {"Authorization": f"Bearer {private_cluster.replace_token()}"}
    private_cluster.restart_with_new_ca_and_addresses()
    wait_until(lambda: gateway.send_request("/files/grid", headers).ok)
    assert gateway.send_request("/files/grid").status_code == 401
    assert requests.get(signed_url).status_code == 401
