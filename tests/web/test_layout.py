"""The page at full size, on a made-up status."""

import random
import re

import pytest
from local_pod import eventually
from made_up_pod import MadeUpPod


def open_page(page, servers=48, racks=6):
    pod = MadeUpPod(servers, racks)
    page.open(pod.address, "token")
    eventually(lambda: len(page.texts(".server")) == servers, "every server shows")
    return pod


@pytest.mark.parametrize("servers, racks", [(48, 6), (1000, 25)])
def test_a_mass_fault_is_legible_on_one_screen(page, servers, racks):
    pod = open_page(page, servers, racks)
    pod.dead = set(random.Random(1).sample(pod.servers, servers // 2)) | set(pod.cell_of(8))
    eventually(lambda: page.servers_with(".process.down") == sorted(pod.dead), "the dead show")
    assert page.servers_with(".rescues")

    for box in page.each(".server span, .panel:not(form)", "e.getBoundingClientRect().toJSON()"):
        assert box["right"] <= 1440 and box["bottom"] <= 900
        assert box["width"] >= 12 and box["height"] >= 5
    assert not any(page.each(".server .process", "e.scrollWidth > e.clientWidth"))


def test_a_chosen_server_is_described(page):
    open_page(page, 1000, 25)
    page.element("#server-16").click()
    assert page.text("#server") == (
        "Server 16, in rack 16 and cell 2, is the primary of 250 shards. "
        "Its process is up, leads groups 16–23. "
        "Its memory has 7 of 8 accessors, servers 17–23."
    )
    assert len(page.texts(".server:not(.unrelated)")) == 8


def test_servers_may_join(page):
    pod = open_page(page)
    pod.servers = range(56)
    eventually(lambda: len(page.texts(".server")) == 56, "the new servers show")


def test_history_can_be_paged_back(page):
    open_page(page)
    eventually(lambda: page.texts("#shard-axis span") == ["epoch 851", "epoch 1,000"], "it shows")
    page.element("#older").click()
    older = ["Epochs 701 to 799: server 7", "Epochs 800 to 850: server 8"]
    eventually(lambda: page.each("#tenures li", "e.title") == older, "older epochs show")


def test_text_from_the_pod_is_never_markup(page):
    pod = open_page(page)
    pod.trouble = "<img id=injected>"
    eventually(lambda: pod.trouble in page.text("#troubles"), "the trouble shows")
    assert not page.texts("#injected")


def test_a_long_list_of_servers_does_not_end_in_what_looks_like_an_id(page):
    pod = open_page(page)
    pod.dead = set(range(2, 20, 2))
    expected = "9 processes down (servers 2, 4, 6 and 6 other servers)"
    eventually(lambda: expected in page.text("#timeline"), "the timeline has them")


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_the_text_on_every_tile_has_the_contrast_that_wcag_asks(page, scheme):
    def luminance(colour):
        shares = [int(part) / 255 for part in re.findall(r"\d+", colour)[:3]]
        linear = [s / 12.92 if s <= 0.04045 else ((s + 0.055) / 1.055) ** 2.4 for s in shares]
        return sum(weight * s for weight, s in zip((0.2126, 0.7152, 0.0722), linear)) + 0.05

    feature = {"name": "prefers-color-scheme", "value": scheme}
    page.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [feature]})
    pod = open_page(page)
    pod.dead = set(pod.cell_of(8))
    eventually(lambda: page.servers_with(".rescues"), "a rescuer shows")
    colours = "[getComputedStyle(e).color, getComputedStyle(e).backgroundColor]"
    for pair in page.each(".server .process, .server .memory", colours):
        darker, lighter = sorted(map(luminance, pair))
        assert lighter / darker >= 4.5, pair
