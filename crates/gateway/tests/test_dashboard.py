"""The dashboard in headless Chromium."""

import shutil
import signal
import subprocess

import pytest
from cluster_fixtures import Cluster, wait_until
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
def page(browser, request):
    """A page that must raise no error and load nothing from another host."""
    errors, urls = [], []
    with browser.new_context(**getattr(request, "param", {})) as context:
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


def open_path(page, gateway, path):
    sign_in(page, gateway.url, gateway.token)
    page.get_by_role("navigation").get_by_role("link", name="Files").click()
    for name in path.split("/")[1:]:
        entries = page.get_by_label("Entries")
        expect(entries.get_by_role("table")).to_be_visible()
        while not entries.get_by_role("link", name=name).count():
            page_range = entries.locator(".pages").inner_text()
            entries.get_by_role("link", name="Next", exact=True).click()
            expect(entries.locator(".pages")).not_to_have_text(page_range, use_inner_text=True)
        entries.get_by_role("link", name=name).click()
        expect(page.get_by_role("heading", level=1)).to_contain_text(name)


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
    expect(page.get_by_label("Health")).to_contain_text("One more failure can stop all writes")
    expect(page.get_by_label("Health")).to_contain_text("Repair backlogunknown")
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
    expect(page.get_by_label("Space")).to_contain_text("1 MiB tagged")
    expect(page.get_by_label("Held versions")).to_contain_text("tag checkpoint")


def test_tag_of_a_small_file_is_reported_among_larger_files(page, private_cluster, start_gateway):
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/small")
        file.set_retention(0, 0)
        file.add_tag("checkpoint", file.write(0, b"1" * 100_000))
        file.write(0, b"2" * 100_000)
        # Clones stay in the log group of their source, so that group also has over 32 larger files.
        large_file = file.clone("/large")
        large_file.write(0, b"3" * 1_000_000)
        for index in range(40):
            large_file.clone(f"/large-{index}")
    wait_until(lambda: "tag checkpoint" in private_cluster.run_command("status"))
    gateway = start_gateway(private_cluster)
    sign_in(page, gateway.url, gateway.token)
    expect(page.get_by_label("Held versions")).to_contain_text("/small@1tag checkpoint")


def test_file_view_shows_versions_tags_and_fragments(page, gateway, client, directory):
    name, tag = '<img src="x"> #1 100%.nc', "<b>step"
    file = client.create(f"{directory}/{name}")
    file.add_tag(tag, file.write(0, b"tagged"))
    file.truncate(3 << 20)
    open_path(page, gateway, file.path)

    expect(page.get_by_role("heading", level=1)).to_contain_text(name)
    expect(page.get_by_label("Tags")).to_contain_text(tag)
    expect(page.locator(".cells i.empty")).to_have_count(2)
    expect(page.locator("main img, main b")).to_have_count(0)
    page.mouse.move(0, 0)
    file.append(b"later")
    expect(page.get_by_label("Versions")).to_contain_text("append")
    with page.expect_download() as download:
        page.get_by_label("Tags").get_by_role("button", name="Download").click()
    assert download.value.path().read_bytes() == b"tagged"


@pytest.mark.parametrize(
    ("suffix", "is_removed"), [("@step/grid", False), ("@step/grid", True), ("/grid@step", False)]
)
def test_a_selected_version_is_downloaded(
    page, gateway, client, file, directory, suffix, is_removed
):
    file.add_tag("step", file.write(0, b"tagged"))
    client.add_directory_tag(directory, "step")
    file.write(0, b"latest")
    if is_removed:
        client.remove(file.path)
    sign_in(page, f"{gateway.url}/#{directory}{suffix}", gateway.token)
    expect(page.get_by_label("Summary")).to_contain_text("Selected version1")
    expect(page.get_by_label("Fragmentation")).to_contain_text("Fragments per")
    expect(page.get_by_role("alert")).to_be_hidden()
    with page.expect_download() as download:
        page.get_by_role("button", name="Download").first.click()
    assert download.value.path().read_bytes() == b"tagged"


