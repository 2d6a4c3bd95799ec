"""An error whose transfer must fail still has a response, or a proxy would disable the gateway."""

import pytest
import requests
import urllib3


def test_incomplete_error_has_its_status_and_body(gateway, file, path):
    file.write(0, b"content")
    url = gateway.send_request(f"/api/sign{path}").json()["url"]
    headers = {"Range": "bytes=100-109", "Accept-Encoding": urllib3.util.SKIP_HEADER}
    with requests.get(url, headers=headers, stream=True) as response:
        assert response.status_code == 416
        with pytest.raises(urllib3.exceptions.ProtocolError, match=", 1 more expected"):
            response.raw.read()
