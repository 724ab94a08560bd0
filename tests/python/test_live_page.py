"""The live page in headless Chromium."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

MARKUP_NAME = "<img src=x onerror=alert(1)>&amp;"
LONG_NAME = "Noviq_Holdings_International_consolidated_general_ledger_2027_Q1_v2.dat"


@pytest.fixture
def browser(server):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in (
        "headless disable-gpu disable-quic no-first-run disable-background-networking "
        "disable-component-update disable-sync disable-dev-shm-usage no-proxy-server"
    ).split():
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        driver.get(server.monitor_url)
        yield driver


@pytest.fixture
def paused_holder(server):
    """A stopped process with a delegation of the file LONG_NAME."""
    program = (
        f"import rangefs; client = rangefs.Client('{server.address}', name='desktop-7');"
        f"file = client.open('{LONG_NAME}', 'x+'); print(flush=True); input()"
    )
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", program], stdin=pipe, stdout=pipe) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        yield process
        process.kill()


def get_text(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0]).innerText", selector)


@pytest.fixture
def blocked_clerk(client, other_client, paused_holder):
    """`other_client` waits for the stopped holder, and for a lock of `client`."""
    held = client.open(MARKUP_NAME, "x+").lock()
    with ThreadPoolExecutor(2) as executor:
        executor.submit(other_client.open(LONG_NAME).lock)
        executor.submit(other_client.open(MARKUP_NAME).lock)
        yield
        paused_holder.send_signal(signal.SIGCONT)
        held.release()


def count_rows(browser, selector):
    return len(browser.find_elements("css selector", f"{selector} tr:has(td)"))


def test_page_names_holders_and_waiters(browser, blocked_clerk):
    wait_until(lambda: get_text(browser, "#state") == "serving, with a warning")
    assert "rangefs admin waits" in get_text(browser, "#alerts")
    wait_until(lambda: count_rows(browser, "#current-waits") == 2)
    assert f"/{MARKUP_NAME}" in get_text(browser, "#current-waits")
    assert re.search(r"rangefs admin revoke \w+", get_text(browser, "#current-waits"))

    browser.find_element("id", "search").send_keys("DESKTOP-7")
    wait_until(lambda: count_rows(browser, "#current-waits") == 1)
    row = get_text(browser, "#current-waits tr:has(td)")
    assert f"second pid {os.getpid()}" in row
    assert re.search(rf"/{LONG_NAME}.*desktop-7 pid \d+ on .*kill -CONT \d+", row, re.S)
    assert "rangefs admin revoke" not in row
    assert browser.execute_script("return document.querySelectorAll('img, form').length") == 0
    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def test_page_shows_an_offset_that_a_double_would_round(client, other_client, browser):
    offset = 2**62 + 1
    held = client.open("ledger", "x+").lock(offset, 1)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(other_client.open("ledger").lock, offset, 1)
        try:
            wait_until(lambda: "waits for a lock" in get_text(browser, "#current-waits"))
            assert f"at {offset};" in get_text(browser, "#current-waits")
        finally:
            held.release()


def test_refresh_keeps_a_selection(browser, blocked_clerk):
    wait_until(lambda: count_rows(browser, "#current-waits") == 2)
    selected = browser.execute_script(
        "getSelection().selectAllChildren(document.querySelector('#current-waits code'));"
        "return getSelection().toString()"
    )
    wait_until(lambda: browser.find_elements("css selector", "#current-waits.frozen"))
    assert browser.execute_script("return getSelection().toString()") == selected != ""
    notice_style = "getComputedStyle(document.querySelector('.frozen'), '::after')"
    assert browser.execute_script(f"return {notice_style}.position") == "fixed"


def test_summary_finds_the_close_among_other_handoffs_and_ends_now(browser):
    text = browser.execute_script(
        "const intervals = arguments[0].map((count, index) => ({handoff_waits: count,"
        "  time: new Date(2027, 0, 29, 9, index).toISOString(), max_handoff_wait_seconds: 2}));"
        "return summarizeHandoffs({intervals, endTime: +new Date(2027, 0, 29, 9, 4, 10)}, 60)",
        [3, 0, 2, 900, 400],
    )
    assert "1,305, with a peak of 1,300 from 09:03:00 to 09:04:10." in text


def test_long_names_push_nothing_out_of_view(browser, blocked_clerk):
    wait_until(lambda: count_rows(browser, "#hottest-files") == 2)
    for width in (1280, 800, 390):
        browser.execute_cdp_cmd(
            "Emulation.setDeviceMetricsOverride",
            {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False},
        )
        hidden_texts = browser.execute_script(
            "return [...document.querySelectorAll('td, th, dd, li')].filter((cell) =>"
            "cell.getBoundingClientRect().right > arguments[0] ||"
            "cell.scrollWidth > cell.clientWidth + 1).map((cell) => cell.innerText)",
            width,
        )
        assert hidden_texts == [], width


def test_list_says_that_it_is_cut(client, other_client, browser):
    files = [user.open(f"{index}", "c+") for index in range(12) for user in (client, other_client)]
    for file in files:
        file.lock().release()
    wait_until(lambda: "Showing 10 of 12" in get_text(browser, "#hottest-files"))


def test_figures_agree_with_the_load_generator_and_survive_a_reload(server, browser):
    overrides = "files.data_kib=8 close.batch_interface=library duration_seconds=10"
    overrides += " close.start_seconds=1 close.duration_seconds=2 desktops.pause_seconds=2"
    output = run_program(
        BUILD_DIRECTORY / "rangefs-load",
        *("run", SOURCE_DIRECTORY / "workloads/close.toml", "--server", server.address),
        *("--scale", "0.01", "--quiet", "--json"),
        *(word for override in overrides.split() for word in ("--set", override)),
    )
    summary = json.loads(output)
    browser.refresh()
    # After the timed work, the generator's audit recalls every delegation. The bounds are equal
    # unless a file is delegated again only after the generator has counted.
    counters = summary["counters"]
    recall_count = server.run_admin("status")["totals"]["recalls_completed"]
    audit_recall_count = recall_count - counters["recalls"]
    assert counters["delegated_at_end"] <= audit_recall_count <= counters["delegated_at_start"]
    wait_until(lambda: f"Recalls answered\n{recall_count:,}\n" in get_text(browser, "#tiles"))
    handoff_count = server.run_admin("status")["waits"][1]["count"]
    wait_until(lambda: f"waits: {handoff_count:,}," in get_text(browser, "#timeline-summary"))
    longest_seconds = re.fullmatch(
        r"Handoff waits: [\d,]+, with a peak of [\d,]+ from [\d:]{8} to [\d:]{8}\. "
        r"The longest took ([\d.]+) s\.",
        get_text(browser, "#timeline-summary"),
    )[1]
    # The generator counts the first request on each file, and the server also those behind it.
    assert recall_count <= handoff_count <= 1.1 * recall_count
    # The generator's wait starts earlier and ends later.
    longest_ms = max(waits["max_ms"] for waits in summary["handoff"]["waits"].values())
    assert 1 < float(longest_seconds) <= longest_ms / 1000 + 0.05
    # Each bound is at most 2.5 times its quantile. The audit's waits are half of the server's.
    waits = server.run_admin("status")["waits"][1]
    responsive_seconds = summary["handoff"]["waits"]["responsive"]["max_ms"] / 1000
    assert waits["p50_at_most_seconds"] <= 2.5 * responsive_seconds
    assert 1 < waits["p99_at_most_seconds"] <= waits["max_seconds"] <= longest_ms / 1000
    assert f"{waits['p99_at_most_seconds']:.1f} s" in get_text(browser, "#waits")
    assert "have disconnected" in get_text(browser, "#slowest-holders")


def test_page_marks_its_figures_when_the_server_stops(server, browser):
    wait_until(lambda: get_text(browser, "#state") == "serving")
    server.kill()
    wait_until(lambda: get_text(browser, "#state") == "unreachable")
    assert "out of date" in get_text(browser, "#alerts")