def test_overview_is_stale_while_the_gateway_hangs(page, gateway):
    sign_in(page, gateway.url, gateway.token)
    health = page.get_by_label("Health")
    expect(health).to_contain_text("The cluster is healthy")
    gateway.process.send_signal(signal.SIGSTOP)
    try:
        expect(health).to_contain_text("The state of the cluster is unknown")
        expect(health).not_to_contain_text("3 of 3")
        expect(page.get_by_label("Nodes")).to_contain_text("stale")
    finally:
        gateway.process.send_signal(signal.SIGCONT)
    expect(health).to_contain_text("The cluster is healthy")
    expect(page.get_by_role("main")).not_to_contain_text("stale")


def test_overview_shows_no_totals_during_an_outage(page, private_cluster, start_gateway):
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").write(0, b"data")
    command = ["piecelog", "token", "create", "viewer", "--role", "reader"]
    token = subprocess.check_output(command, env=private_cluster.get_environment(), text=True)
    sign_in(page, start_gateway(private_cluster).url, token.strip())
    health, space = page.get_by_label("Health"), page.get_by_label("Space")
    expect(space).to_contain_text("/grid")

    private_cluster.kill_node(0)
    private_cluster.kill_node(1)
    expect(health).to_contain_text("The cluster is unavailable")
    expect(health).to_contain_text("Filesunknown")
    expect(health).to_contain_text("One more failure can make data unreadable")
    expect(space).to_contain_text("Unknown")
    expect(page.get_by_label("Held versions")).to_contain_text("Unknown")
    expect(page.get_by_label("Hot files")).to_contain_text("None is known")
    expect(page.get_by_label("Writes per second").locator(".headline")).to_have_text("\N{EN DASH}")

    private_cluster.kill_node(2)
    expect(health).to_contain_text("The state of the cluster is unknown")


def test_overview_states_the_risk_of_coded_groups(page, tmp_path, start_gateway, request):
    cluster = Cluster(tmp_path / "cluster", "--nodes", "6", "--log-replicas", "3")
    request.addfinalizer(cluster.stop)
    gateway = start_gateway(cluster)
    sign_in(page, gateway.url, gateway.token)
    expect(page.get_by_label("Health")).to_contain_text("The cluster is healthy")
    expect(page.locator(".risks li")).to_have_count(0)
    for index, expected in [
        (5, "One more failure can stop writes to"),
        (4, "One more failure can make data unreadable"),
        (3, "may be unreadable"),
    ]:
        cluster.kill_node(index)
        expect(page.locator(".risks li", has_text="coded")).to_contain_text([expected])


def test_download_delivers_the_row_under_the_pointer(page, gateway, client, directory):
    file = client.create(f"{directory}/grid.nc")
    file.add_tag("keep", file.write(0, b"clicked"))
    open_path(page, gateway, file.path)
    page.get_by_label("Versions").get_by_role("button", name="Download").first.hover()

    file.write(0, b"a later version")
    expect(page.get_by_label("Summary")).to_contain_text("Latest version2")
    successor = client.create(f"{directory}/new")
    for _ in range(3):
        successor.append(b"another file")
    successor.add_tag("successor")
    client.rename(successor.path, file.path, replace=True)
    expect(page.get_by_label("Tags")).to_contain_text("successor")
    with page.expect_download() as download:
        page.mouse.down()
        page.mouse.up()
    assert download.value.path().read_bytes() == b"clicked"
    assert download.value.suggested_filename == "grid.v1.nc"
    page.mouse.move(0, 0)
    expect(page.get_by_label("Versions")).to_contain_text("append")


@pytest.mark.parametrize(
    "page", [{"has_touch": True}, {"has_touch": True, "is_mobile": True}], indirect=True
)
def test_table_follows_a_moved_tag_after_a_tap(page, gateway, file):
    def download_tag():
        with page.expect_download() as download:
            page.get_by_label("Tags").get_by_role("button", name="Download").tap()
        return download.value.path().read_bytes()

    file.add_tag("best", file.write(0, b"old"))
    # After a click, Chromium would move `:hover` back to the position of the mouse.
    page.goto(f"{gateway.url}/#{file.path}")
    page.get_by_label("Token").fill(gateway.token)
    page.get_by_role("button", name="Sign in").tap()
    assert download_tag() == b"old"
    file.add_tag("best", file.write(0, b"new"), replace=True)
    expect(page.get_by_label("Tags").get_by_role("button")).to_have_attribute("data-version", "2")
    assert download_tag() == b"new"


