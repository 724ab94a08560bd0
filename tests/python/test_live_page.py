"""The live page in headless Chromium."""

import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

MARKUP_NAME = "<img src=x onerror=alert(1)>&amp;"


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
    """A stopped process with a delegation of the file "paused"."""
    program = (
        f"import rangefs; client = rangefs.Client('{server.address}', name='desktop-7');"
        "file = client.open('paused', 'x+'); print(flush=True); input()"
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


def test_page_follows_a_handoff(server, client, other_client, paused_holder, browser):
    held = client.open(MARKUP_NAME, "x+").lock()
    wait_until(lambda: "Delegations\n2" in get_text(browser, "#tiles"))
    assert get_text(browser, "#state") == "serving"

    with ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(other_client.open(MARKUP_NAME).lock)
            executor.submit(other_client.open, "paused")
            wait_until(lambda: f"/{MARKUP_NAME}\t1\t" in get_text(browser, "#hottest-files"))
            wait_until(lambda: "desktop-7" in get_text(browser, "#slowest-holders"))
            assert "desktop-7" in get_text(browser, "#slowest-holders tr:nth-child(2)")
            wait_until(lambda: "recalls in progress: 1" in get_text(browser, "#handoff-chart"))
        finally:
            paused_holder.send_signal(signal.SIGCONT)
            held.release()
    wait_until(lambda: "Files handed over\n2" in get_text(browser, "#tiles"))
    assert browser.execute_script("return document.querySelectorAll('img, form').length") == 0
    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def test_page_marks_its_figures_when_the_server_stops(server, browser):
    wait_until(lambda: get_text(browser, "#state") == "serving")
    server.kill()
    wait_until(lambda: get_text(browser, "#state") == "unreachable")
    assert "out of date" in get_text(browser, "#alerts")
