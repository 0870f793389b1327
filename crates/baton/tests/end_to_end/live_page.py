"""Uses the live page as a person would. `live_page.rs` starts the fleet and runs this."""

import json
import os
import re
import signal
import sys

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, SCREENSHOTS = sys.argv[1:]
ABOVE_ZERO = re.compile(r"^[1-9]")
MARKUP = "<img src=x onerror=alert(1)><b id=injected>"


def press(page, name):
    page.get_by_role("button", name=name).click()


def a_stream_can_be_stopped(page):
    press(page, "Send")
    expect(page.locator("#answer")).to_have_text(re.compile(r"^([a-z]{6} ){60}"))
    expect(page.locator("#summary")).to_contain_text(" 1 streams")
    expect(page.locator("#prefill .name")).to_have_text(["prefill-0"])
    expect(page.locator("#decode .name")).to_have_text([f"decode-{n}" for n in range(4)])
    page.locator("#stop").click()
    expect(page.locator("#ending")).to_contain_text("cancelled")
    expect(page.locator("#send")).to_be_enabled()
    expect(page.locator("#summary")).to_contain_text(" 0 streams")


def held_writes_are_refused_or_waited_for(page):
    press(page, "Add load")
    expect(page.locator("#goodput b")).to_have_text(ABOVE_ZERO)
    expect(page.locator("#first-token b")).to_have_text(ABOVE_ZERO)
    expect(page.locator("#refused")).to_contain_text(" 0 seals broken")

    expect(page.locator("#summary")).to_contain_text(re.compile(r" [1-9]\d?% cache hits"))
    press(page, "Hold writes in mid-copy")
    expect(page.locator("#quarantined b")).to_have_text(ABOVE_ZERO)
    expect(page.locator("#held")).to_contain_text("the NIC's word")
    expect(page.locator("#errors b")).to_have_text(ABOVE_ZERO)
    expect(page.locator("#verdict.bad")).to_contain_text("refused or fail")
    page.screenshot(path=f"{SCREENSHOTS}/live-quarantine.png")
    expect(page.locator("#quarantined b")).to_have_text("0")
    expect(page.locator("#held")).to_contain_text("None are")

    expect(page.locator("#verdict")).to_have_text("All is well")
    refused = page.locator("#refused small").text_content()
    press(page, "Hold writes on the wire")
    expect(page.locator("#verdict.bad")).to_contain_text("transfers between workers are stalled")
    expect(page.locator("#decode")).to_contain_text("short of transfers")
    expect(page.locator("#events")).to_contain_text(re.compile("tried again: [1-9]"))
    expect(page.locator("#errors small")).to_have_text(re.compile(r"[1-9]\d* (busy|unavailable)"))
    page.screenshot(path=f"{SCREENSHOTS}/live-stall.png")
    expect(page.locator("#refused small")).not_to_have_text(refused)
    press(page, "Stop load")
    expect(page.locator("#summary")).to_contain_text(" 0 streams")
    expect(page.locator("#quarantined b")).to_have_text("0")
    expect(page.locator("#refused")).to_contain_text(" 0 seals broken")
    expect(page.locator("#verdict")).to_have_text("All is well")
    page.screenshot(path=f"{SCREENSHOTS}/live-drained.png")


def a_killed_node_comes_back_empty(page):
    press(page, "prefill-0")
    expect(page.locator("#detail")).to_contain_text(re.compile(r" [1-9][\d,]* cached"))
    press(page, "Kill prefill-0")
    expect(page.locator("#detail")).to_contain_text(re.compile("is ready.* 0 cached"))
    expect(page.locator("#events")).to_contain_text("prefill-0 ended, and has restarted")
    page.screenshot(path=f"{SCREENSHOTS}/live-kill.png")


