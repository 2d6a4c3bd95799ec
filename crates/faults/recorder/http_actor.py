"""The workload of the gateway. Each request goes to a random one of several gateways."""

import http.client
import json
import random
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from actor import WHOLE_FILE_BYTES, Actions, Actor, SharedFile, Task, Workload
from history import Json, describe_pin, describe_read, describe_selector, describe_stat
from python_actor import PythonActor

import piecelog

SOCKET_TIMEOUT_SECONDS = 15
# The gateway must make no exception for fsspec, netCDF-C or any other client.
USER_AGENTS = ("Python/3.11 aiohttp/3.9.5", "oc4.9.2", "python-requests/2.32.3", "curl/8.5.0")
ERROR_KINDS = {
    401: "PermissionDenied",
    409: "Conflict",
    410: "VersionExpired",
    502: "Corruption",
    503: "Unavailable",
}


class StatusError(Exception):
    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"status {status}: {body!r}")
        self.status = status


@dataclass
class Response:
    status: int
    headers: Message
    body: bytes

    @property
    def version(self) -> int:
        return int(str(self.headers["X-Piecelog-Version"]))

    @property
    def size(self) -> int:
        text = self.headers["Content-Range"] or self.headers["Content-Length"]
        return int(str(text).rpartition("/")[2]) if text else len(self.body)


