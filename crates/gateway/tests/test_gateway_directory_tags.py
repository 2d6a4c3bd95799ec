"""`DIRECTORY@SELECTOR/PATH` in URLs."""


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
