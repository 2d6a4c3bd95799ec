"""GET and HEAD of file contents."""

import os
from urllib.parse import parse_qs, quote, urlsplit

import pytest
import requests
from cluster_fixtures import is_expired, wait_until


def test_download_of_the_latest_version_names_an_immutable_url(gateway, client, file, path):
    data = os.urandom(20_000_000)
    file.write(0, data)
    first = gateway.send_request(f"/files{path}")
    assert (first.history, first.status_code) == ([], 200)
    assert first.headers["Cache-Control"] == "no-store"
    assert first.headers["X-Piecelog-Version"] == "1"
    assert first.content == data

    client.rename(path, f"{path}.old")
    client.create(path).write(0, b"another file")
    second = gateway.send_request(f"/files{path}")
    assert second.content == b"another file"
    assert second.headers["ETag"] != first.headers["ETag"]
    assert gateway.send_request(first.headers["Content-Location"]).content == data


@pytest.mark.parametrize(("name", "expected"), [("Version", 400), ("tag", 400), ("nonce", 200)])
def test_misspelled_selector_gives_no_latest_version(gateway, file, path, name, expected):
    assert gateway.send_request(f"/files{path}?{name}=0").status_code == expected


def test_selectors_and_head(gateway, file, path):
    for step in [1, 2]:
        file.add_tag(f"step-{step}", file.append(str(step).encode()).version)
    file.append(b"3")
    for selector, expected in [("0", ""), ("3", "123"), ("step-1", "1"), ("step-*", "12")]:
        url = f"/files{path}?version={selector}"
        assert gateway.send_request(url).text == expected
        headers = gateway.send_request(url, method="HEAD").headers
        assert headers["Content-Length"] == str(len(expected))
        assert headers["Accept-Ranges"] == "bytes"


def test_ranges(gateway, file, path):
    file.write(0, b"0123456789")
    url = gateway.resolve_url(f"/files{path}")
    for requested, expected_range, expected in [
        ("2-4", "2-4", "234"),
        ("7-", "7-9", "789"),
        ("-2", "8-9", "89"),
        ("-99", "0-9", "0123456789"),
        ("9-18446744073709551615", "9-9", "9"),
    ]:
        response = gateway.send_request(url, {"Range": f"bytes={requested}"})
        assert (response.status_code, response.text) == (206, expected)
        assert response.headers["Content-Range"] == f"bytes {expected_range}/10"
    for requested in ["10-", "5-2", "-0", "a-b", "0-7,2-9", "10-,11-"]:
        response = gateway.send_request(url, {"Range": f"bytes={requested}"})
        assert (response.status_code, response.headers["Content-Range"]) == (416, "bytes */10")
    assert gateway.send_request(f"/files{path}", {"Range": "items=0-1"}).text == "0123456789"


def test_several_ranges_form_one_multipart_response(gateway, file, path):
    data = os.urandom(9 << 20)
    file.write(0, data)
    url = gateway.resolve_url(f"/files{path}")
    ranges = [(5 << 20, 9 << 20), (3, 4), *((start, start + 70) for start in range(100, 9000, 90))]
    requested = ",".join(f"{start}-{end - 1}" for start, end in [*ranges, (len(data), 1 << 30)])
    response = gateway.send_request(url, {"Range": f"bytes={requested}"})
    media_type, boundary = response.headers["Content-Type"].split("; boundary=")
    assert (response.status_code, media_type) == (206, "multipart/byteranges")
    _, *parts, trailer = response.content.split(f"\r\n--{boundary}".encode())
    assert trailer == b"--\r\n"
    for part, (start, end) in zip(parts, ranges, strict=True):
        header, content = part.split(b"\r\n\r\n", 1)
        assert header.endswith(f"Content-Range: bytes {start}-{end - 1}/{len(data)}".encode())
        assert content == data[start:end]


def test_conditional_requests(gateway, file, path):
    def get_status(headers):
        return gateway.send_request(f"/files{path}", headers).status_code

    file.write(0, b"old")
    etag = gateway.send_request(f"/files{path}").headers["ETag"]
    conditions = [
        {"If-None-Match": etag},
        {"If-Match": etag},
        {"If-Range": etag, "Range": "bytes=1-"},
        {"If-Match": etag, "Range": "bytes=1-"},
        {"If-Match": "*", "Range": "bytes=1-"},
        {"If-None-Match": '"other"', "Range": "bytes=1-"},
        {"If-Range": "Sun, 10 Jan 2027 00:00:00 GMT", "Range": "bytes=1-"},
        {"If-Range": "invalid", "Range": "bytes=1-"},
    ]
    assert [get_status(headers) for headers in conditions] == [
        304,
        200,
        206,
        206,
        409,
        409,
        200,
        409,
    ]
    file.write(0, b"new")
    assert [get_status(headers) for headers in conditions] == [
        200,
        412,
        200,
        412,
        409,
        409,
        200,
        409,
    ]


def test_not_modified_has_the_cache_headers_of_the_content(gateway, file, path):
    file.write(0, b"data")
    immutable_url = gateway.resolve_url(f"/files{path}")
    for url in [immutable_url, f"/files{path}?version=1"]:
        expected = gateway.send_request(url).headers
        response = gateway.send_request(url, {"If-None-Match": expected["ETag"]})
        assert response.status_code == 304
        for name in ["Cache-Control", "ETag", "Vary"]:
            assert response.headers.get(name) == expected.get(name)