class HttpActor(Actor):
    interface = "http"
    error_types = (OSError, http.client.HTTPException, StatusError, piecelog.Error)

    def __init__(
        self, workload: Workload, url_paths: list[Path], token: str, writer: PythonActor
    ) -> None:
        super().__init__(workload)
        self.writer = writer
        self.url_paths = url_paths
        self.authorization = {"Authorization": f"Bearer {token}"}
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def list_actions(self, file: SharedFile) -> Actions:
        return {
            self.read_range: 16,
            self.read_immutable_url: 2,
            self.read_unversioned_ranges: 2,
            self.revalidate_content: 2,
            self.stat_file: 4,
            self.list_versions: 1,
            self.receive_event: 1,
            self.look_up_name: 1,
            self.stat_published_files: 2,
        }

    def classify_error(self, error: Exception, call: Json) -> str:
        if not isinstance(error, StatusError):
            return "Unavailable"
        if error.status == 404:
            [fields] = [{}] if isinstance(call, str) else call.values()
            return "NotFound" if fields.get("selector", "latest") == "latest" else "VersionNotFound"
        return ERROR_KINDS.get(error.status, "InvalidArgument")

    def choose_gateway(self) -> str:
        """Return the `host:port` of a gateway process. A restarted gateway has a new port."""
        url = random.choice(self.url_paths).read_text()
        if not url.endswith("\n"):
            raise ConnectionRefusedError("the gateway is not running")
        return urlsplit(url.strip()).netloc

    def send_request(
        self,
        gateway: str,
        target: str,
        headers: dict[str, str] | None = None,
        method: str = "GET",
        follows_redirect: bool = True,
    ) -> Response:
        connection = self.connections.pop(gateway, None) or create_connection(gateway)
        authorization = {} if "signature=" in target else self.authorization
        connection.request(method, target, headers={**authorization, **(headers or {})})
        reply = connection.getresponse()
        response = Response(reply.status, reply.headers, reply.read())
        self.connections[gateway] = connection
        if len(self.connections) > len(self.url_paths):
            self.connections.pop(next(iter(self.connections))).close()
        if response.status == 307 and follows_redirect:
            return self.send_request(gateway, str(response.headers["Location"]), headers, method)
        if response.status >= 400 and response.status != 416:
            raise StatusError(response.status, response.body)
        return response

    def record_read(
        self, file: SharedFile, selector: Json, gateway: str, target: str, user_agent: str = ""
    ) -> int:
        """Read a random range, and return its version. Without `user_agent`, it may be the file."""
        offset, length = file.generate_read_range()
        headers = {"User-Agent": user_agent}
        if length < WHOLE_FILE_BYTES or user_agent:
            headers["Range"] = f"bytes={offset}-{offset + length - 1}"
        with self.record_call(file.path, describe_read(selector, offset, length)) as operation:
            if "Range" in headers and not user_agent and "&file=" not in target:
                target = self.resolve_target(gateway, target)
            response = self.send_request(gateway, target, headers)
            data = b"" if response.status == 416 else response.body
            operation.set_reply(response.version, data, size=response.size)
        file.recent_version = max(file.recent_version, response.version)
        return response.version

    def resolve_target(self, gateway: str, target: str) -> str:
        response = self.send_request(gateway, target, method="HEAD", follows_redirect=False)
        return str(response.headers.get("Location", target))

    def read_range(self, file: SharedFile) -> None:
        selector, _ = file.choose_selector()
        target = format_target(f"/files{file.path}", version=selector)
        self.record_read(file, describe_selector(selector), self.choose_gateway(), target)

    def read_immutable_url(self, file: SharedFile) -> Task:
        """A redirect or a signed URL works at every gateway. Their pins last for the lease timeout."""
        gateway = self.choose_gateway()
        with self.record_call(file.path, describe_stat("latest")) as operation:
            if random.random() < 0.5:
                target = f"/files{file.path}"
                response = self.send_request(gateway, target, method="HEAD", follows_redirect=False)
                target, version = str(response.headers["Location"]), response.version
            else:
                response = self.send_request(gateway, f"/api/sign{file.path}?ttl=1h")
                signed = json.loads(response.body)
                target, version = signed["url"].partition(gateway)[2], signed["version"]
            operation.set_reply(version)
        for _ in range(4):
            yield
            pin = describe_pin(version, operation.start_us)
            self.record_read(file, pin, self.choose_gateway(), target)

    def read_unversioned_ranges(self, _: SharedFile) -> Task:
        """A reader that keeps no redirect must get neither a second nor a superseded version.

        The gateway refuses its ranges. The file is new, so that each write is within the ranges.
        """
        file = SharedFile(self.generate_path(), 0, max_offset=100, max_write_bytes=1000)
        self.writer.file_system.client.create(file.path)
        try:
            self.writer.write_range(file)
            yield from self.read_ranges_between_writes(file)
        finally:
            self.writer.remove_file(file)

    def read_ranges_between_writes(self, file: SharedFile) -> Task:
        target = f"/files{file.path}"
        gateway, user_agent = self.choose_gateway(), random.choice(USER_AGENTS)
        if random.random() < 0.3:
            version = self.record_read(file, "latest", gateway, target, user_agent)
        else:
            with self.record_call(file.path, describe_stat("latest")) as operation:
                response = self.send_request(gateway, target, {"User-Agent": user_agent}, "HEAD")
                operation.set_reply(version := response.version, size=response.size)
        for _ in range(3):
            yield
            if random.random() < 0.5:
                self.writer.write_range(file)
            gateway, selector = self.choose_gateway(), describe_selector(version)
            # One request is both a read of `version` (P2) and a query of the latest version (P3).
            with self.record_call(file.path, describe_stat("latest")) as operation:
                operation.set_reply(self.record_read(file, selector, gateway, target, user_agent))

    def revalidate_content(self, file: SharedFile) -> None:
        """Status 304 states that the previous response is still the latest version."""
        headers: dict[str, str] = {}
        for _ in range(2):
            gateway, call = self.choose_gateway(), describe_read("latest", 0, WHOLE_FILE_BYTES)
            with self.record_call(file.path, call) as operation:
                response = self.send_request(gateway, f"/files{file.path}", headers)
                if response.status != 304:
                    cached = response
                operation.set_reply(cached.version, cached.body)
            headers["If-None-Match"] = str(cached.headers["ETag"])

    def stat_file(self, file: SharedFile) -> None:
        gateway, (selector, _) = self.choose_gateway(), file.choose_selector()
        target = format_target(f"/api/stat{file.path}", version=selector)
        with self.record_call(file.path, describe_stat(describe_selector(selector))) as operation:
            status = json.loads(self.send_request(gateway, target).body)
            operation.set_reply(status["version"], size=status["size"])

    def list_versions(self, file: SharedFile) -> None:
        gateway = self.choose_gateway()
        with self.record_call(file.path, {"log": {"selector": "latest"}}) as operation:
            response = self.send_request(gateway, f"/api/history{file.path}?count=1")
            [summary] = json.loads(response.body)
            operation.set_reply(summary["version"], size=summary["size"])

    def receive_event(self, file: SharedFile) -> None:
        connection, min_version = create_connection(self.choose_gateway()), file.recent_version
        target = format_target(
            f"/api/events{file.path}", after=min_version - 1 if min_version else None
        )
        with self.record_call(file.path, {"watch": {"min_version": min_version}}) as operation:
            connection.request("GET", target, headers=self.authorization)
            response = connection.getresponse()
            if response.status != 200:
                raise StatusError(response.status, response.read())
            line = next((line for line in response if line.startswith(b"data:")), b"data:{}")
            if "version" not in (event := json.loads(line.removeprefix(b"data:"))):
                raise ConnectionError(f"the event stream ended with {event}")
            operation.set_reply(event["version"], size=event["latest_size"])

    def stat_published_files(self, _: SharedFile) -> None:
        """A redirect is not followed, because a pause of the gateway may outlast its pin."""
        gateway = self.choose_gateway()

        def get_size(path: str) -> int:
            self.resolve_target(gateway, f"/files{path}")
            return int(json.loads(self.send_request(gateway, f"/api/stat{path}").body)["size"])

        self.record_published_size(get_size)

    def look_up_name(self, _: SharedFile) -> None:
        gateway = self.choose_gateway()
        self.record_lookup(lambda path: self.send_request(gateway, f"/api/stat{path}"))


def create_connection(gateway: str) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(gateway, timeout=SOCKET_TIMEOUT_SECONDS)


def format_target(path: str, **parameters: int | str | None) -> str:
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path