def another_worker_takes_over_from_a_frozen_one(page):
    fleet = page.evaluate("fetch('fleet').then(response => response.json())")
    pid = next(node["pid"] for node in fleet["nodes"] if node["name"] == "prefill-0")
    os.kill(pid, signal.SIGSTOP)
    expect(page.locator("#verdict.bad")).to_contain_text("prefill-0 is down")
    # Several may take over: if prompts have queued, streams are packed onto fewer workers.
    prefilling = page.locator("#prefill .ready .name")
    expect(prefilling.first).to_have_text(re.compile("decode-"))
    expect(prefilling.filter(has_not_text="decode-")).to_have_count(0)
    expect(page.locator("#events")).to_contain_text(re.compile(r"decode-\d changed role, to prefill"))
    page.screenshot(path=f"{SCREENSHOTS}/live-roles.png")
    os.kill(pid, signal.SIGCONT)
    expect(page.locator("#verdict")).to_have_text("All is well")


def a_frozen_table_is_trouble(page):
    fleet = page.evaluate("fetch('fleet').then(response => response.json())")
    pids = [node["pid"] for node in fleet["nodes"] if node["name"] in ("ids-0", "ids-1")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    expect(page.locator("#verdict.bad")).to_contain_text("the ID table has no leader")
    expect(page.locator("#ids .down .name")).to_have_text(["ids-0", "ids-1"])
    page.screenshot(path=f"{SCREENSHOTS}/live-table.png")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    expect(page.locator("#verdict")).to_have_text("All is well")


def markup_stays_text(page):
    """No real gateway would send this, so the browser is given it in the gateway's name."""
    events = [{"choices": [{"delta": {"content": MARKUP}}]}, {"error": {"message": MARKUP}}]
    body = "".join(f"data: {json.dumps(event)}\n\n" for event in events)
    page.route("**/v1/**", lambda route: route.fulfill(headers={"X-Request-Id": MARKUP}, body=body))
    press(page, "Send")
    expect(page.locator("#answer")).to_have_text(MARKUP)
    expect(page.locator("#ending")).to_have_text(f"{MARKUP} · {MARKUP}")
    expect(page.locator("img, #injected")).to_have_count(0)


def hundreds_of_nodes_fit_on_one_screen(page):
    """Copies of the real nodes, because a laptop cannot run so many."""
    fleet = page.evaluate("fetch('fleet').then(response => response.json())")
    nodes, replicas = fleet["nodes"][:6], fleet["nodes"][6:]
    copies = [{**it, "name": f"{it['name']}-{copy}"} for it in nodes for copy in range(75)]
    fleet["nodes"] = copies + replicas
    fleet["nodes"][200].update(health="down", reason="connection refused", pages={})
    page.route("**/fleet", lambda route: route.fulfill(json=fleet))
    page.reload()
    expect(page.locator("#summary")).to_contain_text("452 of 453 nodes ready")
    expect(page.locator(".node").last).to_be_in_viewport()
    page.screenshot(path=f"{SCREENSHOTS}/live-crowd.png")


def a_hidden_tab_asks_for_nothing(page):
    page.add_init_script("Object.defineProperty(document, 'hidden', { value: true })")
    page.reload()
    page.wait_for_timeout(1500)
    expect(page.locator("#summary")).to_have_text("Looking for the fleet…")


with sync_playwright() as playwright:
    expect.set_options(timeout=60_000)
    browser = playwright.chromium.launch(executable_path=CHROMIUM, args=["--no-proxy-server"])
    page = browser.new_page(viewport={"width": 1280, "height": 960})
    complaints = []
    page.on("pageerror", complaints.append)
    page.on("console", complaints.append)
    page.on("request", lambda it: it.url.startswith(URL) or complaints.append(it.url))
    page.goto(URL)
    expect(page.locator("#summary")).to_contain_text("9 of 9 nodes ready")
    expect(page.locator("#table")).to_contain_text("3 replicas, led by replica")

    a_stream_can_be_stopped(page)
    held_writes_are_refused_or_waited_for(page)
    a_killed_node_comes_back_empty(page)
    another_worker_takes_over_from_a_frozen_one(page)
    a_frozen_table_is_trouble(page)
    markup_stays_text(page)
    hundreds_of_nodes_fit_on_one_screen(page)
    a_hidden_tab_asks_for_nothing(page)
    assert not complaints, [str(complaint) for complaint in complaints]
