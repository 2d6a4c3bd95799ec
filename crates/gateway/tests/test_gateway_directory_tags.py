"""`DIRECTORY@SELECTOR/PATH` in URLs."""

import requests


def test_a_tagged_file_is_served_after_its_removal(gateway, client, file, directory, path):
    file.write(0, b"first")
    version = client.add_directory_tag(directory, "step-1")
    url = f"/files{directory}@step-*/grid"
    first_url = gateway.resolve_url(url)
    file.write(0, b"later")
    client.add_directory_tag(directory, "step-2")
    client.remove(path)

    response = gateway.send_request(url)
    assert (response.content, response.headers["Cache-Control"]) == (b"later", "no-store")
    assert gateway.send_request(first_url, {"Range": "bytes=1-2"}).content == b"ir"
    assert gateway.send_request(f"/files{directory}@{version}/grid").content == b"first"
    signed_url = gateway.get_json(f"/api/sign{directory}@step-1/grid")["url"]
    assert gateway.send_request(signed_url.removeprefix(gateway.url)).content == b"first"

    assert [tag["name"] for tag in gateway.get_json(f"/api/tags{directory}")] == [
        "step-1",
        "step-2",
    ]
    assert gateway.get_json(f"/api/stat{directory}@step-1")["tag_version"] == version
    [entry] = gateway.get_json(f"/api/list{directory}?version=step-1")
    assert entry == gateway.get_json(f"/api/stat{directory}@{version}/grid")
    assert (entry["version"], entry["size"]) == (1, 5)

    client.remove_directory_tag(directory, "step-1")
    for suffix, expected_status in [
        ("step-2/absent", 404),
        ("step-1/grid", 410),
        ("step-3/grid", 404),
        (f"{version}/grid", 410),
        ("step-2", 400),
        ("step-2/grid?version=1", 400),
    ]:
        assert gateway.send_request(f"/files{directory}@{suffix}").status_code == expected_status


def test_an_immutable_url_keeps_the_tag_that_its_pattern_selected(gateway, client, file, directory):
    version = client.add_directory_tag(directory, "step-1")
    url = gateway.resolve_url(f"/files{directory}@step-*/grid")
    assert url.startswith(f"/files{directory}%40{version}/grid?")


def test_a_signed_events_url_follows_a_path_with_a_link(gateway, client, file, directory, path):
    client.create_symbolic_link(".", f"{directory}/current")
    file.write(0, b"first")
    url = gateway.get_json(f"/api/sign{directory}/current/grid")["events_url"]
    with requests.get(url, stream=True, timeout=60) as response:
        assert response.status_code == 200
        events = (line for line in response.iter_lines(1) if line.startswith(b"data:"))
        assert b'"version":1' in next(events)
        client.rename(client.create(f"{directory}/new").path, path, replace=True)
        assert b'"version":0' in next(events)
