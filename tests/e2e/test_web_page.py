"""The web page, against a real drain."""

from browser import open_page
from domains import NOVA, Fleet
from harness import needs_root, scenario, vms, wait_for

ALTER_THE_STATUS = """
    const fetchAsItIs = window.fetch;
    window.fetch = async (path, options) => {
      const reply = await fetchAsItIs(path, options);
      if (path !== '/v1/status' || !reply.ok) return reply;
      const status = await reply.json();
      for (const rack of status.racks) rack.name += 'x';
      for (const host of status.hosts) host.rack += 'x';
      status.hosts[0].unmanaged_guests = ['stray'];
      status.unreadable_records = ['/gangway/guests/web'];
      status.broken_promise = {};
      return Response.json(status);
    };"""


def test_the_page_follows_a_drain(lab):
    lab.up(scenario(vms(count=4, zero=0.1, compress=1.0, dirty="0kB/s")))
    with open_page(lab) as page:

        def read(selector, expression="e.textContent"):
            script = f"return [...document.querySelectorAll(arguments[0])].map(e => {expression})"
            return page.execute_script(script, selector)

        wait_for(lambda: read("#title") == ["No drain yet"])
        assert read(".rack .quiet") == ["4 guests", "empty"]
        assert len(read(".host")) == 5

        drain = lab.start_drain("r01", "--cap", "2Mbps")
        wait_for(lambda: "moving" in read("#moves td") and read("#uplinks polyline.leaving"))
        assert read("#title") == ["Draining r01"] and read(".rack.leaving b") == ["r01"]
        lab.gangway("drains", "set-cap", "80Mbps")
        assert drain.wait(300) == 0

        wait_for(lambda: read("#verdict") == ["Safe to switch off"])
        wait_for(lambda: read(".rack .quiet") == ["cordoned", "4 guests"])
        # The page asks for the status apart from the drain, so that may be from before the commits.
        wait_for(lambda: read(".rack.leaving .host i", "e.style.transform") == ["scaleY(0)"] * 2)
        assert read("#moves td").count("committed") == 4
        assert sum(int(title.split()[0]) for title in read("#pauses rect title")) == 4
        assert read("#savings b")[0] == "33.6 MB"
        page.find_element("id", "filter").send_keys("web-0003 committed")
        assert read("#moves td:first-child") == ["web-0003"]
        lab.gangway("uncordon", "r01")
        wait_for(lambda: read("#verdict")[0].startswith("Not safe to switch off"))

        # From now on the page is told that the racks have other names, and of all kinds of trouble.
        page.execute_script(ALTER_THE_STATUS)
        wait_for(lambda: read(".rack b") == ["r01x", "r02x"])
        assert read("#health .bad")[:3] == [
            "BROKEN PROMISE: see gangway status",
            "1 unreadable records",
            "1 unmanaged guests",
        ]
        # Chromium logs script errors, failed requests, and whatever the page's policy blocks.
        assert page.get_log("browser") == []


def test_the_page_shows_a_staging(lab):
    lab.up(scenario(vms(count=2)))
    lab.stage("r01")
    with open_page(lab) as page:
        text = lambda name: page.find_element("id", name).get_attribute("textContent")
        wait_for(lambda: text("title") == "Staging of r01")
        assert text("verdict").startswith("No guest has moved") and "2 of 2" in text("figures")
        lab.gangway("cordon", "r02")
        wait_for(lambda: "0/2 staged" in page.page_source)
        lab.gangway("drains", "cancel")
        wait_for(lambda: text("verdict") == "Erased: cancelled")


def test_an_open_staging_does_not_hide_the_end_of_a_drain(lab):
    lab.up(scenario(vms(count=2)))
    lab.stage("r01")
    lab.gangway("drain", "r01-h01", "--to", "r02", "--max-pause", "60s")
    with open_page(lab) as page:
        wait_for(lambda: "Safe to switch off" in page.find_element("id", "verdict").text)


@needs_root
def test_the_page_shows_a_roll_the_guests_that_stayed_and_the_events(lab):
    fleet = Fleet(lab)
    fleet.start("r01-h01", "managed", more=NOVA)
    fleet.wait_until_listed({"managed": "r01-h01"})
    lab.gangway("roll", "r01", "r02", "--run", "true", "--reason", "<b>CHG-7</b>", status=3)
    with open_page(lab) as page:
        text = lambda name: page.find_element("id", name).text
        wait_for(lambda: text("roll-state").startswith("Stopped at r01"))
        assert text("roll-racks").split("\n") == ["r01: draining", "r02: waiting"]
        assert text("stayed").startswith("managed r01-h01 stayed") and "Nova" in text("stayed")
        assert "<b>CHG-7</b>" in text("events") and "stopped" in text("events")
        assert page.get_log("browser") == []
