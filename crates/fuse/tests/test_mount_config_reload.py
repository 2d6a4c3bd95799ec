"""A mount follows the changes of its configuration file."""


def test_mount_adopts_new_credentials_and_seeds(private_cluster, start_mount):
    mount = start_mount(cluster=private_cluster)
    (mount.path / "grid").write_text("data")
    private_cluster.replace_token()
    private_cluster.restart_with_new_ca_and_addresses()
    assert (mount.path / "grid").read_text() == "data"