def test_head_ignores_range(gateway, file, path):
    file.write(0, b"0123456789")
    for requested in ["2-4", "10-"]:
        response = gateway.send_request(f"/files{path}", {"Range": f"bytes={requested}"}, "HEAD")
        assert (response.status_code, response.headers["Content-Length"]) == (200, "10")
        assert "Content-Range" not in response.headers


def test_range_after_a_head_is_neither_stale_nor_mixed(gateway, file, path):
    url, first_bytes = f"{gateway.url}/files{path}", {"Range": "bytes=0-2"}
    file.write(0, b"old")
    with requests.Session() as session:
        session.headers.update(gateway.headers)
        old_url = session.head(url, allow_redirects=True).url
        file.write(0, b"new")
        assert session.get(url, headers=first_bytes).status_code == 409
        new_url = session.head(url, allow_redirects=True).url
        assert session.get(url, headers=first_bytes).status_code == 409
        assert session.get(old_url, headers=first_bytes).text == "old"
        assert session.get(new_url, headers=first_bytes).text == "new"


@pytest.mark.parametrize("query", ["", "?version=1", "?version=step-*", "?file={key}"])
def test_range_of_a_mutable_url_is_refused_with_the_immutable_url(gateway, file, path, query):
    file.add_tag("step-1", file.write(0, b"data"))
    [key] = parse_qs(urlsplit(gateway.resolve_url(f"/files{path}")).query)["file"]
    headers = {"Range": "bytes=1-"}
    response = gateway.send_request(f"/files{path}{query.format(key=key)}", headers)
    assert response.status_code == 409
    immutable_url = response.headers["Content-Location"]
    assert response.json()["error"].endswith(immutable_url)
    file.write(0, b"NEXT")
    assert gateway.send_request(immutable_url, headers).text == "ata"


def test_download_of_a_mutable_url_has_no_length(gateway, file, path):
    for content in [b"", b"data"]:
        file.append(content)
        response = gateway.send_request(f"/files{path}")
        assert (response.content, response.headers["Transfer-Encoding"]) == (content, "chunked")
        assert not {"Content-Length", "Accept-Ranges"} & set(response.headers)


@pytest.mark.parametrize("method", ["HEAD", "GET"])
def test_range_after_pause_and_reconnection_is_refused(cluster, start_gateway, file, path, method):
    gateway = start_gateway(cluster, "--pin-duration", "100ms")
    url, last_bytes = f"/files{path}", {"Range": "bytes=1-"}
    file.set_retention(0, 0)
    file.write(0, b"old")
    assert gateway.send_request(url, method=method).ok
    file.write(0, b"new")
    wait_until(lambda: is_expired(file, 1))
    response = gateway.send_request(url, last_bytes)
    assert response.status_code == 409
    immutable_url = response.json()["error"].split()[-1]
    assert gateway.send_request(immutable_url, last_bytes).text == "ew"
    assert gateway.send_request(url, method="HEAD").ok
    assert gateway.send_request(url, last_bytes).status_code == 409


def test_requested_version_outlives_the_retention(gateway, file, path):
    file.set_retention(0, 0)
    file.write(0, b"1")
    gateway.send_request(f"/files{path}", method="HEAD")
    file.write(0, b"2")
    file.write(0, b"3")
    wait_until(lambda: is_expired(file, 2))
    assert gateway.send_request(f"/files{path}?version=1").text == "1"
    assert gateway.send_request(f"/files{path}?version=2").status_code == 410


def test_pin_ends_after_its_duration(cluster, start_gateway, file, path):
    gateway = start_gateway(cluster, "--pin-duration", "100ms")
    file.set_retention(0, 0)
    file.write(0, b"1")
    assert gateway.send_request(f"/files{path}").text == "1"
    file.write(0, b"2")
    wait_until(lambda: is_expired(file, 1))


@pytest.mark.parametrize("name", ["a b+c%20?#&=@1", "münchen\r\nX-Header: 1"])
def test_names_stay_text(gateway, client, directory, name):
    client.create(f"{directory}/{name}").write(0, b"data")
    encoded_path = quote(f"{directory}/{name}")
    assert gateway.send_request(f"/files{encoded_path}").text == "data"
    assert requests.get(gateway.get_json(f"/api/sign{encoded_path}")["url"]).text == "data"


def test_errors_name_their_cause(gateway, directory, path):
    for url, expected_status, expected_message in [
        (f"/files{directory}/missing", 404, "missing"),
        (f"/files{directory}", 400, "is a directory"),
        ("/files/a%00b", 400, "NUL"),
        ("/files/%ff", 400, "UTF-8"),
        (f"/files{path}?version=7", 404, "version 7"),
        (f"/files{path}?version=step", 404, "step"),
        (f"/files{path}?version=0&file=x", 400, "GROUP-ID"),
        (f"/files{path}?version=0&file=999-1", 404, "log group 999"),
        (f"/api/history{path}?count=many", 400, "count"),
        (f"/api/history{path}?count=9999", 400, "limit"),
        (f"/api/sign{path}?ttl=1year", 400, "ttl"),
        ("/unknown", 404, "/files/PATH"),
    ]:
        response = gateway.send_request(url)
        assert response.status_code == expected_status, url
        assert expected_message in response.json()["error"]
    assert gateway.send_request(f"/files{path}", method="PUT").status_code == 405


def test_replaced_path_always_exists(gateway, republished_path):
    for _ in range(100):
        assert gateway.send_request(f"/files{republished_path}").text == "content"
        assert gateway.get_json(f"/api/stat{republished_path}")["size"] == 7
