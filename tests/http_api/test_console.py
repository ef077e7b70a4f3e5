"""The console in Chromium. With CONSOLE_SCREENSHOTS=DIR, each test saves its last screen there."""

import itertools
import json
import os
import re
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka.admin
import pytest
from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.links import open_link
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

BROWSER_NAMES = ["chromium", "chromium-browser", "google-chrome"]
MARKUP = [
    "<img src=x onerror=\"document.title='injected'\">",
    "</code></pre><script>document.title='injected'</script>",
    '{"note": "<b>bold</b>", "id": 12345678901234567890}',
]
FORK_COUNT = 30_000

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("console")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
    if path is None:
        pytest.skip(f"none of {BROWSER_NAMES} is on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def page(browser: Browser, cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Page]:
    """Fails the test on a script error, a policy violation or a request to another origin."""
    origin, problems = f"http://{cluster.nodes[1].http_address}", []
    context = browser.new_context(base_url=origin, ignore_https_errors=True)
    page = context.new_page()
    page.on("pageerror", problems.append)
    page.on("console", lambda m: "Failed to load resource" in m.text or problems.append(m.text))
    page.on("request", lambda r: "://127.0.0.1:" in r.url or problems.append(r.url))
    yield page
    if directory := os.environ.get("CONSOLE_SCREENSHOTS"):
        page.screenshot(path=Path(directory) / f"{request.node.name}.png")
    assert (page.title(), problems) == ("forklog", [])
    context.close()


def test_shows_markup_in_records_as_text(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    records = [{"key": t, "value": t, "headers": [{"key": t, "value": t}]} for t in MARKUP]
    api.append_records(topic, [*records, {"value": {"base64": "/wA8Yj4="}}])
    HttpClient(api.address, {"X-Client-Id": "<i>owner</i>"}).create_fork(fork, topic)
    api.append_records(fork, records)

    page.goto(f"/#/forks?name={fork}")
    expect(page.locator("aside")).to_contain_text("<i>owner</i>")
    expect(page.locator(".change code + code")).to_have_text(MARKUP)
    expect(page.locator("main :is(img, script, code b, .text i)")).to_have_count(0)

    page.get_by_role("link", name="Browse").click()
    expect(page.locator(".fork-point + .record")).to_contain_text(MARKUP[0])
    rows = page.locator(".record")
    for index in range(4):
        rows.nth(index).locator("summary").click()
    expect(rows.nth(0).locator("pre")).to_have_text([MARKUP[0]] * 4)
    expect(rows.nth(1).locator("pre")).to_have_text([MARKUP[1]] * 4)
    expect(rows.nth(2).locator("pre").last).to_contain_text('"id": 12345678901234567890')
    expect(rows.nth(3).locator("pre")).to_contain_text("ff 00 3c 62 3e")
    expect(page.locator("main :is(img, script, pre b, code b)")).to_have_count(0)
    policy = api.send_request("GET", "/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy


def test_page_link_does_not_show_a_newer_fork_of_the_name(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, [f"value-{index}" for index in range(160)])
    api.create_fork(fork, topic)
    page.goto(f"/#/records?name={fork}")
    expect(page.locator(".record").last).to_contain_text("value-159")
    api.send_request("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)
    page.get_by_role("link", name="Older").click()
    expect(page.get_by_role("alert")).to_contain_text("was dropped")
    expect(page.locator(".record")).to_have_count(0)


def test_pages_searches_and_follows_records(page: Page, api: HttpClient, topic: str) -> None:
    api.append_records(topic, [{"key": f"k{i % 2}", "value": f"value-{i}"} for i in range(160)])
    page.goto("/#/records")
    page.get_by_role("link", name=topic).click()
    rows = page.locator(".record")
    expect(rows.last).to_contain_text("value-159")
    page.get_by_role("link", name="Older").click()
    expect(rows.first).to_contain_text("value-60")
    page.get_by_role("link", name="Oldest").click()
    expect(rows.first).to_contain_text("value-0")
    page.get_by_role("link", name="Follow").click()
    expect(rows.first).to_contain_text("value-159")
    api.append_values(topic, ["arrived later"])
    expect(rows.first).to_contain_text("arrived later")

    page.get_by_label("Key").fill("k1")
    page.get_by_role("button", name="Show").click()
    page.get_by_role("button", name="Find more").click()
    expect(page.get_by_role("status")).to_contain_text(re.compile("80 records.*complete"))
    page.get_by_label("Since").fill("<noon>")
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_role("alert")).to_contain_text('"<noon>"')


def test_creates_promotes_and_drops_a_fork(
    page: Page, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    page.goto("/#/forks")
    page.get_by_role("button", name="New fork").click()
    dialog, details = page.get_by_role("dialog"), page.locator("aside")
    dialog.get_by_label("Name").fill(fork)
    dialog.get_by_label("Parent").fill("missing")
    dialog.get_by_role("button", name="Create").click()
    expect(dialog.get_by_role("alert")).to_contain_text("missing")
    dialog.get_by_label("Parent").fill(name)
    dialog.get_by_label("Mode").select_option("continuous")
    dialog.get_by_role("button", name="Create").click()
    expect(page.get_by_role("row").filter(has_text=fork)).to_contain_text("continuous")

    api.append_values(fork, ["reviewed"])
    page.get_by_role("button", name="Refresh").click()
    expect(details).to_contain_text("reviewed")
    details.get_by_role("button", name="Promote").click()
    expect(dialog).to_contain_text(f"Appends 1 record to {name}")
    dialog.get_by_role("button", name="Promote").click()
    expect(dialog).to_have_count(0)
    assert api.read_values(name) == ["reviewed"]
    expect(page.locator("main > div > .notice.good")).to_contain_text(name)

    details.get_by_role("button", name="Drop").click()
    dialog.get_by_role("button", name="Drop fork").click()
    expect(page.get_by_role("row").filter(has_text=fork)).to_have_count(0)
    assert api.send_request("GET", f"/v1/forks/{fork}").status == 404


def test_most_pinned_ranks_all_forks(
    page: Page, confluent: ConfluentClient, api: HttpClient
) -> None:
    for topic in ("a-small", "z-large"):
        confluent.create_topic(topic)
    api.create_fork("unpinned", "a-small")
    api.create_fork("parent", "z-large")
    api.append_values("z-large", ["x" * 100_000] * 5)
    api.create_fork("largest", "z-large")
    confluent.delete_topic("z-large")
    wait_until(lambda: api.fetch_json("GET", "/v1/forks/largest")["pinned_bytes"], "a pin")

    page.goto("/#/forks")
    page.get_by_label("Order").select_option("Most pinned")
    expect(page.locator(".rows .row").first).to_contain_text("largestof z-large")


@pytest.mark.parametrize(
    ("action", "confirmation"), [("Promote", "Promote"), ("Drop", "Drop fork")]
)
def test_dialog_does_not_act_on_a_recreated_fork(
    page: Page,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    action: str,
    confirmation: str,
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    api.append_values(fork, ["reviewed"])
    page.goto(f"/#/forks?name={fork}")
    dialog, details = page.get_by_role("dialog"), page.locator("aside")
    expect(details).to_contain_text("reviewed")
    details.get_by_role("button", name=action).click()
    button = dialog.get_by_role("button", name=confirmation)
    expect(button).to_be_enabled()

    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, name, reuse_name=True)
    api.append_values(fork, ["unreviewed"])
    button.click()
    expect(dialog.get_by_role("alert")).to_contain_text("the name now has the ID")
    assert (api.read_values(name), api.read_values(fork)) == ([], ["unreviewed"])


def open_fork(page: Page, fork: str, expected_text: str) -> tuple[Locator, Locator]:
    """Returns the dialog and the details."""
    page.goto(f"/#/forks?name={fork}")
    expect(page.locator("aside")).to_contain_text(expected_text)
    return page.get_by_role("dialog"), page.locator("aside")


def test_does_not_promote_a_record_that_the_changes_did_not_show(
    page: Page, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    api.append_values(fork, ["reviewed"])
    dialog, details = open_fork(page, fork, "reviewed")
    api.append_values(fork, ["second"])
    page.get_by_role("button", name="Refresh").click()
    expect(details).to_contain_text("second")
    api.append_values(fork, ["third"])
    details.get_by_role("button", name="Promote").click()
    expect(dialog).to_contain_text("has 3 own offsets, but the changes showed 2")
    expect(dialog.get_by_role("button", name="Promote")).to_be_disabled()
    expect(details).to_contain_text("third")


def test_dialog_stays_open_until_its_request_has_ended(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    dialog, details = open_fork(page, fork, "0 own offsets")
    details.get_by_role("button", name="Drop").click()
    routes: list[Route] = []
    page.route("**/v1/forks/*", lambda route: routes.append(route))
    dialog.get_by_role("button", name="Drop fork").click()
    expect(dialog.get_by_role("button", name="Cancel")).to_be_disabled()
    page.keyboard.press("Escape")
    expect(dialog).to_be_visible()
    wait_until(lambda: page.wait_for_timeout(10) or routes, "the request")[0].abort()
    expect(dialog.get_by_role("alert")).to_be_visible()


def test_dialog_can_be_cancelled_while_its_node_hangs(
    page: Page, cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    dialog, details = open_fork(page, fork, "0 own offsets")
    details.get_by_role("button", name="Drop").click()
    os.kill(cluster.nodes[1].pid, signal.SIGSTOP)
    try:
        dialog.get_by_role("button", name="Drop fork").click()
        expect(dialog.get_by_role("alert")).to_contain_text("can still take effect")
        dialog.get_by_role("button", name="Cancel").click()
        expect(dialog).to_have_count(0)
    finally:
        os.kill(cluster.nodes[1].pid, signal.SIGCONT)
    cluster.wait_until_healthy()


def test_marks_the_own_records_of_a_continuous_fork(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["parent-0"])
    api.create_fork(fork, topic, mode="continuous")
    for index, name in enumerate([fork, topic, fork, topic]):
        api.append_values(name, [f"value-{index}"])
    page.goto(f"/#/records?name={fork}")
    own_rows = page.locator(".record").filter(has=page.locator(".badge.fork"))
    expect(page.locator(".record")).to_have_count(5)
    expect(own_rows).to_have_text([re.compile("value-0"), re.compile("value-2")])
    page.get_by_role("link", name="Follow").click()
    api.append_values(fork, ["value-4"])
    expect(own_rows).to_have_text([re.compile(f"value-{index}") for index in (4, 2, 0)])
    response = api.send_request("GET", f"/v1/topics/{topic}/partitions/0/records?own_only=true")
    assert (response.status, b"needs a continuous fork" in response.body) == (400, True)


def test_long_names_and_keys_are_not_clipped_at_1280_pixels(
    page: Page, confluent: ConfluentClient, api: HttpClient
) -> None:
    topic, key = "long-names", "shipment/2027-01-09/" + "rotterdam-duisburg/" * 3
    confluent.create_topic(topic, 1, {"fork.promote.enable": "true"})
    names = [topic, *(f"reroute-around-rotterdam-strike-{depth}" for depth in range(1, 15))]
    for parent, child in itertools.pairwise(names):
        api.create_fork(child, parent)
    for name in names[:2]:
        api.append_records(name, [{"key": key}])
    page.set_viewport_size({"width": 1280, "height": 900})
    dialog, details = open_fork(page, names[1], "1 own offset")
    page.get_by_label("Filter").fill("reroute-around")
    expect(page.locator(".rows .row").last).to_contain_text(names[-1])
    details.get_by_role("button", name="Promote").click()
    expect(dialog).to_contain_text(key)
    list_clipped = """elements => elements
        .filter(element => element.scrollWidth > element.clientWidth)
        .map(element => element.textContent)"""
    texts = ".tree, .rows .row > :first-child .text, aside .text, dialog :is(.change, code)"
    assert page.locator(texts).evaluate_all(list_clipped) == []
    api.fetch_json("DELETE", f"/v1/forks/{names[1]}?recursive=true")


def test_creation_neither_adopts_an_existing_fork_nor_forks_a_newer_parent(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    dialog, details = open_fork(page, fork, "0 own offsets")

    def create_child(child_name: str) -> None:
        details.get_by_role("button", name="Fork", exact=True).click()
        dialog.get_by_label("Name").fill(child_name)
        dialog.get_by_role("button", name="Create").click()

    create_child(f"{fork}-child")
    expect(details).to_contain_text(f"{fork} (severed)")
    page.get_by_role("row").filter(has=page.get_by_title(fork, exact=True)).click()
    expect(details).to_contain_text(f"{topic} (severed)")
    create_child(f"{fork}-child")
    expect(dialog.get_by_role("alert")).to_contain_text("exists")
    dialog.get_by_role("button", name="Cancel").click()
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)
    create_child(f"{fork}-other")
    expect(dialog.get_by_role("alert")).to_contain_text("the name now has the ID")


def test_pages_of_large_records_leave_no_gap(page: Page, api: HttpClient, topic: str) -> None:
    for index in range(60):
        headers = [{"key": "padding", "value": "x" * 100_000}]
        api.append_records(topic, [{"value": f"value-{index}", "headers": headers}])
    page.goto(f"/#/records?name={topic}")
    expect(page.locator(".record")).to_contain_text([f"value-{index}" for index in range(10, 60)])
    expect(page.get_by_role("status")).to_contain_text("offsets 0 to 59")


def test_follow_marks_skipped_records_and_outlasts_a_failed_request(
    page: Page, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["first"])
    page.goto(f"/#/records?name={topic}&live=1")
    rows = page.locator(".record")
    expect(rows.first).to_contain_text("first")
    page.route("**/records?*", lambda route: route.abort())
    api.append_values(topic, ["second"])
    expect(page.get_by_role("alert")).to_be_visible()
    page.unroute("**/records?*")
    api.append_values(topic, [f"value-{index}" for index in range(500)])
    expect(rows.first).to_contain_text("value-499")
    expect(page.locator(".fork-point")).to_have_text(re.compile(r"^(399|400|401) offsets skipped$"))
    expect(page.get_by_role("alert")).to_have_count(0)


def test_follow_continues_after_retention_has_passed_it(
    page: Page, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["first"])
    page.goto(f"/#/records?name={topic}&live=1")
    expect(page.locator(".record").first).to_contain_text("first")
    page.route("**/records?*", lambda route: route.abort())
    expect(page.locator(".actions .dot.bad")).to_be_visible()
    api.append_values(topic, ["deleted"] * 3 + ["last"])
    confluent.delete_records(topic, 4)
    page.unroute("**/records?*")
    expect(page.locator(".record").first).to_contain_text("last")
    expect(page.locator(".fork-point")).to_have_text("3 offsets skipped")


def test_recovers_from_a_failed_start_and_closes_a_dialog_on_navigation(page: Page) -> None:
    page.route("**/principal?*", lambda route: route.abort())
    page.goto("/")
    expect(page.get_by_role("alert")).to_be_visible()
    page.unroute("**/principal?*")
    expect(page.locator(".tile").first).to_be_visible()
    page.get_by_role("link", name="Forks").click()
    page.get_by_role("button", name="New fork").click()
    page.go_back()
    expect(page.get_by_role("dialog")).to_have_count(0)


def test_lease_is_not_clipped_and_own_data_ranks_a_fork(
    page: Page, api: HttpClient, topic: str, fork: str
) -> None:
    for suffix in "ab":
        api.create_fork(f"{fork}-{suffix}", topic, lease_ms=14_400_000)
    api.append_values(f"{fork}-b", ["x" * 100_000])
    wait_until(lambda: api.fetch_json("GET", f"/v1/forks/{fork}-b")["exclusive_bytes"], "its size")
    page.goto("/#/forks")
    page.get_by_label("Filter").fill(fork)
    page.get_by_label("Order").select_option("Most freed by a drop")
    expect(page.locator(".rows .row").first).to_contain_text(f"{fork}-b")
    lease = page.locator(".rows .row > span:has(.meter)").first
    expect(lease).to_contain_text(re.compile(r"4 h \d\d min"))
    measure_spare_width = """cell => {
        const range = new Range();
        range.selectNodeContents(cell);
        return cell.clientWidth - range.getBoundingClientRect().width;
    }"""
    wait_until(lambda: lease.evaluate(measure_spare_width) > 0, "a lease that fits its cell")


def test_shows_and_finds_unusual_records_exactly(
    page: Page, cluster: Cluster, api: HttpClient, topic: str
) -> None:
    timestamp_ms = 2**53 + 1
    cluster.run_command("topic", "alter", topic, f"--config=message.timestamp.after.max.ms={2**53}")
    record = {"key": {"base64": "/wA="}, "value": "\x01\u202eab", "timestamp_ms": timestamp_ms}
    api.append_records(topic, [record])
    page.goto(f"/#/records?name={topic}")
    row = page.locator(".record")
    expect(row).to_contain_text(f"{timestamp_ms}binaryff 00\\u0001\\u202eab")
    row.locator("summary").click()
    expect(row.locator("pre").last).to_contain_text("01 e2 80 ae 61 62")
    page.get_by_label("Or its bytes").fill("ff 00")
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_role("status")).to_contain_text(re.compile("^1 record .*complete"))


def test_tree_names_the_parent_where_its_position_does_not(
    page: Page, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    names = [topic, *(f"{topic}-{depth}" for depth in range(1, 14))]
    for parent, child in itertools.pairwise(names):
        api.create_fork(child, parent, lease_ms=150 * 60_000)
    confluent.delete_topic(topic)
    confluent.create_topic(topic)
    open_fork(page, names[1], "2 h 30 min")
    page.get_by_label("Filter").fill(topic)
    rows = page.locator(".rows .row")
    expect(rows.nth(1)).to_contain_text("of a dropped or hidden topic")
    expect(rows.last).to_contain_text(f"{names[13]}of {names[12]}")


def test_promotion_lists_the_conflicts_of_each_partition(
    page: Page, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    for log_name, partition in itertools.product([name, fork], [0, 1]):
        records = [{"key": f"key-{partition}-{index}"} for index in range(10)]
        api.append_records(log_name, records, partition)
    dialog, details = open_fork(page, fork, "20 own offsets")
    expect(details).not_to_contain_text("\N{MINUS SIGN}")
    details.get_by_role("button", name="Promote").click()
    expect(dialog).to_contain_text(re.compile("key-0-.*partition 0.*key-1-.*partition 1.*12 more"))


def test_keeps_few_elements_for_many_forks(
    page: Page, cluster: Cluster, api: HttpClient, topic: str
) -> None:
    administrator = confluent_kafka.admin.AdminClient(
        {"bootstrap.servers": cluster.bootstrap_servers}
    )
    names = [f"bulk-{index:05}" for index in range(FORK_COUNT)]
    for start in range(0, FORK_COUNT, 5000):
        forks = [
            confluent_kafka.admin.NewTopic(n, config={"fork.parent": topic})
            for n in names[start : start + 5000]
        ]
        for future in administrator.create_topics(forks).values():
            future.result()
    api.create_fork("grandchild", api.create_fork("child", "bulk-29999")["name"])

    page.goto("/#/forks")
    expect(page.get_by_role("status")).to_have_text(re.compile(r"30,0\d\d forks$"))
    page.get_by_label("Filter").fill(topic)
    page.locator(".viewport").evaluate("element => element.scrollTop = element.scrollHeight")
    rows = page.locator(".rows .row")
    expect(rows.last).to_contain_text("grandchild")
    assert rows.count() < 100
    page.get_by_label("Filter").fill("grandchild")
    expect(rows).to_contain_text([topic, "bulk-29999", "child", "grandchild"])
    assert [row.get_attribute("aria-level") for row in rows.all()] == ["1", "2", "3", "4"]
    rows.nth(1).get_by_role("button", name="Collapse").click()
    expect(rows).to_have_count(2)

    # So many forks make the cluster reuse a measurement, which must not hide a fork's own bytes.
    api.append_values("grandchild", ["x" * 1000])
    description = api.fetch_json("GET", "/v1/forks/grandchild")
    assert description["exclusive_bytes"] == description["tail_bytes"] > 1000


def test_shows_latency_and_a_failed_node(
    page: Page, cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    confluent.produce_values(topic, {0: make_values("event", 10)})
    page.goto("/")
    expect(page.locator(".health")).to_have_text("healthy")
    expect(page.get_by_role("img", name="Production latency").locator(".line")).not_to_have_count(0)
    cluster.kill_nodes([3])
    expect(page.locator(".health")).to_have_text("degraded")
    expect(page.get_by_role("row").filter(has_text="Node 3")).to_contain_text("down")
    cluster.restart_nodes([3])
    page.reload()
    expect(page.locator(".health")).to_have_text("healthy")
    expect(page.locator("main")).to_contain_text("lack the traffic of nodes")


def test_shows_the_latency_of_http_appends(page: Page, tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        cluster.create_topic("events", 1)
        cluster.open_http(1).append_values("events", ["event"])
        page.goto(f"http://{cluster.get_node().http_address}/")
        expect(page.get_by_role("img", name="Production latency").locator(".line")).to_have_count(2)
        expect(page.locator("main")).not_to_contain_text("lack the traffic")


def test_health_is_unknown_while_its_own_node_hangs_or_is_dead(
    page: Page, cluster: Cluster
) -> None:
    page.goto("/")
    health, main = page.locator(".health"), page.locator("main")
    expect(main).to_contain_text("3 of 3 nodes up")
    os.kill(cluster.nodes[1].pid, signal.SIGSTOP)
    try:
        expect(health).to_have_text("unknown")
        expect(main).not_to_contain_text(re.compile("nodes up|In sync"))
    finally:
        os.kill(cluster.nodes[1].pid, signal.SIGCONT)
    expect(health).to_have_text("healthy")
    cluster.kill_nodes([1])
    expect(health).to_have_text("unknown")
    expect(page.get_by_role("alert")).to_contain_text(re.compile("Node 1 .* does not respond"))
    link = page.get_by_role("alert").get_by_role("link", name="Node 2")
    expect(link).to_have_attribute("href", f"http://{cluster.nodes[2].http_address}/")
    cluster.restart_nodes([1])
    expect(health).to_have_text("healthy")


def test_forks_are_unknown_without_a_controller(page: Page, cluster: Cluster) -> None:
    cluster.kill_nodes([2, 3])
    page.goto("/")
    expect(page.locator(".tile").filter(has_text="Live forks").locator("b")).to_have_text("Unknown")
    page.goto("/#/forks?name=any")
    expect(page.locator(".rows .empty")).to_have_text("The forks could not be listed.")
    cluster.restart_nodes([2, 3])


def test_signs_in_with_a_token(page: Page, tmp_path: Path) -> None:
    with run_cluster(tmp_path, is_secure=True) as cluster:
        for name in ("shipments", "payroll"):
            cluster.run_command("topic", "create", name)
        user = cluster.run_command("user", "create", "planner", "--role=agent", "--read=shipments")
        page.goto(f"https://{cluster.nodes[1].http_address}/#/records")
        page.get_by_label("Token").fill("planner:wrong")
        page.keyboard.press("Enter")
        expect(page.get_by_role("alert")).to_contain_text("wrong or was revoked")
        page.get_by_label("Token").fill(user["token"])
        page.keyboard.press("Enter")
        expect(page.locator("#principal")).to_contain_text("planner")
        expect(page.locator(".empty a")).to_have_text(["shipments"])
        assert user["token"] not in page.url + json.dumps(page.context.cookies())

        page.get_by_role("link", name="Overview").click()
        expect(page.locator(".health")).to_be_visible()
        cluster.run_command("user", "drop", "planner")
        expect(page.get_by_role("heading", name="Sign in")).to_be_visible()


def test_lists_replay_nodes(page: Page, tmp_path: Path) -> None:
    with run_cluster(tmp_path, replay_node_count=2) as cluster:
        page.goto(f"http://{cluster.get_node().http_address}/")
        rows = page.locator("section", has_text="Replay nodes").locator("tbody tr")
        expect(rows).to_contain_text(["Node 4", "Node 5"])
        expect(rows.last).not_to_contain_text("Unknown")
        cluster.kill_nodes([5])
        expect(rows.last).to_contain_text("down")
        expect(page.locator(".notice")).to_contain_text("replay node 5 is down")
        expect(page.locator("main")).to_contain_text("4 of 5 nodes up")


def test_shows_linked_topics_and_why_they_stop(
    page: Page, cluster: Cluster, tmp_path: Path, name: str
) -> None:
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as source,
        open_link(source, cluster, name) as link,
    ):
        source.create_topic(name, 1)
        link.create()
        page.goto("/")
        card = page.locator("section", has_text="Linked topics")
        expect(card.locator(".badge")).to_have_text("not started")
        link.start_process()
        expect(card.locator(".badge")).to_have_text("following")
        ConfluentClient(source.bootstrap_servers).delete_topic(name)
        source.create_topic(name, 1)
        expect(card).to_contain_text("Partition 0: the source's topic has another ID")
        ConfluentClient(cluster.bootstrap_servers).delete_topic(name)
        expect(card).to_have_count(0)


def test_pages_count_records_and_note_an_open_transaction(
    page: Page, cluster: Cluster, api: HttpClient, topic: str
) -> None:
    producer = start_producer(cluster, topic)
    for first_index in (0, 40):
        api.append_values(topic, [f"value-{first_index + index}" for index in range(40)])
        write_value(producer, topic, b"aborted")
        for _ in range(120):
            producer.produce(topic, b"aborted", partition=0)
        assert producer.flush(TIMEOUT_S) == 0
        producer.abort_transaction(TIMEOUT_S)
    rows = page.locator(".record")
    page.goto(f"/#/records?name={topic}")
    expect(rows).to_contain_text([f"value-{index}" for index in range(30, 80)])
    page.get_by_role("link", name="Older").click()
    expect(rows).to_have_count(30)
    expect(rows.last).to_contain_text("value-29")

    write_value(producer, topic, b"open")
    api.append_records(topic, [{"key": "k", "value": "behind"}])
    page.get_by_role("link", name="Follow").click()
    expect(rows.first).to_contain_text("value-79")
    notice = page.locator(".notice.warning")
    expect(notice).to_contain_text("from offset 324 wait for an open transaction")
    page.goto(f"/#/records?name={topic}&key=k")
    expect(rows).to_contain_text(["behind"])
    producer.abort_transaction(TIMEOUT_S)


def test_since_accepts_the_time_column(page: Page, api: HttpClient, topic: str) -> None:
    api.append_records(topic, [{"value": f"value-{i}", "timestamp_ms": 10**12 + i} for i in (0, 1)])
    page.goto(f"/#/records?name={topic}")
    page.get_by_label("Since").fill(page.locator(".record:last-child span").nth(2).inner_text())
    page.get_by_role("button", name="Show").click()
    expect(page.get_by_role("status")).to_contain_text(re.compile("^1 record .*complete"))
    expect(page.locator(".record")).to_contain_text(["value-1"])


def test_follow_ends_with_its_fork(page: Page, api: HttpClient, topic: str, fork: str) -> None:
    api.create_fork(fork, topic)
    page.goto(f"/#/records?name={fork}&live=1")
    expect(page.locator(".actions .dot.good")).to_be_visible()
    api.send_request("DELETE", f"/v1/forks/{fork}")
    expect(page.locator(".title .actions")).to_contain_text("Follow has ended")
    expect(page.locator(".actions .dot.good")).to_have_count(0)


def test_fork_details_name_edits_the_branch_and_a_missing_config(
    page: Page, api: HttpClient, topic: str, fork: str, name: str
) -> None:
    api.append_values(topic, ["first", "second"])
    api.create_fork(fork, topic, edits=[{"partition": 0, "offset": 0, "operation": "omit"}])
    page.goto(f"/#/forks?name={fork}")
    expect(page.locator("aside")).to_contain_text("has edits")

    body = {"name": f"{name}-branch", "topics": [topic], "password": "0123456789abcdef" * 2}
    api.fetch_json("POST", "/v1/branches", body)
    page.goto(f"/#/forks?name={name}-branch:{topic}")
    page.get_by_role("button", name="Drop", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text(f"The branch {name}-branch loses")

    api.create_fork(f"{fork}-plain", topic)
    page.goto(f"/#/forks?name={fork}-plain")
    page.get_by_role("button", name="Promote").click()
    expect(page.get_by_role("dialog")).to_contain_text(re.compile("fork.promote.enable.*config"))
    expect(page.get_by_role("dialog")).not_to_contain_text("Drop unused forks")


def test_lease_follows_the_clock_of_the_node(page: Page, api: HttpClient, topic: str) -> None:
    api.create_fork(f"0-{topic}", topic, configs={"fork.lease.ms": "3600000"})
    page.clock.set_system_time(time.time() + 7200)
    page.goto("/#/forks")
    page.get_by_label("Filter").fill(f"0-{topic}")
    expect(page.locator(".rows .row").last).to_contain_text(re.compile(r"1 h|5\d min"))


def test_records_and_forks_name_a_paused_node_and_recover(
    page: Page, cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["first"])
    api.create_fork(fork, topic)
    page.clock.install()
    for view, selector in [(f"records?name={topic}", ".record"), ("forks", ".rows .row")]:
        page.goto("/#/overview")
        expect(page.locator(".health")).to_have_text("healthy")
        os.kill(cluster.nodes[1].pid, signal.SIGSTOP)
        try:
            with page.expect_request(re.compile("/v1/(topics/|forks)")):
                page.evaluate("(view) => (location.hash = `#/${view}`)", view)
            page.clock.fast_forward(13_000)
            expect(page.get_by_role("alert")).to_contain_text(re.compile("Node 1 .* not respond"))
        finally:
            os.kill(cluster.nodes[1].pid, signal.SIGCONT)
        expect(page.locator(selector).first).to_be_visible()
        expect(page.get_by_role("alert")).to_have_count(0)


def test_promotion_counts_no_aborted_record(
    page: Page, cluster: Cluster, api: HttpClient, name: str, fork: str
) -> None:
    cluster.create_topic(name, 1, "fork.promote.enable=true")
    api.create_fork(fork, name)
    producer = start_producer(cluster, name)
    write_value(producer, fork, b"aborted")
    producer.abort_transaction(TIMEOUT_S)
    for count, message in [("0 records", "0 own records"), ("1 record", "1 own records")]:
        page.goto("/")
        page.goto(f"/#/forks?name={fork}")
        page.get_by_role("button", name="Promote").click()
        dialog = page.get_by_role("dialog")
        expect(dialog).to_contain_text(f"Appends {count} to")
        dialog.get_by_role("button", name="Promote").click()
        # The dialog has the same notice until its `close` event removes it.
        expect(page.locator("main > div > .notice.good")).to_contain_text(message)
        api.append_values(fork, ["plain"])


def test_older_shows_the_previous_records_of_a_compacted_topic(
    page: Page, cluster: Cluster, api: HttpClient, name: str
) -> None:
    cluster.create_topic(name, 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
    for index in range(80):
        api.append_records(name, [{"key": str(index), "value": f"value-{index}"}] * 100)
    wait_until(lambda: len(api.read_values(name)) == 80, "compaction", interval_s=0.3)
    rows = page.locator(".record")
    page.goto(f"/#/records?name={name}")
    expect(rows).to_contain_text([f"value-{index}" for index in range(30, 80)])
    page.get_by_role("link", name="Older").click()
    expect(rows).to_have_count(30)
    expect(rows.last).to_contain_text("value-29")


def test_held_by_forks_counts_unsealed_tails(page: Page, tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["segment_size_kb=65536"], node_count=1) as cluster:
        api = cluster.open_http(1)
        cluster.create_topic("orders", 1)
        api.create_fork("draft", "orders")
        api.append_values("draft", [os.urandom(10_000).hex() for _ in range(10)])
        page.goto(f"http://{api.address}/")
        size = page.locator(".tile", has_text="Held by forks").locator("b")
        expect(size).to_have_text(re.compile(r"^20\d(\.\d+)? [kK]B$"))
