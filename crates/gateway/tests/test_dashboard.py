"""The dashboard in headless Chromium."""

import shutil

import pytest
from cluster_fixtures import wait_until
from playwright.sync_api import expect, sync_playwright

import piecelog

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH"
    arguments = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=arguments)


@pytest.fixture
def page(browser):
    """A page that must raise no error and load nothing from another host."""
    errors, urls = [], []
    with browser.new_context() as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    assert all(url.startswith("http://127.0.0.1:") for url in urls)


def sign_in(page, url, token):
    page.goto(url)
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def test_sign_in_needs_a_valid_token(page, gateway):
    sign_in(page, gateway.url, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("token")
    sign_in(page, gateway.url, f" {gateway.token} ")
    expect(page.get_by_label("Nodes")).to_contain_text("node-2")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_role("main")).to_be_empty()


def test_overview_follows_a_node_failure(page, private_cluster, start_gateway):
    gateway = start_gateway(private_cluster)
    sign_in(page, gateway.url, gateway.token)
    expect(page.get_by_label("Health")).to_contain_text("The cluster is healthy")
    private_cluster.kill_node(1)
    expect(page.get_by_label("Health")).to_contain_text("node-1 is down")
    private_cluster.start()
    expect(page.get_by_label("Health")).to_contain_text("The cluster is healthy")


def test_overview_names_hot_files_and_tags_that_hold_space(page, private_cluster, start_gateway):
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        file.set_retention(0, 0)
        file.add_tag("checkpoint", file.write(0, b"1" * (1 << 20)))
        file.write(0, b"2" * (1 << 20))
        gateway = start_gateway(private_cluster)
        sign_in(page, gateway.url, gateway.token)
        hot_file = page.get_by_label("Hot files").get_by_role("link", name="/grid")
        wait_until(lambda: file.write(0, b"3") and hot_file.is_visible())
    assert any(sample["commit_p99_ms"] for sample in gateway.get_json("/api/activity"))
    expect(page.get_by_label("Space per replica")).to_contain_text("1 MiB tagged")
    expect(page.get_by_label("Held versions")).to_contain_text("tag checkpoint")


def test_file_view_shows_versions_tags_and_fragments(page, gateway, client, directory):
    name, tag = '<img src="x"> #1 100%.nc', "<b>step"
    file = client.create(f"{directory}/{name}")
    file.add_tag(tag, file.write(0, b"tagged"))
    file.truncate(3 << 20)
    sign_in(page, f"{gateway.url}/#{directory}", gateway.token)
    page.get_by_role("link", name=name).click()

    expect(page.get_by_role("heading", level=1)).to_contain_text(name)
    expect(page.get_by_label("Newest tags")).to_contain_text(tag)
    expect(page.locator(".cells i.empty")).to_have_count(2)
    expect(page.locator("main img, main b")).to_have_count(0)
    file.append(b"later")
    expect(page.get_by_label("Newest versions")).to_contain_text("append")
    with page.expect_download() as download:
        page.get_by_label("Newest tags").get_by_role("button", name="Download").click()
    assert download.value.path().read_bytes() == b"tagged"