def test_every_version_and_tag_is_reachable(page, gateway, file):
    for index in range(201):
        file.add_tag(f"step-{index:03}", file.write(0, b"x") if index < 60 else None)
    open_path(page, gateway, file.path)
    page.get_by_label("Tags").get_by_role("link", name="Last").click()
    page.get_by_label("Versions").get_by_role("link", name="Older").click()
    expect(page.get_by_label("Versions").get_by_role("button")).to_have_count(11)
    expect(page.get_by_label("Tags").locator("td.wide")).to_have_text(["step-000"])


def test_long_path_and_clones_fit_a_narrow_screen(page, private_cluster, start_gateway):
    directory = "/" + "d" * 200
    with piecelog.connect(private_cluster.config) as client:
        file = client.create(f"{directory}/{'f' * 200}")
        file.write(0, b"1" * (1 << 20))
        for index in range(109):
            file.clone(f"{directory}/clone-{index}")
    page.set_viewport_size({"width": 390, "height": 800})
    open_path(page, start_gateway(private_cluster), directory)
    expect(page.get_by_label("Entries")).to_contain_text("Files110Size of these files110 MiB")
    expect(page.locator("tbody tr")).to_have_count(100)
    assert page.evaluate("document.documentElement.scrollWidth") == 390

    page.get_by_role("link", name="Overview").click()
    space = page.get_by_label("Space")
    expect(space).to_contain_text("Retained1 MiB")
    size_cell = space.locator("td.number").first.bounding_box()
    assert size_cell["x"] + size_cell["width"] <= 390
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_listing_has_a_filter_and_sorting(page, gateway, client, directory):
    for name, size in [("step-10", 1), ("step-9", 300), ("Step-11 ?&#", 20), ("other", 4000)]:
        client.create(f"{directory}/{name}").write(0, b"x" * size)
    sign_in(page, f"{gateway.url}/#{directory}", gateway.token)
    entries = page.get_by_label("Entries")
    names = entries.locator("td.wide")
    page.get_by_label("Filter").press_sequentially("step", delay=400)
    expect(entries).to_contain_text("Files3Size of these files321 B")
    entries.get_by_role("link", name="Name").click()
    expect(names).to_have_text(["step-9", "step-10", "Step-11 ?&#"])
    entries.get_by_role("link", name="Size").click()
    expect(names).to_have_text(["step-10", "Step-11 ?&#", "step-9"])
    entries.get_by_role("link", name="Size").click()
    page.reload()
    expect(names).to_have_text(["step-9", "Step-11 ?&#", "step-10"])
    page.get_by_label("Filter").fill("?&#")
    expect(names).to_have_text(["Step-11 ?&#"])
    page.get_by_role("navigation").get_by_role("link", name="Files").click()
    expect(page.get_by_label("Filter")).to_have_value("")


def test_file_page_reports_an_outage(page, private_cluster, start_gateway):
    private_cluster.run_command("create", "/grid")
    # No request about the file can fail within the timeout of an expectation.
    open_path(page, start_gateway(private_cluster, "--timeout", "10m"), "/grid")
    expect(page.get_by_label("Summary")).to_contain_text("Latest version")
    expect(page.get_by_role("status")).to_be_hidden()
    private_cluster.kill_node(0)
    private_cluster.kill_node(1)
    expect(page.get_by_role("status")).to_contain_text("The cluster is unavailable")
    private_cluster.start()
    expect(page.get_by_role("status")).to_be_hidden()


def test_load_names_the_token_machine_and_directory(page, private_cluster, start_gateway, tmp_path):
    directory, config = '/<b>"run"\\\n7', private_cluster.create_writer_config(tmp_path)
    gateway = start_gateway(private_cluster)
    sign_in(page, gateway.url, gateway.token)
    with piecelog.connect(config) as client:
        file = client.create(f"{directory}/grid")
        card = page.get_by_label("Busiest directories")
        label = r'piecelog_directory_writes_per_second{directory="/<b>\"run\"\\\n7"}'
        for is_reported in [
            lambda: '<b>"run"' in card.inner_text(),
            lambda: config.stem in page.get_by_label("Busiest tokens").inner_text(),
            lambda: "/127." in page.get_by_label("Busiest machines").inner_text(),
            lambda: label in gateway.send_request("/metrics").text,
            lambda: config.stem in private_cluster.run_command("status"),
        ]:
            wait_until(lambda is_reported=is_reported: file.write(0, b"x") and is_reported())
    expect(page.locator("main b")).to_have_count(0)
