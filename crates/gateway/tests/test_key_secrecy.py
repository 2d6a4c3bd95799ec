"""An error about a PEM file does not quote it."""

import subprocess

import pytest
import trustme


@pytest.mark.parametrize("certificate_name", ["valid.pem", "joined.pem"])
def test_key_without_line_breaks_is_not_logged(cluster, tmp_path, certificate_name):
    identity = trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.bytes()
    (tmp_path / "valid.pem").write_bytes(identity)
    (tmp_path / "joined.pem").write_bytes(identity.replace(b"\n", b" "))
    command = ["piecelog", "gateway", "--config", cluster.config, "--listen", "127.0.0.1:0"]
    command += ["--tls-certificate", certificate_name, "--tls-key", "joined.pem"]
    log = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False).stderr
    key_line = identity.splitlines()[1]
    assert "joined.pem" in log
    assert key_line.decode() not in log
    assert ", ".join(map(str, key_line)) not in log
