"""Headless Chromium on the coordinator's web page."""

import contextlib
import select
import shutil
import socket
import threading

from gangway_lab import relay
from https import coordinator_address, issue, tls_context
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


def _tunnel(listener, address, context):
    """Chromium takes client certificates only from the desktop's store, so this shows it instead."""

    def carry(outer):
        host, port = address.split(":")
        with contextlib.suppress(OSError), outer:
            with context.wrap_socket(socket.create_connection((host, port))) as inner:
                while True:
                    for source in select.select([outer, inner], [], [])[0]:
                        if not (data := source.recv(1 << 16)):
                            return
                        (inner if source is outer else outer).sendall(data)

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=carry, args=[listener.accept()[0]], daemon=True).start()


@contextlib.contextmanager
def open_page(lab):
    """As a viewer."""
    context = tls_context(lab, issue(lab, "viewer", "browser"))
    options = webdriver.ChromeOptions()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in ("headless", "no-sandbox", "disable-dev-shm-usage", "window-size=1400,1200"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    service = Service(shutil.which("chromedriver"))
    with relay.listen() as listener, webdriver.Chrome(service=service, options=options) as page:
        arguments = (listener, coordinator_address(lab), context)
        threading.Thread(target=_tunnel, args=arguments, daemon=True).start()
        page.get(f"http://127.0.0.1:{listener.getsockname()[1]}/")
        yield page
