"""A pickle belongs to one cluster, and an unpickled client is independent of all others."""

import pickle
import shutil

import pytest

import piecelog


def test_pickle_is_refused_by_another_cluster(cluster, private_cluster, file, tmp_path):
    config = shutil.copy(cluster.config, tmp_path)
    with piecelog.connect(config) as client:
        pickles = [
            pickle.dumps(item) for item in (client, client.open(file.path), client.pin(file.path))
        ]
    shutil.copy(private_cluster.config, config)
    for data in pickles:
        with pytest.raises(piecelog.InvalidArgumentError, match="cluster_id"):
            pickle.loads(data)


def test_closing_an_unpickled_client_affects_no_other_object(client, file):
    other_client, other_file = pickle.loads(pickle.dumps((client, file)))
    pickle.loads(pickle.dumps(client)).close()
    assert other_client.open(file.path).write(0, b"one") == 1
    other_client.close()
    assert other_file.write(0, b"two") == 2
